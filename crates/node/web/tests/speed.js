// Usage: node tests/speed.js [FOLDER]. It times the pages of an ordinary part and of one with a million entries by 200
// tablets, and that part's whole trail. Screenshots go to FOLDER. Use a release build.

import { join } from "node:path";
import { partLink } from "../place.js";
import { giveToken, launch, Site } from "./site.js";
import { measurements, PART, revise, tell } from "./story.js";

const [TABLETS, SAMPLES] = [200, 625];
const REPEATS = 5;

/** @type {(what: string, work: () => Promise<unknown>, before?: () => Promise<unknown>) => Promise<void>} */
async function time(what, work, before) {
  const times = [];
  for (let repeat = 0; repeat < REPEATS; repeat++) {
    await before?.();
    const start = performance.now();
    await work();
    times.push(Math.round(performance.now() - start));
  }
  console.log(`${what}: first ${times[0]} ms, median ${times.toSorted((a, b) => a - b)[REPEATS >> 1]} ms`);
}

const [site, browser] = [new Site(), await launch()];
try {
  const { lyon } = await tell(site);
  await lyon.order("busy", revise("A"));
  const shift = measurements([0, 1, 2, 3, 4, 5, 6, 7], SAMPLES, "robot").map((it, index) =>
    index % 100 === 0 ? { ...it, verdict: "fail" } : it,
  );
  for (let n = 0; n < TABLETS; n++) {
    const tablet = await site.enrol("tablet", `cell-${n}`);
    await tablet.record("busy", shift);
    await tablet.sync(lyon);
    await tablet.stop();
  }
  // A restart empties the node's caches.
  await Promise.all(site.nodes.map((node) => node.stop()));
  const plant = await site.serve("lyon", "--start-alone");
  site.run("found", "--data", "lyon", "--force");
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  await page.goto(plant.url);
  await giveToken(page, plant.token);
  /** @type {(selector: string) => Promise<unknown>} */
  const drawn = (selector) =>
    page.waitForFunction((it) => document.querySelector(it) && !document.querySelector("[aria-busy]"), selector);
  for (const [label, part] of Object.entries({ ordinary: PART, million: "busy" })) {
    const load = () => page.goto(plant.url + partLink(part)).then(() => drawn(".history li"));
    const blank = () => page.goto("about:blank");
    await time(`${label}: load the page`, load, blank);
    const reload = () => blank().then(load);
    const open = () => page.dispatchEvent("[aria-expanded]", "click").then(() => drawn("li.entry"));
    await time(`${label}: open a run`, open, reload);
    const read = () => page.dispatchEvent("li.entry:nth-child(3n) a", "click").then(() => drawn(".past"));
    await time(`${label}: read at an entry of that run`, read, () => reload().then(open));
    const readAll = () => page.dispatchEvent("li.run:nth-child(2) a", "click").then(() => drawn(".past"));
    await time(`${label}: read at the last run but one`, readAll, reload);
    if (process.argv[2]) await page.screenshot({ path: join(process.argv[2], `${label}.png`) });
  }
  let bytes = 0;
  await time("million: the whole trail", async () => {
    const headers = { Authorization: `Bearer ${plant.token}` };
    const response = await fetch(`${plant.url}v1/trail?part=busy`, { headers });
    bytes = 0;
    for await (const chunk of response.body ?? []) bytes += chunk.length;
  });
  console.log(`the trail has ${bytes} bytes`);
} finally {
  await Promise.all([browser.close(), site.close()]);
}
