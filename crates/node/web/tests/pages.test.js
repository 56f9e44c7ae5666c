// The pages in a real browser, against real nodes, with a read-only token.

import assert from "node:assert/strict";
import { cpSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { FLEET, findLink, partLink } from "../place.js";
import { eventually, giveToken, launch, Site, settled } from "./site.js";
import { measurements, PART, revise, tell } from "./story.js";

/** @import { Page } from "playwright-core" */
/** @import { TestContext } from "node:test" */

const browser = await launch();
const site = new Site();
const { lyon, bay, cmm, finding } = await tell(site).catch(async (error) => {
  await Promise.all([browser.close(), site.close()]);
  throw error;
});
const reader = site.run("token", "add", "--data", "lyon", "viewer", "--read-only").trim();
after(() => Promise.all([browser.close(), site.close()]));

/**
 * Runs `use` on a page, and fails if the page throws, breaks its policy, asks another host or puts the token in a URL.
 * @param {string} fragment
 * @param {(page: Page) => Promise<void>} use
 */
async function visit(fragment, use, node = lyon, token = reader) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(`${error}`));
  page.on("console", (line) => /Content.Security|Trusted/.test(line.text()) && faults.push(line.text()));
  page.on("request", (it) => (!it.url().includes(node.url) || it.url().includes(token)) && faults.push(it.url()));
  try {
    await page.goto(node.url + fragment);
    await giveToken(page, token);
    await use(page);
    assert.ok(!page.url().includes(token));
  } finally {
    await page.close();
    assert.deepEqual(faults, []);
  }
}

/** @type {(page: Page, name: string) => import("playwright-core").Locator} */
const card = (page, name) => page.getByRole("region", { name, exact: true });

/** @type {(page: Page, name: string, ...texts: (string | RegExp)[]) => Promise<void>} */
const hasRow = (page, name, ...texts) =>
  texts
    .reduce((rows, hasText) => rows.filter({ hasText }), card(page, name).locator("tbody tr"))
    .first()
    .waitFor();

/** @type {(page: Page, status: string) => Promise<void>} */
const hasStatus = (page, status) => card(page, "Part").getByText(status, { exact: true }).waitFor();

test("a wrong token is refused, and a right one is kept until it is forgotten", async () => {
  const use = async (/** @type {Page} */ page) => {
    await page.getByText("not one of the node's tokens").waitFor();
    await giveToken(page, reader);
    await hasStatus(page, "escape");
    await page.reload();
    await hasStatus(page, "escape");
    await page.getByRole("button", { name: "Forget the token" }).click();
    assert.ok(!(await page.content()).includes("SN-0012345"));
    await page.reload();
    await page.getByLabel("API token").waitFor();
  };
  await visit(partLink(PART), use, lyon, "not-the-token");
  await eventually("the node logged a call", () => lyon.log.includes("/v1/graph"));
  assert.ok(!lyon.log.includes(reader));
  const policy = (await fetch(lyon.url)).headers.get("Content-Security-Policy") ?? "";
  assert.match(policy, /^default-src 'none'.*require-trusted-types-for/);
  assert.doesNotMatch(policy, /unsafe|\*/);
});

test("a part is found by the start of its name, and shows what stands against it", () =>
  visit("", async (page) => {
    await page.getByRole("searchbox").fill("GB-");
    await page.getByRole("link", { name: `${PART} escape` }).waitFor({ state: "detached" });
    await page.getByRole("link", { name: "GB-900/SN-0417" }).waitFor();
    await page.getByRole("searchbox").fill("PN-48");
    await page.getByRole("link", { name: `${PART} escape` }).click();
    await hasRow(page, "Holds", "H-12", "bore oversize");
    await hasRow(page, "Open findings", "Bore diameter: 12.7135 mm", finding.slice(0, 12));
    await hasRow(page, "Measurements", "Bore diameter", "12.690 to 12.710 mm", "12.7135 mm", "Above limit");
    await hasRow(page, "Measurements", "Face flatness", "≤ 0.020 mm", "Within limits");
    await settled(page);
    const lanes = await page.locator(".lane-names text").allTextContents();
    assert.deepEqual(lanes, ["graz", "lyon", "bay-7", "cmm-2", "lab-1"]);
    const { runs } = await lyon.call("POST", "graph", JSON.stringify({ part: PART }));
    assert.equal(await page.locator(".edge").count(), runs.flatMap((/** @type {any} */ run) => run.parents).length);
    await page.getByText("rejected: open-finding").waitFor();
    await page.getByRole("link", { name: "GB-900/SN-0417", exact: true }).click();
    await hasRow(page, "Components", PART, "escape");
  }));

test("parts are listed by status and field, in pages that stay current, and Enter opens only an exact match", async () => {
  const names = Array.from({ length: 120 }, (_, index) => `LOT/${100 + index}`);
  const hold = (/** @type {string} */ part) => ({ kind: "hold", part, ref: "H-1", text: "wait" });
  const ofHeat = names.map((part, index) => ({ ...revise("A"), part, fields: { heat: index < 70 ? "H=9" : "H-8" } }));
  await lyon.order("", ...ofHeat, ...["LOT/100", "LOT/218", "LOT/219"].map(hold));
  await visit(findLink("LOT/"), async (page) => {
    const button = (/** @type {string} */ name) => page.getByRole("button", { name, exact: true });
    const shown = () => card(page, "Parts").locator("bdi").allTextContents();
    await button("in-work 117").waitFor();
    await button("held 3").click();
    await eventually("only the held were shown", async () => `${await shown()}` === "LOT/100,LOT/218,LOT/219");
    await page.getByRole("searchbox").press("Enter");
    await page.getByLabel("Field", { exact: true }).fill("heat");
    await page.getByLabel("The field's text").fill("H=9");
    await button("all 70").click();
    await button("Next page").click();
    await page.getByText("51–70").waitFor();
    assert.deepEqual(await shown(), names.slice(50, 70));
    await lyon.order("", hold("LOT/160"));
    await button("held 2").waitFor();
    await page.getByRole("link", { name: "LOT/160 held" }).click();
    await hasStatus(page, "held");
    await page.goBack();
    await page.getByText("51–70").waitFor();
    await button("Previous page").click();
    await page.getByText("1–50").waitFor();

    await button("held 2").click();
    await page.getByRole("searchbox").fill("LOT/16");
    await page.keyboard.press("Enter");
    await eventually("one part was left", async () => `${await shown()}` === "LOT/160");
    await page.waitForTimeout(500);
    assert.equal(await page.getByRole("heading", { name: "LOT/160" }).count(), 0);
    await page.getByRole("searchbox").fill("LOT/160");
    await page.keyboard.press("Enter");
    await page.getByRole("heading", { name: "LOT/160" }).waitFor();
  });
  const { counts } = await lyon.call("GET", "counts?prefix=LOT/&status=held,in-work&limit=10");
  assert.deepEqual(counts, [
    { status: "held", parts: 4, exact: true },
    { status: "in-work", parts: 10, exact: false },
  ]);
});

