// The stamps that a part's plan needs, and the stamps that its orders rest on.

import { el, pill, table } from "./dom.js";
import { stampedFor } from "./entries.js";
import { joined, shortId, time } from "./words.js";

/** @import { Need, Reading, Stamp } from "./shapes.js" */
/** @import { Tone } from "./dom.js" */

/** @type {Map<string, [Tone, string]>} */
const STATES = new Map([
  ["met", ["good", "met"]],
  ["missing", ["plain", "missing"]],
  ["stale", ["warn", "stale: the part has changed since"]],
  ["withdrawn", ["bad", "withdrawn"]],
  ["expired", ["warn", "out of its warrant's dates"]],
  ["same-person", ["warn", "one person in two roles"]],
]);

/** @type {(it: {person: string, key: string, from: string, until: string}, at: string) => HTMLElement} */
const signer = ({ person, key, from, until }, at) =>
  el(
    "div",
    "prose",
    el("bdi", "", `${person}, ${time(at)}`),
    el("small", { title: key }, `key ${shortId(key)}, warranted from ${time(from)} until ${time(until)}`),
  );

/** @type {(reading: Reading, needs: Need[]) => (HTMLElement | false)[]} */
export function stampCards({ stamps = [] }, needs) {
  /** @param {Need} it */
  const need = (it) => {
    const [tone, words] = STATES.get(it.state) ?? ["plain", it.state];
    return [
      el("div", "prose", el("b", "name", it.need), el("small", "", stampedFor(it))),
      pill(tone, words),
      el("div", "", ...it.stamps.map((stamp) => signer(stamp, stamp.at))),
    ];
  };
  /** @param {Stamp} it */
  const relied = (it) => [
    el("div", "prose", joined(" for ", it.role, stampedFor(it))),
    el("div", "", ...it.warrants.slice(-1).map((warrant) => signer(warrant, it.at))),
    it.withdrawn && pill("bad", "withdrawn"),
  ];
  return [
    needs.length > 0 &&
      table({ title: "Stamps needed", columns: ["Need", "State", "Stamped by"], size: 8, cells: need }, needs).element,
    stamps.length > 0 &&
      table({ title: "Stamps that orders rest on", columns: ["Stamp", "By", "Since"], size: 8, cells: relied }, stamps)
        .element,
  ];
}
