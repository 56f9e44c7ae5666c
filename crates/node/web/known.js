// A part as plants knew it at a time.

import { card, el } from "./dom.js";
import { partLink, place } from "./place.js";
import { counted, time } from "./words.js";

/** @import { Reading } from "./shapes.js" */

/** @type {(part: string) => HTMLElement} The time is in the browser's zone. */
export function dateBox(part) {
  const field = el("input", { type: "datetime-local", step: "1", required: true });
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    location.assign(`${partLink(part)}&${new URLSearchParams({ known: new Date(field.value).toISOString() })}`);
  };
  return el(
    "form",
    { className: "known", onsubmit },
    el("label", "quiet", "As known at ", field),
    el("button", "", "Show"),
  );
}

/** @type {(then: Reading, now: HTMLElement) => HTMLElement} */
export function knownCard({ part, later = 0, undated = 0 }, now) {
  const doubt = `Nothing dates ${counted(undated, "entry", "entries")}, so plants may have known more than this shows.`;
  const element = card(
    "As plants knew it",
    el("a", { href: partLink(part) }, "Back to the latest, where it is ", now),
    el("p", "", `At ${time(place().known ?? "")}. They learnt of ${counted(later, "entry", "entries")} later.`),
    undated > 0 && el("p", { className: "notice bad", role: "alert" }, doubt),
  );
  element.classList.add("past");
  return element;
}