test("a measurement's result is in view on a screen of any width", () =>
  visit(partLink(PART), async (page) => {
    const measured = card(page, "Measurements");
    for (const width of [360, 600, 800, 1180]) {
      await page.setViewportSize({ width, height: 820 });
      const [result, box] = [await measured.getByText("Above limit").boundingBox(), await measured.boundingBox()];
      assert.ok(result && box && result.x + result.width <= box.x + box.width, `${width}`);
    }
  }));

test("a value leads to its original file, which is saved if it was kept", async () => {
  const sheets = { "kept.csv": "Serial,Char,Value\r\nF-1,bore,10.01\r\n", "b.csv": "Serial,Char,Value\nF-1,depth,5\n" };
  for (const [name, text] of Object.entries(sheets)) {
    await bay.call("POST", "files", JSON.stringify({ name, base64: btoa(text), keep: name === "kept.csv" }));
  }
  const use = async (/** @type {Page} */ page) => {
    await hasRow(page, "Measurements", "depth", "b.csv");
    await hasRow(page, "Original files", "b.csv", "not kept");
    const saving = page.waitForEvent("download");
    await card(page, "Measurements").getByRole("button", { name: "kept.csv" }).click();
    assert.equal(readFileSync(await (await saving).path(), "utf8"), sheets["kept.csv"]);
    await page.getByRole("link", { name: "bore: 10.01" }).click();
    await card(page, "As it stood at this entry").getByRole("button", { name: "kept.csv" }).waitFor();
  };
  await visit(partLink("F-1"), use, bay, bay.token);
});

test("a date shows the part as plants knew it, and says when an entry has no date", async () => {
  const trail = site
    .run("trail", "--data", "lyon", PART, "--json")
    .trim()
    .split("\n")
    .map((it) => JSON.parse(it));
  const release = trail.findLast((it) =>
    it.steps?.some((/** @type {{kind: string}} */ step) => step.kind === "release"),
  );
  const { at } = trail.find((it) => it.kind === "receipt" && it.order === release.order);
  const known = `${partLink(PART)}&known=${at}`;
  await visit(known, async (page) => {
    await hasStatus(page, "released");
    await card(page, "As plants knew it")
      .getByText(/learnt of \d+ entries later/)
      .waitFor();
    assert.equal(await page.getByRole("alert").count(), 0);
    await page.getByLabel("As known at").fill("2100-01-01T00:00");
    await page.getByRole("button", { name: "Show", exact: true }).click();
    await hasStatus(page, "escape");
    await card(page, "As plants knew it").getByText("learnt of 0 entries later").waitFor();
  });
  await visit(known, (page) => page.getByText("plants may have known more").waitFor(), cmm, cmm.token);
});

test("an entry shows the part as it stood there, and that is what is exported", () =>
  visit(partLink(PART), async (page) => {
    const exported = async () => {
      const saving = page.waitForEvent("download");
      await page.getByRole("button", { name: "Download the export" }).click();
      return JSON.parse(site.run("replay", await (await saving).path())).status;
    };
    assert.equal(await exported(), "escape");
    await page.getByRole("link", { name: "Release, certificate CoC-7731" }).click();
    await hasStatus(page, "released");
    assert.equal(await card(page, "Open findings").count(), 0);
    assert.equal(await page.locator("li.unseen", { hasText: "12.7135" }).count(), 1);
    assert.equal(await page.locator("li.unseen", { hasText: "240 measurements" }).count(), 0);
    assert.equal(await exported(), "released");
    await page.goBack();
    await hasStatus(page, "escape");
  }));

test("a long run opens, in pages, down to each entry", () =>
  visit(partLink(PART), async (page) => {
    await page.locator("li", { hasText: "240 measurements" }).getByRole("button").click();
    await page.getByRole("link", { name: "Bolt circle, sample 60:" }).waitFor();
    assert.equal(await page.locator("li.entry").count(), 50);
    await page.getByRole("button", { name: "Last page" }).click();
    await page.getByText("201–240 of 240").waitFor();
    // Heights on both sides of 24, where a basis changes its encoding.
    for (const sample of [3, 30]) {
      await page.getByRole("link", { name: `Bore diameter, sample ${sample}:` }).click();
      await card(page, "As it stood at this entry").getByText(`sample ${sample}:`).waitFor();
      await card(page, "Measurements")
        .getByRole("cell", { name: `${sample}`, exact: true })
        .waitFor();
      await hasRow(page, "Measurements", "Hardness", "Not measured");
    }
  }));

test("limits are exact, and a failure is not hidden by a later pass", async () => {
  const upper = "1.00000000000000000001";
  const names = ["edge", "over", "again", "inches", "__proto__", "respelt", "spelt over"];
  const characteristics = names.map((characteristic) => ({ characteristic, lower: "-0.5", upper, unit: "mm" }));
  await lyon.order("exact", { kind: "revise", revision: "A", characteristics });
  await bay.sync(lyon, "exact");
  const values = [
    ["edge", upper],
    ["over", "1.00000000000000000002"],
    ["again", "-0.51"],
    ["again", "0"],
    ["inches", "0", "in"],
    ["respelt", "0", "MM"],
    ["spelt over", "2", "millimetres"],
  ];
  await bay.record(
    "exact",
    values.map(([characteristic, value, unit]) => ({ kind: "measure", characteristic, value, unit })),
  );
  await bay.sync(lyon);
  await visit(partLink("exact"), async (page) => {
    const results = ["Within limits", "Above limit", "1 open finding", "Wrong unit", "Not measured"];
    results.push("Within limits", "Above limit");
    for (const [index, name] of names.entries()) await hasRow(page, "Measurements", name, `${results[index]}`);
  });
});

