// What a reading says of a part, apart from its measurements.

import { el, facts, pill, table } from "./dom.js";
import { describe } from "./entries.js";
import { broken } from "./grounds.js";
import { partLink } from "./place.js";
import { clipped, counted, joined, label, number, shortId, stated } from "./words.js";

/** @import { Component, Finding, Reading } from "./shapes.js" */
/** @import { Child, Tone } from "./dom.js" */
/** @import { Staleness } from "./reach.js" */

/** @type {Map<string, [Tone, string]>} The worst first. */
export const STATUSES = new Map([
  ["escape", ["bad", "It was released, and what is known now calls that release into question."]],
  ["scrapped", ["bad", "It was scrapped. That is final."]],
  ["contested", ["warn", "Orders clash, or it is in doubt which came first. A later order must settle it."]],
  ["held", ["warn", "It cannot be released until each hold is lifted."]],
  ["nonconforming", ["bad", "It cannot be released until each finding is disposed of."]],
  ["in-work", ["info", "Nothing is open against it, and it has no release in force."]],
  ["released", ["good", "It is released, and nothing is open against it."]],
]);

const SETTLED_BY = new Map([
  ["revision", "A new revision"],
  ["installation", "An install, or a removal from the wrong assembly"],
  ["cycle", "A removal of one part from the other"],
  ["release", "A change, and then a new release"],
  ["disposition", "A new disposition"],
  ["copies", "A resolve step or a new value. A patch was saved twice, and only one copy saw this order."],
  ["age", "A resolve step. The plant did not know whether this order came before a value's date."],
]);

const GROUNDS = new Map([
  ["open-finding", "with an open finding"],
  ["recalled-lot", "of a recalled lot"],
  ["voided-values", "with voided values"],
  ["withdrawn-stamp", "with a withdrawn stamp"],
]);

const LISTED_MAX = 20;
const UNKNOWN = "not held here, or not followed";

const rank = (/** @type {string | null} */ status) => [...STATUSES.keys()].indexOf(status ?? "in-work");

const worstFirst = (/** @type {Reading} */ { inside }) =>
  inside.toSorted(
    (a, b) =>
      rank(a.status) - rank(b.status) ||
      Number(!a.open_finding) - Number(!b.open_finding) ||
      Number(!a.status) - Number(!b.status),
  );

/**
 * The components that any view of the part must name, worst first. A bad one always counts, and one that is in work or
 * unknown counts in a released part. The node marks its lists of parts by the same rule.
 * @param {Reading} reading
 */
export const badComponents = (reading) =>
  worstFirst(reading).filter(({ status }) => rank(status) < Math.max(rank(reading.status), rank("in-work")));

/** @type {(component: Component) => boolean} */
const isSound = ({ status, unreleased_component }) => status === "released" && !unreleased_component;

/** @type {(component: Component) => string} */
const told = ({ part, status, open_finding, open_finding_in: faulty = open_finding ? part : undefined }) =>
  joined(
    " and ",
    `component ${clipped(part, 80)} is ${status ?? UNKNOWN}`,
    faulty && joined(" ", faulty !== part && clipped(faulty, 80), "has an open finding"),
  );

/** @type {(status: string | null) => Tone} */
const tone = (status) => STATUSES.get(status ?? "")?.[0] ?? "plain";

/**
 * With a bad component, it names that and is never green or blue. Nor is a stale part.
 * @type {(status: string, component?: Component, stale?: Staleness, grounds?: string[]) => HTMLElement}
 */
export function statusPill(status, component, stale, grounds = []) {
  const isBad =
    tone(status) === "bad" ||
    grounds.includes("open-finding") ||
    (component && (tone(component.status) === "bad" || component.open_finding || component.open_finding_in));
  const words = joined(
    ", ",
    status,
    ...grounds.map((it) => GROUNDS.get(it)),
    component && `but ${told(component)}`,
    stale && `as last known: ${stale.brief}`,
  );
  return pill(isBad ? "bad" : component || stale ? "warn" : tone(status), words);
}

