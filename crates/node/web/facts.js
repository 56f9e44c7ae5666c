// What a reading says of a part, apart from its measurements.

import { el, facts, pill, table } from "./dom.js";
import { describe } from "./entries.js";
import { partLink } from "./place.js";
import { clipped, counted, joined, number, shortId } from "./words.js";

/** @import { Reading } from "./shapes.js" */
/** @import { Child, Tone } from "./dom.js" */

/** @type {Map<string, [Tone, string]>} */
const STATUSES = new Map([
  ["escape", ["bad", "It was released, and what is known now calls that release into question."]],
  ["scrapped", ["bad", "It was scrapped. That is final."]],
  ["contested", ["warn", "Plants accepted orders that clash. A later order must settle it."]],
  ["held", ["warn", "It cannot be released until each hold is lifted."]],
  ["nonconforming", ["bad", "It cannot be released until each finding is disposed of."]],
  ["released", ["good", "It is released, and nothing is open against it."]],
  ["in-work", ["info", "Nothing is open against it, and it has no release in force."]],
]);

const SETTLED_BY = new Map([
  ["revision", "A new revision"],
  ["installation", "An install, or a removal from the wrong assembly"],
  ["cycle", "A removal of one part from the other"],
  ["release", "A change, and then a new release"],
  ["disposition", "A new disposition"],
]);

const LISTED_MAX = 20;

export const statusPill = (/** @type {string} */ status) => pill(STATUSES.get(status)?.[0] ?? "plain", status);

export const meaning = (/** @type {string} */ status) => STATUSES.get(status)?.[1];

/** @type {<Item>(items: Item[], show: (item: Item) => Child) => Child} */
function listed(items, show) {
  const rest = items.length > LISTED_MAX && el("span", "quiet", `and ${number(items.length - LISTED_MAX)} more`);
  return items.length > 0 && el("span", "listed", ...items.slice(0, LISTED_MAX).map(show), rest);
}

const text = (/** @type {string} */ words) => el("bdi", "", words);
const link = (/** @type {string} */ part) => el("a", { href: partLink(part) }, text(part));

/** @param {Reading} reading */
export function identity({ revisions, releases, installed_in, tags, counters, entries, history_hash }) {
  /** @param {Reading["releases"][number]} release */
  const release = ({ certificate, ended, unmeasured }) => {
    const lacking = unmeasured.length > 0 && `now lacks ${clipped(unmeasured.join(", "), 200)}`;
    return text(joined(", ", certificate ?? "no certificate", ended && "ended", lacking));
  };
  return facts([
    ["Revision", listed(revisions, ({ revision }) => text(revision)) || "none"],
    ["Release", listed(releases, release)],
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
export function openMatters({ part, contests, holds, open_findings }) {
  /** @param {Reading["contests"][number]} contest */
  const contest = ({ kind, finding, sides }) => [
    el("b", "", joined(" of ", kind, finding && shortId(finding))),
    listed(sides, (side) => el("code", { title: side }, shortId(side))),
    SETTLED_BY.get(kind),
  ];
  /** @param {Reading["holds"][number]} hold */
  const hold = ({ ref, text }) => [el("b", "name", ref), el("div", "prose", text)];
  /** @param {Reading["open_findings"][number]} finding */
  const finding = (finding) => {
    const verdicts = [...new Set(finding.dispositions.map(({ verdict }) => verdict))];
    const state = verdicts.length > 1 ? `Disputed: ${verdicts.join(" or ")}` : verdicts[0] && `Awaits ${verdicts[0]}`;
    const about = finding.kind !== "measure" && joined(" · ", finding.characteristic, finding.severity);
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

/** @param {Reading} reading */
export function componentsCard({ components }) {
  const shape = { title: "Components", columns: ["Part"], size: 15, text: String };
  return components.length > 0 && table({ ...shape, cells: (part) => [link(part)] }, components).element;
}

/** @param {Reading} reading */
export const tally = ({ holds, open_findings }) =>
  joined(
    " and ",
    holds.length > 0 && counted(holds.length, "hold"),
    open_findings.length > 0 && counted(open_findings.length, "open finding"),
  );