test("a value that failed its own limits is never green, and the page says why the part has its status", async () => {
  const characteristics = ["own", "voided", "scrap", "bare"].map((characteristic) => ({
    characteristic,
    upper: characteristic === "bare" ? null : "5",
  }));
  await lyon.order("why", { kind: "revise", revision: "A", characteristics });
  const [own, , , scrap] = await bay.record("why", [
    { kind: "measure", characteristic: "own", value: "4", upper: "3" },
    { kind: "measure", characteristic: "voided", value: "4", sample: "a", gauge: "M-1" },
    { kind: "measure", characteristic: "voided", value: "4", sample: "b" },
    { kind: "measure", characteristic: "scrap", value: "6" },
    { kind: "measure", characteristic: "bare", value: "6" },
  ]);
  await bay.sync(lyon);
  await lyon.order(
    "why",
    { kind: "dispose", finding: own, verdict: "use-as-is" },
    { kind: "dispose", finding: scrap, verdict: "scrap" },
    { kind: "void", gauge: "M-1", text: "worn" },
  );
  await visit(partLink("why"), async (page) => {
    await hasRow(page, "Measurements", "own: ≤ 3", "Above own limit");
    await hasRow(page, "Measurements", "bare", "Not judged");
    await hasRow(page, "Why", "Scrapped for", "scrap: 6, above revision A's upper limit 5");
    await hasRow(page, "Why", "Voided gauge", "M-1: worn");
    await hasRow(page, "Why", "none is left for sample a");
    assert.equal(await card(page, "Measurements").locator(".good").count(), 0);
  });
});

test("a characteristic that a release would find unmeasured is never green", async () => {
  const characteristics = ["voided", "further"].map((characteristic) => ({ characteristic, upper: "5" }));
  await lyon.order("owed", { kind: "revise", revision: "A", characteristics });
  await bay.record("owed", [
    { kind: "measure", characteristic: "voided", value: "4", gauge: "M-1" },
    { kind: "measure", characteristic: "voided", value: "4", sample: "b" },
    { kind: "measure", characteristic: "further", value: "4", sample: "gauge 2" },
  ]);
  await bay.sync(lyon);
  await lyon.order("owed", { kind: "void", gauge: "M-1", text: "worn" });
  await visit(partLink("owed"), async (page) => {
    // Only an earlier release's patches are tied by the name of a sample, so its answer is made up here.
    await page.route("**/v1/reading", async (route) => {
      const json = await (await route.fetch()).json();
      json.measurements.further.incomplete = true;
      await route.fulfill({ json });
    });
    await page.reload();
    await hasRow(page, "Measurements", "further", "Incomplete");
    await hasRow(page, "Why", "the one with no sample is not replaced");
    assert.equal(await card(page, "Measurements").locator(".good").count(), 0);
  });
});

test("a part shows what its values belong to, and a value from another operation is never green", async () => {
  const line = { characteristic: "bore", lower: "12.690", upper: "12.710", demands: { operation: "60" } };
  await lyon.order("traced", {
    kind: "revise",
    revision: "C",
    characteristics: [line],
    demands: { part_number: "PN-1" },
  });
  const fields = { operation: "20", lot: "L-77", heat: "H-9", work_order: "WO-1", description: "Bore, honed" };
  await bay.sync(lyon, "traced");
  await bay.record("traced", [{ kind: "measure", characteristic: "bore", value: "12.701", fields }]);
  await bay.sync(lyon);
  await visit(partLink("traced"), async (page) => {
    await hasRow(page, "Measurements", "Bore, honed · operation 60", "Not for this plan");
    await hasRow(page, "Why", "bore is for operation 20, and the plan demands 60");
    await hasRow(page, "Fields", "work order", "WO-1");
    assert.match(await card(page, "Part").innerText(), /part number PN-1.*L-77.*H-9/s);
    assert.equal(await page.locator(".pill.good").count(), 0);
    await settled(page);
    await page.getByRole("link", { name: "bore: 12.701" }).click();
    await card(page, "As it stood at this entry").getByText("WO-1").waitFor();
  });
});

test("an assembly names the bad part deep inside it, also one that goes bad while the page is open", async () => {
  const plan = { kind: "revise", revision: "A", characteristics: [] };
  await lyon.order("pin", plan, { kind: "release" }, { kind: "install", assembly: "hinge" });
  await lyon.order("hinge", plan, { kind: "release" }, { kind: "install", assembly: "door" });
  await lyon.order("door", plan, { kind: "release" });
  await visit(partLink("door"), async (page) => {
    await hasStatus(page, "released");
    await lyon.order("pin", { kind: "hold", ref: "H-1", text: "cracked" });
    const verdict = "released, but component pin is escape";
    await page.getByRole("status").getByText(verdict).waitFor();
    await page.getByRole("button", { name: "Show the latest" }).click();
    await hasStatus(page, verdict);
    await hasRow(page, "Components", "pin", "escape");
    assert.equal(await card(page, "Part").locator(".good").count(), 0);
    await page.goto(lyon.url + findLink("door"));
    await page.getByRole("link", { name: `door ${verdict}` }).waitFor();
  });
});

test("going back to the latest fetches it", async () => {
  await lyon.order("back", revise("A"));
  await visit(partLink("back"), async (page) => {
    await page.getByRole("link", { name: "Revision A" }).click();
    const back = page.getByRole("link", { name: "Back to the latest" });
    await back.waitFor();
    await lyon.order("back", { kind: "hold", ref: "H-1", text: "meanwhile" });
    await back.click();
    await hasStatus(page, "held");
    await page.getByRole("link", { name: "Hold H-1: meanwhile" }).waitFor();
  });
});

test("each page says that it is out of date while its node hangs, and no longer", async (context) => {
  const other = new Site();
  const node = await other.enrol("plant", "porto");
  context.after(() => node.child.kill("SIGCONT") && other.close());
  await node.order("P", revise("A"));
  const [shown, warned] = [new Set(), new Set()];
  const use = async (/** @type {Page} */ page) => {
    await page
      .getByText(/in-work|on its own/)
      .first()
      .waitFor();
    if (shown.add(page).size === 3) node.child.kill("SIGSTOP");
    await eventually("the node hung", () => shown.size === 3);
    if (page.url().includes("find")) await page.getByRole("searchbox").fill("Q");
    const notice = page.getByRole("alert").getByText("out of date").first();
    await notice.waitFor();
    if (warned.add(page).size === 3) node.child.kill("SIGCONT");
    await notice.waitFor({ state: "detached" });
  };
  await Promise.all([partLink("P"), FLEET, findLink("")].map((place) => visit(place, use, node, node.token)));
});

