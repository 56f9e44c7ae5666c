// The recalls that are open, above a plant's list of parts.

import { el, pill, refill } from "./dom.js";
import { findLink } from "./place.js";
import { clipped, counted, joined, stated, time } from "./words.js";

/** @import { Recall } from "./shapes.js" */

/** @param {Recall} recall */
function row({ gauge, having, since, text, applied }) {
  const suspect = having ?? { gauge: gauge ?? "" };
  const [field, ...more] = Object.entries(suspect).map(([name, text]) => `${name}=${text}`);
  const name = el("bdi", "", joined(" since ", stated(suspect), since && time(since)));
  // The list can search for only one field.
  const title = more.length > 0 ? name : el("a", { href: findLink("", { field }) }, name);
  return el("li", "", title, !applied && pill("warn", "under way"), el("small", "prose", clipped(text, 200)));
}

/** The list stays folded or unfolded as the reader left it. */
export function openRecalls() {
  const [summary, list] = [el("summary", ""), el("ul", "")];
  const element = el("details", { className: "card recalls", hidden: true }, summary, list);
  const show = (/** @type {Recall[]} */ recalls) => {
    const open = recalls.filter((it) => !it.ended);
    element.hidden = open.length === 0;
    refill(summary, counted(open.length, "open recall"));
    refill(list, ...open.map(row));
  };
  return { element, show };
}