/**
 * A status names only the worst component. This names the worst of each other status, so that a hold hides no crack.
 * @param {Reading} reading
 */
export function otherComponents(reading) {
  const bad = badComponents(reading);
  const named = bad.filter(({ status }, at) => at > 0 && status !== bad[at - 1]?.status);
  const rest = bad.length - 1 - named.length;
  const all = joined(
    ", and ",
    ...named.map(told),
    rest > 0 && `${counted(rest, "more component is", "more components are")} not released`,
  );
  return all && `Also, ${all}.`;
}

/** @type {(finding: Finding) => boolean} */
const awaitsWork = ({ dispositions }) =>
  new Set(dispositions.map((it) => it.verdict)).size === 1 &&
  dispositions.every(({ verdict }) => ["rework", "repair"].includes(verdict));

/** @param {Reading} reading */
export function meaning(reading) {
  const [component] = badComponents(reading);
  if (reading.status === "nonconforming" && reading.open_findings.some(awaitsWork)) {
    return reading.open_findings.every(awaitsWork)
      ? "It cannot be released until each rework or repair has been checked."
      : "It cannot be released until each finding is disposed of, and each rework or repair has been checked.";
  }
  return component && ["released", "in-work"].includes(reading.status)
    ? `Nothing is open in its own history, but ${told(component)}.`
    : STATUSES.get(reading.status)?.[1];
}

/** @type {<Item>(items: Item[], show: (item: Item) => Child, leftOut?: number) => Child} */
function listed(items, show, leftOut = 0) {
  const more = Math.max(items.length - LISTED_MAX, 0) + leftOut;
  const rest = more > 0 && el("span", "quiet", `and ${number(more)} more`);
  return items.length > 0 && el("span", "listed", ...items.slice(0, LISTED_MAX).map(show), rest);
}

const text = (/** @type {string} */ words) => el("bdi", "", words);
const short = (/** @type {string} */ words) => text(clipped(words, 200));
const link = (/** @type {string} */ part) => el("a", { href: partLink(part) }, text(part));

/** @param {Reading} reading */
export function identity({ revisions, releases, installed_in, tags, counters, entries, history_hash, fields }) {
  /** @param {Reading["releases"][number]} release */
  const release = ({ certificate, ended, unmeasured }) => {
    const lacking = unmeasured.length > 0 && `now lacks ${clipped(unmeasured.join(", "), 200)}`;
    return text(joined(", ", certificate ?? "no certificate", ended && "ended", lacking));
  };
  return facts([
    ["Revision", listed(revisions, ({ revision }) => text(revision)) || "none"],
    ["Demands", listed([...new Set(revisions.map(({ demands }) => stated(demands)))].filter(Boolean), text)],
    ["Lot", listed(fields?.lot ?? [], short)],
    ["Heat", listed(fields?.heat ?? [], short)],
    ["Release", listed(releases, release)],
    ["Stamps", revisions.length > 0 && !revisions.some(({ needs }) => needs) && "none required"],
    ["Installed in", listed(installed_in, link)],
    ["Tags", listed(tags, text)],
    ["Counters", listed(Object.entries(counters), ([name, total]) => text(`${name}: ${total}`))],
    ["Entries", number(entries)],
    ["History hash", el("code", { title: history_hash }, shortId(history_hash))],
  ]);
}

/**
 * A card for each kind of thing that stands against the part, if it has any.
 * @param {Reading} reading
 */