test("users' text stays text", async () => {
  const text = `<img src=x><b id="made">&amp; #at=1&part=+% \u202e`;
  const attachment = { name: "../a.html", type: "text/html", base64: btoa("<p>hello") };
  await lyon.order(text, { kind: "hold", ref: text, text, fields: { [text]: text } });
  const fields = { [text]: text, lot: text, description: text, constructor: text };
  const measure = { kind: "measure", characteristic: text, value: "1", unit: text, by: text, fields };
  await bay.record(text, [{ kind: "tag", tag: text }, measure, { kind: "flag", code: text, text, attachment }]);
  await bay.sync(lyon);
  const use = async (/** @type {Page} */ page) => {
    await page.getByRole("link", { name: "1 measurement, 1 flag, 1 tag" }).click();
    const saving = page.waitForEvent("download");
    await page.getByRole("button", { name: attachment.name }).click();
    assert.equal(readFileSync(await (await saving).path(), "utf8"), "<p>hello");
    await page.getByRole("button", { name: "Entries of this run" }).click();
    await page.locator("li.entry").first().waitFor();
    await hasRow(page, "Fields", "constructor", "<img src=x>");
    assert.equal(await page.locator("h1").textContent(), text.replace("\u202e", "\\u{202e}"));
    assert.equal(await page.locator("main img, #made").count(), 0);
    assert.ok(!(await page.locator("body").innerText()).includes("\u202e"));
  };
  await visit(partLink(text), use, bay, bay.token);
});

test("a long history comes a page at a time", async () => {
  await lyon.order("long", revise("A"));
  await cmm.sync(lyon, "long");
  await cmm.record("long", measurements([0], 70_000, "robot"));
  await cmm.sync(lyon);
  for (let hold = 1; hold <= 30; hold++) await lyon.order("long", { kind: "hold", ref: `H-${hold}`, text: "wait" });
  await visit(partLink("long"), async (page) => {
    await settled(page);
    assert.equal(await page.locator("li.run").count(), 24);
    await card(page, "History").getByRole("button", { name: "Last page" }).click();
    await page.getByRole("link", { name: "Revision A" }).waitFor();
    await page
      .getByRole("link", { name: /\d measurements/ })
      .first()
      .click();
    await card(page, "As it stood at this entry").getByText("70,002").waitFor();
    await hasStatus(page, "in-work");
  });
});

test("a missing part and a broken link say so", () =>
  visit(partLink("nothing"), async (page) => {
    await page.getByRole("alert").getByText("has no history here").waitFor();
    await page.goto(`${lyon.url}${partLink(PART)}&at=12:abc`);
    await page.getByRole("alert").getByText("does not name an entry").waitFor();
    assert.equal(await card(page, "Part").count(), 0);
  }));

test("the fleet's page shows trouble as it comes", async (/** @type {TestContext} */ context) => {
  const other = new Site();
  context.after(() => other.close());
  const [porto, burnt] = [await other.enrol("plant", "porto"), await other.enrol("plant", "burnt")];
  const note = [{ kind: "note", text: "seen" }];
  const use = async (/** @type {Page} */ page) => {
    await card(page, "Peers").getByText("on its own").waitFor();
    const oslo = await other.enrol("plant", "oslo", porto);
    await hasRow(page, "Peers", "oslo", "level");
    await oslo.stop();

    const orphan = await other.enrol("tablet", "orphan");
    await burnt.order("P", revise("A"));
    await orphan.sync(burnt, "P");
    await burnt.stop();
    await orphan.record("P", note);
    await assert.rejects(orphan.sync(porto), /deferred/);

    await (await other.enrol("tablet", "twin")).stop();
    cpSync(join(other.folder, "twin"), join(other.folder, "clone"), { recursive: true });
    for (const data of ["twin", "clone"]) {
      const tablet = await other.serve(data);
      await tablet.record("Q", note);
      await tablet.sync(porto);
      await tablet.stop();
    }
    site.run("send", "--data", "lyon", "--output", "foreign");
    assert.throws(() => other.run("receive", "--data", "porto", join(site.folder, "foreign")), /refused/);

    await hasRow(page, "Peers", oslo.address, "not connected");
    await hasRow(page, "Peers", oslo.address, "entries since");
    await hasRow(page, "Deferred suffixes", "orphan", "saved here");
    await hasRow(page, "Forks", "twin", /seal 1.*seal 1/);
    await hasRow(page, "Refusals", "from a file", "fleet");
    await eventually("the tablet was witnessed", async () =>
      JSON.stringify(await porto.call("GET", "writers")).includes("at_ms"),
    );
    await page.reload();
    await hasRow(page, "Tablets not heard from", "orphan", "no delivery");
    assert.equal(await card(page, "Tablets not heard from").getByText("twin").count(), 0);
    await page.getByLabel("Silent for at least").selectOption("0");
    await hasRow(page, "Tablets not heard from", "twin", "porto");

    await porto.stop();
    await page.getByRole("alert").getByText("out of date").first().waitFor();
  };
  await visit(FLEET, use, porto, porto.token);
});

/**
 * A fleet for one test.
 * @param {TestContext} context
 */
async function ownFleet(context) {
  const other = new Site();
  context.after(() => {
    for (const node of other.nodes) node.child.kill("SIGCONT");
    return other.close();
  });
  return { other, porto: await other.enrol("plant", "porto") };
}

const RELEASED = [{ kind: "revise", revision: "A", characteristics: [] }, { kind: "release" }];

/** @type {(assembly: string, component: string) => Promise<void>} */
async function assemble(assembly, component) {
  await lyon.order(component, ...RELEASED, { kind: "install", assembly });
  await lyon.order(assembly, ...RELEASED);
}

/** @type {(part: string) => Promise<string | undefined>} */
async function crack(part) {
  await cmm.sync(lyon, part);
  const [id] = await cmm.record(part, [{ kind: "flag", code: "CRACK", text: "at the root" }]);
  await cmm.sync(lyon);
  return id;
}

/** @type {(page: Page, shown: import("playwright-core").Locator) => Promise<void>} */
async function assertInView(page, shown) {
  const [box, view] = [await shown.boundingBox(), page.viewportSize()];
  assert.ok(box && view && box.x >= 0 && box.y >= 0, JSON.stringify(box));
  assert.ok(box.x + box.width <= view.width && box.y + box.height <= view.height, JSON.stringify(box));
}

test("the search follows its parts, and says when it cannot", async (context) => {
  const { porto } = await ownFleet(context);
  await porto.order("P", ...RELEASED);
  const use = async (/** @type {Page} */ page) => {
    await page.getByRole("link", { name: "P released" }).waitFor();
    await porto.order("P", { kind: "hold", ref: "H-1", text: "cracked" });
    await page.getByRole("link", { name: "P escape" }).waitFor();
    porto.child.kill("SIGSTOP");
    await page.getByRole("alert").getByText("out of date").waitFor();
  };
  await visit(findLink("P"), use, porto, porto.token);
});

