// A part's page: its reading, now or at one entry, beside its history.

import * as api from "./api.js";
import { card, download, el, facts, fill, loader, refill, table } from "./dom.js";
import { describe, describeStep } from "./entries.js";
import {
  badComponents,
  componentsCard,
  fieldsCard,
  identity,
  meaning,
  openMatters,
  otherComponents,
  statusPill,
  tally,
} from "./facts.js";
import { groundsCard } from "./grounds.js";
import { historyCard } from "./history.js";
import { dateBox, knownCard } from "./known.js";
import { measurementsCard } from "./measurements.js";
import { fileOf, originalsCard } from "./originals.js";
import { partLink, place, position } from "./place.js";
import { RECALLED, reach, warning } from "./reach.js";
import { banner, CHECK_EVERY_MS, polling } from "./refresh.js";
import { stampCards } from "./stamps.js";
import { joined, label, number, shortId, time } from "./words.js";

/** @import { Entry, Position, Reading, Step } from "./shapes.js" */

/** @typedef {Reading & {stale?: import("./reach.js").Staleness}} Shown */

const standing = (/** @type {Shown} */ reading) => statusPill(reading.status, badComponents(reading)[0], reading.stale);

const gist = (/** @type {Shown} */ { basis, inside, stale }) => JSON.stringify([basis, inside, stale]);

/**
 * The entry at a position, after its submission if it is a receipt.
 * @type {(signal: AbortSignal, part: string, at: Position) => Promise<Entry[]>}
 */
async function entryAt(signal, part, at) {
  const found = await api.entries(signal, part, at, at.height, 1);
  return found[0]?.kind === "receipt" ? api.entries(signal, part, at, at.height - 1, 2) : found;
}

/** @type {(latest: Reading, entries: Entry[], file: ReturnType<typeof fileOf>, page: AbortSignal) => HTMLElement} */
function pastCard(latest, entries, file, page) {
  const { part } = latest;
  const entry = /** @type {Entry} */ (Object.assign({}, ...entries));
  const { attachment } = entry;
  const back = el("a", { href: partLink(part) }, "Back to the latest, where it is ", standing(latest));
  const element = card(
    "As it stood at this entry",
    back,
    el("p", "prose", describe(entries[0] ?? entry, part)),
    latest.components.length > 0 &&
      el("p", "notice warn", "Components are shown as the last install or release before this entry saw them."),
    facts([
      ["Receipt", entry.kind === "receipt" && joined(": ", entry.verdict, entry.reason)],
      ["Blocked by", entry.blocked_by?.map(shortId).join(", ")],
      [entry.token ? "By (only a claim)" : "By", entry.by],
      ["Token", entry.token],
      ["Claimed time", entry.at && time(entry.at)],
      ["Gauge", entry.gauge],
      ["Own lower limit", entry.lower],
      ["Own upper limit", entry.upper],
      ...Object.entries(entry.fields ?? {}).map(
        ([name, text]) => /** @type {[string, string]} */ ([label(name), text]),
      ),
      ["Source", entry.source],
      ["Original file", file(entry.id)],
      ["Order", entry.key],
      ["Height", number(entry.height)],
      ["Id", el("code", "", entry.id)],
      [
        "Attachment",
        attachment && download(attachment.name, attachment.name, page, (it) => api.photo(it, attachment.photo)),
      ],
    ]),
  );
  element.classList.add("past");
  return element;
}

/** @type {(entries: Entry[], part: string) => HTMLElement | false} */
function stepsCard([entry], part) {
  const cells = (/** @type {Step} */ step) => [el("div", "prose", describeStep(step, part))];
  const steps = entry?.steps ?? [];
  return steps.length > 1 && table({ title: "Steps of this order", columns: ["Step"], size: 10, cells }, steps).element;
}

/** @type {(reading: Shown, page: AbortSignal) => HTMLElement} */
function heading(reading, page) {
  const { part } = reading;
  const photos = el("input", { type: "checkbox" });
  const save = download("Download the export", `${part}.export`, page, (it) =>
    api.exportOf(it, reading, photos.checked),
  );
  const open = tally(reading);
  return el(
    "section",
    { className: "card heading", ariaLabel: "Part" },
    el("div", "name", el("h1", "", part), standing(reading)),
    el("div", "actions", save, el("label", "quiet", photos, "with photos")),
    el("p", "", joined(" ", open && `It has ${open}.`, !reading.stale && meaning(reading), otherComponents(reading))),
    identity(reading),
    dateBox(part),
  );
}