export function openMatters(reading) {
  const { part, contests, holds, open_findings } = reading;
  /** @param {Reading["contests"][number]} contest */
  const contest = ({ kind, finding, sides, entries }) => [
    el(
      "div",
      "",
      el("b", "", joined(" of ", kind, finding && shortId(finding))),
      entries && listed(entries, (entry) => el("code", { title: entry }, shortId(entry))),
    ),
    listed(sides, (side) => el("code", { title: side }, shortId(side))),
    SETTLED_BY.get(kind),
  ];
  /** @param {Reading["holds"][number]} hold */
  const hold = ({ ref, text, fields }) => [
    el("b", "name", ref),
    el("div", "prose", text, fields && el("small", "", stated(fields))),
  ];
  /** @param {Reading["open_findings"][number]} finding */
  const finding = (finding) => {
    const verdicts = [...new Set(finding.dispositions.map(({ verdict }) => verdict))];
    const state = verdicts.length > 1 ? `Disputed: ${verdicts.join(" or ")}` : verdicts[0] && `Awaits ${verdicts[0]}`;
    const about = joined(
      " · ",
      finding.kind !== "measure" && finding.characteristic,
      finding.severity,
      broken(finding, reading),
    );
    return [
      el("div", "prose", clipped(describe(finding, part), 500), about && el("small", "", about)),
      pill(state ? "warn" : "bad", state || "No disposition"),
      el(
        "a",
        { href: partLink(part, finding), title: "Read the part as it stood here" },
        el("code", "", shortId(finding.id)),
      ),
    ];
  };
  const sides = ["Kind", "Sides", "Settled by"];
  const searched = (/** @type {Reading["open_findings"][number]} */ it) => `${describe(it, part)} ${it.id}`;
  const columns = ["Finding", "State", "Entry"];
  return [
    contests.length > 0 && table({ title: "Contests", columns: sides, size: 5, cells: contest }, contests).element,
    holds.length > 0 && table({ title: "Holds", columns: ["Ref", "Reason"], size: 5, cells: hold }, holds).element,
    open_findings.length > 0 &&
      table({ title: "Open findings", columns, size: 8, cells: finding, text: searched }, open_findings.toReversed())
        .element,
  ];
}

/**
 * What the part's patches and orders say that they belong to.
 * @param {Reading} reading
 */
export function fieldsCard({ fields = {}, fields_left_out = {} }) {
  const leftOut = new Map(Object.entries(fields_left_out));
  const cells = (/** @type {[string, string[]]} */ [name, texts]) => [
    el("b", "name", label(name)),
    el("div", "prose", listed(texts, short, leftOut.get(name))),
  ];
  const [all, searched] = [Object.entries(fields), (/** @type {[string, string[]]} */ it) => it.flat().join(" ")];
  return (
    all.length > 0 &&
    table({ title: "Fields", columns: ["Field", "Stated as"], size: 15, cells, text: searched }, all).element
  );
}

/**
 * @param {Reading} reading
 * @param {boolean} isPast
 * @param {(part: string, isMarkedStale?: boolean) => Staleness | undefined} staleness
 */
export function componentsCard(reading, isPast, staleness) {
  const direct = new Set(reading.components);
  const shown = worstFirst(reading).filter(({ part, status }) => direct.has(part) || status !== "released");
  shown.sort((a, b) => Number(isSound(a)) - Number(isSound(b)));
  /** @type {(component: Component) => Child[]} */
  const cells = ({ part, status, open_finding, unreleased_component, stale }) => [
    el("div", "", link(part), !direct.has(part) && el("small", "", "inside another component")),
    status && !isPast
      ? el(
          "span",
          "listed",
          statusPill(status, unreleased_component, staleness(part, stale)),
          open_finding && pill("bad", "has an open finding"),
        )
      : pill(
          status ? "plain" : "warn",
          status ? joined(", ", `was ${status}`, open_finding && GROUNDS.get("open-finding")) : UNKNOWN,
        ),
  ];
  const shape = {
    title: "Components",
    columns: ["Part", isPast ? `Status ${reading.known_at ? "then" : "at the last install or release"}` : "Status"],
    size: 15,
    cells,
  };
  return shown.length > 0 && table({ ...shape, text: ({ part }) => part }, shown).element;
}

/** @param {Reading} reading */
export const tally = ({ holds, open_findings }) =>
  joined(
    " and ",
    holds.length > 0 && counted(holds.length, "hold"),
    open_findings.length > 0 && counted(open_findings.length, "open finding"),
  );