test("the notice of a change is in view, and gives the present status", async () => {
  await assemble("wing", "rib");
  const finding = await crack("rib");
  await visit(partLink("wing"), async (page) => {
    await page.setViewportSize({ width: 800, height: 300 });
    await hasRow(page, "Components", "rib", "escape");
    await settled(page);
    await page.locator(".history li").last().scrollIntoViewIfNeeded();
    await lyon.order("rib", { kind: "dispose", finding, verdict: "no-defect" });
    const notice = page.getByRole("status");
    await notice.getByText("released", { exact: true }).waitFor();
    assert.ok(await page.evaluate(() => scrollY > 100));
    await assertInView(page, notice);
    await crack("rib");
    await notice.waitFor({ state: "detached" });
    await hasStatus(page, "released, but component rib is escape and has an open finding");
  });
});

test("a tablet never shows green for a part that it does not follow", async () => {
  await assemble("flap", "flap-pin");
  await bay.sync(lyon, "flap", "flap-pin");
  await bay.call("PATCH", "worklist", JSON.stringify({ drop: ["flap-pin"] }));
  await lyon.order("flap-pin", { kind: "hold", ref: "H-1", text: "cracked" });
  await bay.sync(lyon);
  const use = async (/** @type {Page} */ page) => {
    await page.getByText("does not follow the part").waitFor();
    await hasStatus(page, "released, as last known: not followed here");
    assert.doesNotMatch(await card(page, "Part").innerText(), /nothing is open/i);
    await page.goto(bay.url + partLink("flap"));
    await hasRow(page, "Components", "flap-pin", "not followed");
    await page.getByText("not linked to a plant").waitFor();
    await page.goto(bay.url + findLink("flap"));
    await page.getByRole("link", { name: /^flap-pin .*not followed/ }).waitFor();
    assert.equal(await page.locator(".good").count(), 0);
  };
  await visit(partLink("flap-pin"), use, bay, bay.token);
});

test("a part that is followed again is not green until a plant has served it", async () => {
  await lyon.order("aileron", ...RELEASED);
  await bay.sync(lyon, "aileron");
  await bay.call("PATCH", "worklist", JSON.stringify({ drop: ["aileron"] }));
  await lyon.order("aileron", { kind: "hold", ref: "H-1", text: "cracked" });
  await bay.sync(lyon);
  await bay.call("PATCH", "worklist", JSON.stringify({ add: ["aileron", "aileron-tab"] }));
  const use = async (/** @type {Page} */ page) => {
    await hasStatus(page, "released, as last known: not synced with a plant");
    assert.doesNotMatch(await card(page, "Part").innerText(), /nothing is open/i);
    await page.goto(bay.url + findLink("aileron"));
    await page.getByRole("link", { name: /^aileron .*not synced/ }).waitFor();
    assert.equal(await page.locator(".good").count(), 0);
    await page.goto(bay.url + partLink("aileron-tab"));
    await page.getByText("has no history here").waitFor();
    await page.getByText("not linked to a plant").waitFor();
  };
  await visit(partLink("aileron"), use, bay, bay.token);
});

test("a part that a tablet withholds shows its own patches, and no status", async () => {
  await lyon.order("spar", ...RELEASED);
  await bay.sync(lyon, "spar");
  await bay.call("POST", "patches", JSON.stringify({ kind: "note", part: "spar-new", text: "burr" }));
  await bay.call("PATCH", "worklist", JSON.stringify({ add: ["spar-new"] }));
  const use = async (/** @type {Page} */ page) => {
    await page.getByRole("link", { name: /^spar-new.*waits for a sync/ }).click();
    await page.getByText("A sync with a plant ends the wait").waitFor();
    await card(page, "History").getByText("bay-7").first().waitFor();
    assert.equal(await page.locator(".pill").count(), 0);
  };
  await visit(findLink("spar"), use, bay, bay.token);
});

test("an entry's page is never green at a tablet that no longer follows the part", async () => {
  await lyon.order("slat", ...RELEASED);
  await bay.sync(lyon, "slat");
  await bay.call("PATCH", "worklist", JSON.stringify({ drop: ["slat"] }));
  const use = async (/** @type {Page} */ page) => {
    await page.getByRole("link", { name: "Revision A; Release" }).click();
    await card(page, "As it stood at this entry").getByText("By (only a claim)").waitFor();
    await hasStatus(page, "released, as last known: not followed here");
    assert.equal(await page.locator(".pill.good").count(), 0);
  };
  await visit(partLink("slat"), use, bay, bay.token);
});

test("a held assembly names each kind of bad component, in its heading and in its notice of a change", async () => {
  await lyon.order("cowl-clip", revise("A"), { kind: "install", assembly: "cowl" });
  await lyon.order("cowl-seal", revise("A"), { kind: "install", assembly: "cowl" });
  await lyon.order("cowl", revise("A"), { kind: "hold", ref: "H-1", text: "paperwork" });
  await visit(partLink("cowl"), async (page) => {
    await hasStatus(page, "held");
    await crack("cowl-clip");
    await page.getByRole("status").getByText("held, but component cowl-clip is nonconforming").waitFor();
    await page.getByRole("button", { name: "Show the latest" }).click();
    await hasStatus(page, "held, but component cowl-clip is nonconforming");
    assert.equal(await card(page, "Part").locator(".pill.bad").count(), 1);
    assert.equal(await page.locator(".state > section").nth(1).getAttribute("aria-label"), "Components");
    await lyon.order("cowl-seal", { kind: "hold", ref: "H-2", text: "paperwork" });
    const crackToo = "Also, component cowl-clip is nonconforming.";
    await page.getByRole("status").getByText(crackToo).waitFor();
    await page.getByRole("button", { name: "Show the latest" }).click();
    await card(page, "Part").getByText(crackToo).waitFor();
  });
});

test("a table of components and the list of parts mark an assembly as its own page does", async () => {
  await assemble("gear-leg", "gear-pin");
  await lyon.order("gear-leg", { kind: "install", assembly: "gear" });
  await lyon.order("gear", revise("A"));
  await crack("gear-pin");
  await visit(partLink("gear"), async (page) => {
    await hasStatus(page, "in-work, but component gear-pin is escape and has an open finding");
    await hasRow(page, "Components", "gear-leg", "released, but component gear-pin is escape");
    assert.equal(await page.locator(".pill.good").count(), 0);
    await page.goto(lyon.url + findLink("gear"));
    await page.getByRole("link", { name: "gear in-work, but component gear-pin is escape" }).waitFor();
    assert.equal(await page.locator(".pill:not(.bad)").count(), 0);
  });
});