/**
 * @param {HTMLElement} main
 * @param {string} part
 * @param {AbortSignal} page
 */
export function partPage(main, part, page) {
  const [state, side, news, doubts] = [el("div", "state"), el("div", "side"), el("div", "outdated"), el("div", "")];
  const load = loader(state, page);
  /** @type {Shown | null} The latest reading when the page was last drawn. */
  let latest = null;
  /** @type {(ReturnType<typeof historyCard> & {basis: string}) | null} */
  let history = null;
  let [hasFailed, isRecalled] = [false, false];
  /** @type {Parameters<typeof componentsCard>[2]} As of the last read. */
  let staleness = () => undefined;

  /** @type {(signal: AbortSignal) => Promise<Shown>} */
  const readLatest = async (signal) => {
    // This comes first, since a sync may end during the read. Its notice also belongs beside a read that fails.
    const node = await reach(signal);
    staleness = node.staleness;
    const stale = staleness(part);
    const notice = stale?.notice ?? node.isolation;
    const showDoubts = () => refill(doubts, warning(isRecalled && RECALLED.notice), warning(notice));
    showDoubts();
    const reading = await api.reading(signal, part);
    isRecalled = reading.recalled ?? false;
    showDoubts();
    return { ...reading, stale: isRecalled ? RECALLED : stale };
  };

  /** @type {(now: Reading, entry: Position | null) => void} */
  const showHistory = (now, entry) => {
    // Unless the part has changed, the graph stays as it is while the reader goes from entry to entry.
    if (history?.basis !== now.basis) {
      history = { ...historyCard(now, page), basis: now.basis };
      fill(side, history.element);
    }
    history.choose(entry);
  };

  /** @type {(signal: AbortSignal, at: string | null) => Promise<import("./dom.js").Child[]>} */
  const draw = async (signal, at) => {
    const entry = at === null ? null : position(at);
    const now = await readLatest(signal).catch(async (error) => {
      // The inspector still sees what was recorded on a part that is withheld.
      if (error.cause === "deferred") showHistory(await api.held(signal, part), entry);
      throw error;
    });
    showHistory(now, entry);
    const known = entry ? null : place().known;
    const isPast = entry !== null || known !== null;
    const [then, entries] = entry
      ? await Promise.all([api.reading(signal, part, api.basisOf(entry)), entryAt(signal, part, entry)])
      : [known === null ? now : await api.knownAt(signal, part, known), null];
    const reading = { ...then, stale: now.stale };
    // A file's note follows its values, so only the latest history has the file of a past entry.
    const [needs, loads] = await Promise.all([api.needs(signal, reading, isPast), api.originals(signal, now)]);
    const file = fileOf(loads, page);
    if (state.getBoundingClientRect().top < 0) scrollTo({ top: 0 });
    latest = now;
    fill(news);
    const [components, isBad] = [componentsCard(reading, isPast, staleness), badComponents(reading).length > 0];
    return [
      entries && pastCard(now, entries, file, page),
      known !== null && knownCard(reading, standing(now)),
      entries && stepsCard(entries, part),
      heading(reading, page),
      isBad && components,
      ...openMatters(reading),
      groundsCard(reading),
      ...stampCards(reading, needs),
      measurementsCard(reading, file),
      !isPast && originalsCard(loads, page),
      fieldsCard(reading),
      !isBad && components,
    ];
  };

  /** @param {string | null} at */
  const show = async (at) => {
    hasFailed = false;
    hasFailed = await load((signal) => draw(signal, at));
  };

  /** Drawing the page again would take the reader's place and filters away, so it only offers to. */
  const check = async (/** @type {AbortSignal} */ signal) => {
    if (hasFailed) await show(place().at);
    history?.retry();
    const shown = latest;
    // With nothing drawn yet, the page says for itself what it waits for.
    if (!shown) return;
    const now = await readLatest(signal);
    if (shown !== latest) return;
    const onclick = () => ((place().at ?? place().known) === null ? show(null) : location.assign(partLink(part)));
    const button = el("button", { onclick }, "Show the latest");
    const words = "This page is out of date: the part has changed, and is now ";
    const notice = el(
      "p",
      { className: "notice warn", role: "status" },
      words,
      standing(now),
      ` ${otherComponents(now)} `,
      button,
    );
    refill(news, gist(now) !== gist(shown) && notice);
  };
  fill(main, banner(polling(page, CHECK_EVERY_MS, check), news, doubts), el("div", "part", state, side));
  return { part, show };
}
