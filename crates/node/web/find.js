// Finding a part by the start of its name.

import * as api from "./api.js";
import { el, fill, loader } from "./dom.js";
import { statusPill } from "./facts.js";
import { findLink, partLink } from "./place.js";

const PARTS_SHOWN = 50;
const TYPING_PAUSE_MS = 120;

/** @type {(main: HTMLElement, prefix: string, page: AbortSignal) => void} */
export function findPage(main, prefix, page) {
  const field = el("input", { type: "search", value: prefix, ariaLabel: "Part", spellcheck: false });
  field.placeholder = "The start of a part's name";
  const found = el("section", { className: "card found", ariaLabel: "Parts" });
  const load = loader(found, page);
  const search = () =>
    load(async (signal) => {
      const { parts, next } = await api.parts(signal, field.value, PARTS_SHOWN);
      return [
        ...parts.map(({ part, status, unreleased_component }) =>
          el("a", { href: partLink(part) }, el("bdi", "", part), statusPill(status, unreleased_component)),
        ),
        parts.length === 0 && el("p", "empty", "No part held here has such a name. Capitals and spaces count."),
        next && el("p", "empty", "There may be more. Type more of the name."),
      ];
    });
  let pause = 0;
  field.oninput = () => {
    clearTimeout(pause);
    pause = window.setTimeout(() => {
      history.replaceState(null, "", findLink(field.value));
      search();
    }, TYPING_PAUSE_MS);
  };
  page.addEventListener("abort", () => clearTimeout(pause));
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    if (field.value) location.hash = partLink(field.value);
  };
  const form = el("form", { onsubmit }, field, el("button", "", "Open"));
  fill(main, el("div", "find", el("h1", "", "Find a part"), form, found));
  field.focus();
  search();
}