test("a past view says how old its components are, beside a graph that is current", async () => {
  await assemble("tail", "spar");
  await visit(partLink("tail"), async (page) => {
    await settled(page);
    await crack("spar");
    await crack("tail");
    await page.getByRole("link", { name: "Revision A; Release" }).click();
    await page.getByText("Components are shown as the last install or release").waitFor();
    await hasRow(page, "Components", "spar", "was released");
    await card(page, "History").getByText("at the root").waitFor();
  });
});

test("an answer that a pause has made old does not pass for a new one", async (context) => {
  const { porto } = await ownFleet(context);
  await porto.order("P", ...RELEASED);
  const use = async (/** @type {Page} */ page) => {
    await hasStatus(page, "released");
    /** @type {import("playwright-core").Route[]} */
    const held = [];
    await page.route("**/v1/reading", (route) => void held.push(route));
    await eventually("the page asked", () => held.length > 0);
    const response = await held[0]?.fetch();
    await porto.order("P", { kind: "hold", ref: "H-1", text: "cracked" });
    await page
      .getByRole("alert")
      .getByText(/checked \d\d s ago/)
      .waitFor();
    await page.waitForTimeout(3000);
    await held[0]?.fulfill({ response });
    await page.waitForTimeout(1000);
    assert.equal(await page.getByRole("alert").count(), 1);
    await eventually("the page asked again", () => held.length > 1);
    await held[1]?.continue();
    await page.getByRole("status").getByText("escape").waitFor();
  };
  await visit(partLink("P"), use, porto, porto.token);
});

test("a long status and every step can be read on a phone", async () => {
  const long = "PN-48213-HOUSING-BEARING-FORWARD-LEFT/SN-0000000000012345";
  const tagged = [1, 2, 3].map((n) => ({ kind: "revise", revision: `R${n}`, characteristics: [] }));
  await lyon.order(long, ...RELEASED, { kind: "install", assembly: "nose" });
  await lyon.order("nose", ...tagged, { kind: "release", certificate: "CoC-4" });
  await crack(long);
  await visit(findLink("nose"), async (page) => {
    await page.setViewportSize({ width: 360, height: 740 });
    await assertInView(page, page.getByText("is escape"));
    await page.getByText("is escape").click();
    await assertInView(page, card(page, "Part").locator(".pill"));
    await page.getByRole("link", { name: "1 more step: release" }).click();
    await hasRow(page, "Steps of this order", "Release, certificate CoC-4");
  });
});

test("an error goes when its cause does", () =>
  visit(partLink("to-come"), async (page) => {
    await page.getByRole("alert").getByText("has no history here").waitFor();
    await lyon.order("to-come", revise("A"));
    await hasStatus(page, "in-work");
    await page.getByRole("alert").waitFor({ state: "detached" });
  }));

test("every page of a plant that is out of touch says so", async (context) => {
  const { other, porto } = await ownFleet(context);
  const others = [await other.enrol("plant", "oslo", porto), await other.enrol("plant", "bern", porto)];
  await porto.order("P", ...RELEASED);
  for (const plant of others) plant.child.kill("SIGSTOP");
  const use = (/** @type {Page} */ page) => page.getByText(/out of touch with .*oslo/).waitFor();
  await Promise.all([partLink("P"), FLEET, findLink("")].map((place) => visit(place, use, porto, porto.token)));
});

test("the fleet's page tells what a tablet lost of its journal", async (context) => {
  const { other } = await ownFleet(context);
  const tablet = await other.enrol("tablet", "dropped");
  for (const text of ["first", "second", "third"]) await tablet.record("P", [{ kind: "note", text }]);
  await tablet.stop("SIGKILL");
  const store = join(other.folder, "dropped", "store");
  for (const name of readdirSync(store).filter((name) => name.includes("journal"))) {
    const [path, bytes] = [join(store, name), readFileSync(join(store, name))];
    if (name.startsWith("parity")) rmSync(path);
    else if (bytes.includes("second"))
      writeFileSync(path, bytes.toString("latin1").replace("second", "??????"), "latin1");
  }
  const again = await other.serve("dropped");
  await visit(FLEET, (page) => page.getByText("The journal was damaged").first().waitFor(), again, again.token);
});

test("the fleet's page shows history whose cause is gone for good", async (context) => {
  const { other, porto } = await ownFleet(context);
  const tablet = await other.enrol("tablet", "bereft");
  await porto.order("Y", revise("A"));
  await tablet.sync(porto, "X", "Y");
  other.run("backup", "--data", "porto", "--output", "backup");
  await porto.order("X", revise("A"));
  await tablet.sync(porto);
  await tablet.record("X", [{ kind: "note", text: "seen" }]);
  other.run("send", "--data", "bereft", "--output", "shift");
  await Promise.all([porto.stop(), tablet.stop()]);
  rmSync(join(other.folder, "bereft", "store"), { recursive: true });
  other.run("restore", "backup", "--data", "again");
  const [again, wiped] = [await other.serve("again", "--start-alone"), await other.serve("bereft")];
  assert.throws(() => other.run("receive", "--data", "again", "shift"), /deferred/);
  await eventually("the shift was stranded", async () => {
    await wiped.sync(again).catch(() => {});
    return (await again.call("GET", "status")).stranded.length > 0;
  });
  await visit(FLEET, (page) => hasRow(page, "Stranded suffixes", "bereft", '"X"'), again, again.token);
});

test("a cycle of three is given as the reason for a contest", async (context) => {
  const { other, porto } = await ownFleet(context);
  const oslo = await other.enrol("plant", "oslo");
  for (const part of ["A", "B", "C"]) await porto.order(part, ...RELEASED);
  other.run("send", "--data", "porto", "--output", "made");
  other.run("receive", "--data", "oslo", "made");
  await porto.order("A", { kind: "install", assembly: "B" }, { kind: "release", part: "B" });
  await porto.order("B", { kind: "install", assembly: "C" });
  await oslo.order("C", { kind: "install", assembly: "A" });
  other.run("send", "--data", "oslo", "--output", "closed");
  other.run("receive", "--data", "porto", "closed");
  await visit(partLink("B"), (page) => hasRow(page, "Why", "Cycle", "A, B, C"), porto, porto.token);
});

test("a doubt names its value and its order, and the step that resolves it is in the history", async (context) => {
  const { other, porto } = await ownFleet(context);
  const tablet = await other.enrol("tablet", "bench");
  await porto.order("P", ...RELEASED);
  const characteristics = [{ characteristic: "Bore", upper: "2" }];
  await porto.order("P", { kind: "revise", revision: "B", characteristics });
  await tablet.record("P", [{ kind: "measure", characteristic: "Bore", value: "1", gauge: "G" }]);
  await tablet.sync(porto, "P");
  await porto.order("P", { kind: "release" }, { kind: "void", gauge: "G", text: "dropped" });
  const at = new Date().toISOString();
  await porto.stop();
  const plant = await other.serve("porto");
  await tablet.sync(plant);
  const [id = ""] = await tablet.record("P", [
    { kind: "measure", characteristic: "Bore", value: "1.5", gauge: "G", at },
  ]);
  await tablet.sync(plant);
  const use = async (/** @type {Page} */ page) => {
    await hasStatus(page, "contested");
    await hasRow(page, "Contests", "age", id.slice(0, 8), "A resolve step");
    await plant.order("P", { kind: "resolve", taken: "after", text: "asked the inspector" });
    await page.reload();
    await hasStatus(page, "released");
    await page.getByText("as taken after the order: asked the inspector").first().waitFor();
  };
  await visit(partLink("P"), use, plant, plant.token);
});

test("a minus sign stays before its number beside right-to-left text", async () => {
  await bay.record("hebrew", [{ kind: "measure", characteristic: "קוטר", value: "-0.05", verdict: "fail" }]);
  const use = async (/** @type {Page} */ page) => {
    const lefts = await card(page, "Open findings")
      .locator(".prose")
      .evaluate(({ firstChild }) =>
        ["-", "5"].map((sign) => {
          const [text, range] = [/** @type {Text} */ (firstChild), new Range()];
          range.setStart(text, text.data.indexOf(sign));
          range.setEnd(text, text.data.indexOf(sign) + 1);
          return range.getBoundingClientRect().left;
        }),
      );
    assert.ok(Number(lefts[0]) < Number(lefts[1]), `${lefts}`);
  };
  await visit(partLink("hebrew"), use, bay, bay.token);
});

test("Enter opens the part that was typed whatever the filters are, and a field is found as its part's page spells it", async () => {
  await lyon.order("X-7", { kind: "hold", ref: "H-1", text: "crack" });
  await lyon.order("X-70", { ...revise("A"), fields: { work_order: "WO-70" } });
  await visit(findLink("", { status: "in-work", field: "work order=WO-70" }), async (page) => {
    await page.getByRole("link", { name: "X-70 in-work" }).waitFor();
    await page.getByRole("searchbox").fill("X-7");
    await page.keyboard.press("Enter");
    await hasStatus(page, "held");
  });
});

test("a list is filled from short pages and says if more follows, and a second click opens no part", async () => {
  await lyon.order("", ...Array.from({ length: 60 }, (_, index) => ({ ...revise("A"), part: `ROW/${10 + index}` })));
  await visit(FLEET, async (page) => {
    await page.route(/v1\/parts/, (route) => {
      const url = route.request().url();
      return route.continue({ url: url.replace(/limit=\d\d/, "limit=7") });
    });
    await page.goto(lyon.url + findLink("ROW/"));
    await page.getByText("1–50").waitFor();
    await page.getByText("More may follow").waitFor();
    await page.getByRole("button", { name: "Next page" }).click();
    await page.getByRole("link", { name: "ROW/69" }).hover();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    assert.match(await page.evaluate(() => location.hash), /^#find/);
    assert.equal(await page.getByText("More may follow").count(), 0);
  });
});

test("a hold on a cracked component, or on its sub-assembly, hides no crack from the assembly", async () => {
  await lyon.order("vane-pin", revise("A"), { kind: "install", assembly: "vane-arm" });
  await lyon.order("vane-arm", revise("A"), { kind: "install", assembly: "vane" });
  await crack("vane-pin");
  await lyon.order("vane-arm", { kind: "hold", ref: "H-1", text: "paperwork" });
  await visit(findLink("vane"), async (page) => {
    const name = "vane in-work, but component vane-arm is held and vane-pin has an open finding";
    await page.getByRole("link", { name }).locator(".pill.bad").waitFor();
    await lyon.order("vane-pin", { kind: "hold", ref: "H-2", text: "paperwork" });
    await page.goto(lyon.url + partLink("vane"));
    await hasStatus(page, "in-work, but component vane-pin is held and has an open finding");
    await hasRow(page, "Components", "inside another component", "has an open finding");
  });
});

test("a part is not green at a node that holds its recall, although no plant has written its hold", async (context) => {
  const tablet = await site.enrol("tablet", "foundry");
  context.after(() => tablet.stop());
  await lyon.order("bar", { kind: "revise", revision: "A", characteristics: [] }, { kind: "release" });
  await lyon.order("", { kind: "recall", part: undefined, having: { melt: "M-1" }, text: "inclusions" });
  await tablet.sync(lyon, "bar");
  await tablet.record("bar", [{ kind: "note", text: "stamp", fields: { melt: "M-1" } }]);
  const use = async (/** @type {Page} */ page) => {
    await hasStatus(page, "released, as last known: now recalled or in question");
    await page.getByText("A recall covers this part").waitFor();
    assert.equal(await card(page, "Part").locator(".pill.good").count(), 0);
    await page.goto(tablet.url + findLink("bar"));
    await page
      .getByRole("link", { name: "bar released, as last known: now recalled or in question" })
      .locator(".pill.warn")
      .waitFor();
  };
  await visit(partLink("bar"), use, tablet, tablet.token);
});

test("a crack in a released part shows in each assembly above it, though those are escapes too", async () => {
  await assemble("fan-disk", "fan-vane");
  await lyon.order("fan-disk", { kind: "install", assembly: "fan" });
  await lyon.order("fan", ...RELEASED);
  await crack("fan-vane");
  for (const part of ["fan-disk", "fan"]) await lyon.order(part, { kind: "hold", ref: "H-1", text: "paperwork" });
  const status = "escape, but component fan-vane is escape and has an open finding";
  await visit(findLink("fan"), async (page) => {
    await page.getByRole("link", { name: "fan-vane escape, with an open finding" }).waitFor();
    await page.getByRole("link", { name: `fan ${status}` }).click();
    await hasStatus(page, status);
    await hasRow(page, "Components", "inside another component", "has an open finding");
  });
});

test("the list finds a gauge's parts, names the open recalls, and says why a part is an escape", async (context) => {
  const { other, porto } = await ownFleet(context);
  const tablet = await other.enrol("tablet", "bay");
  const plan = { kind: "revise", revision: "A", characteristics: [{ characteristic: "bore", upper: "2" }] };
  await porto.order("gauged", plan);
  await porto.order("cast", { ...RELEASED[0], fields: { heat: "H-9" } }, { kind: "release" });
  await porto.order("sheet", { ...RELEASED[0], fields: { gauge: "G-3" } });
  await tablet.record("gauged", [{ kind: "measure", characteristic: "bore", value: "1", gauge: "G-3" }]);
  await tablet.sync(porto);
  await porto.order("gauged", { kind: "release" });
  await porto.order("", { kind: "recall", part: undefined, gauge: "G-3", text: "dropped" });
  await porto.order("", { kind: "recall", part: undefined, having: { heat: "H-9" }, text: "inclusions" });
  const use = async (/** @type {Page} */ page) => {
    const shown = () => card(page, "Parts").locator("bdi").allTextContents();
    await page.getByRole("link", { name: "gauged escape, with voided values" }).waitFor();
    await page.getByRole("link", { name: "cast escape, of a recalled lot" }).waitFor();
    await page.getByText("2 open recalls").click();
    await page.getByRole("link", { name: "heat H-9" }).click();
    await eventually("the lot was shown", async () => `${await shown()}` === "cast");
    await page.getByLabel("Field", { exact: true }).fill("Gauge");
    await page.getByLabel("The field's text").fill("G-3");
    await eventually("the gauge's part was shown", async () => `${await shown()}` === "gauged");
    await page.getByRole("button", { name: "escape 1", exact: true }).waitFor();
    await page.getByRole("link", { name: "as a field named gauge" }).click();
    await eventually("the field's part was shown", async () => `${await shown()}` === "sheet");
  };
  await visit(findLink(""), use, porto, porto.token);
});

test("a tablet's table of components marks one that is stale", async () => {
  await lyon.order("strut-pin", revise("A"), { kind: "install", assembly: "strut" });
  await bay.sync(lyon, "strut", "strut-pin");
  await bay.call("PATCH", "worklist", JSON.stringify({ drop: ["strut-pin"] }));
  const use = (/** @type {Page} */ page) => hasRow(page, "Components", "in-work, as last known: not followed here");
  await visit(partLink("strut"), use, bay, bay.token);
});

test("at a tablet that now follows everything, a withheld part makes only its own row wait", async (context) => {
  const { other, porto } = await ownFleet(context);
  const tablet = await other.enrol("tablet", "bay");
  await porto.order("shown", ...RELEASED);
  await tablet.sync(porto, "shown");
  await tablet.record("waiting", [{ kind: "note", text: "burr" }]);
  await tablet.sync(porto);
  other.run("follow", "--data", "bay", "--all");
  const use = async (/** @type {Page} */ page) => {
    await page.getByRole("link", { name: /^waiting.*waits for a sync/ }).waitFor();
    await page.getByRole("link", { name: /^shown released/ }).waitFor();
  };
  await visit(findLink(""), use, tablet, tablet.token);
});

test("a part that awaits a value after rework is not said to need a disposition", async () => {
  await lyon.order("bush", revise("A"));
  await cmm.sync(lyon, "bush");
  const [finding] = await cmm.record("bush", [
    { kind: "measure", characteristic: "Hardness", value: "9", unit: "HRC" },
  ]);
  await cmm.sync(lyon);
  await lyon.order("bush", { kind: "dispose", finding, verdict: "rework" });
  await visit(partLink("bush"), (page) => page.getByText("until each rework or repair has been checked").waitFor());
});

test("the list can be paged by keyboard, and after Back a scanner's name replaces the last", async () => {
  await lyon.order("", ...Array.from({ length: 120 }, (_, index) => ({ ...revise("A"), part: `KEY/${100 + index}` })));
  await visit(findLink("KEY/"), async (page) => {
    await page.getByRole("button", { name: "Next page" }).focus();
    for (const range of ["51–100", "101–120", "51–100"]) {
      await page.keyboard.press("Enter");
      await page.getByText(range).waitFor();
    }
    await page.getByRole("searchbox").fill("");
    for (const part of ["KEY/100", "KEY/101"]) {
      await page.keyboard.type(`${part}\n`);
      await page.getByRole("heading", { name: part }).waitFor();
      await page.goBack();
      await page.getByRole("heading", { name: "Find a part" }).waitFor();
    }
  });
});

test("the header and a measurement's limits are whole on a phone", () =>
  visit(partLink(PART), async (page) => {
    await page.setViewportSize({ width: 360, height: 2000 });
    await assertInView(page, card(page, "Measurements").getByText("12.690 to 12.710 mm"));
    for (const shown of [page.getByText("plant lyon"), page.getByRole("button", { name: "Forget the token" })]) {
      await assertInView(page, shown);
      assert.ok(await shown.evaluate((it) => it.scrollWidth <= it.clientWidth));
    }
  }));

test("a part's page shows each need with who stamped it, and says when no stamp is required", async () => {
  const [part, secret] = ["stamped", ["--passphrase-file", "passphrase"]];
  writeFileSync(join(site.folder, "passphrase"), "correct horse");
  const [key] = site.run("badge", "ana.badge", ...secret).split("\n");
  const warrant = ["--person", "<b>Ana</b>", "--role", "inspector", "--until", "2100-01-01"];
  site.run("grant", "--data", "lyon", "ana.badge", "--fleet", "fleet", ...warrant);
  const needs = { release: ["inspector"], dispose: [], revise: ["engineer"] };
  await lyon.order(part, { kind: "revise", revision: "A", characteristics: [], needs });
  await visit(partLink(part), async (page) => {
    await hasRow(page, "Stamps needed", "inspector", "missing");
    site.run("stamp", "--data", "lyon", "--badge", "ana.badge", "--role", "inspector", part, ...secret);
    await lyon.order(part, { kind: "release" });
    await page.reload();
    await hasRow(page, "Stamps needed", "met", "<b>Ana</b>", "2100");
    site.run("recall", "--data", "lyon", "--stamp", `${key}`, "--key", "lost", "--by", "qa", "--text", "lost");
    await page.reload();
    await hasRow(page, "Stamps needed", "withdrawn");
    await hasRow(page, "Stamps that orders rest on", "inspector for the release", "withdrawn");
    await page.goto(lyon.url + partLink(PART));
    await card(page, "Part").getByText("none required").waitFor();
  });
});
