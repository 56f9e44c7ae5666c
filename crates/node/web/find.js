// Finding a part by the start of its name.

import * as api from "./api.js";
import { el, fill, loader, refill } from "./dom.js";
import { statusPill } from "./facts.js";
import { findLink, partLink } from "./place.js";
import { reach, warning } from "./reach.js";
import { banner, CHECK_EVERY_MS, polling } from "./refresh.js";

const PARTS_SHOWN = 50;
const TYPING_PAUSE_MS = 120;

/** @type {(main: HTMLElement, prefix: string, page: AbortSignal) => void} */
export function findPage(main, prefix, page) {
  const field = el("input", { type: "search", value: prefix, ariaLabel: "Part", spellcheck: false });
  field.placeholder = "The start of a part's name";
  const found = el("section", { className: "card found", ariaLabel: "Parts" });
  const [load, doubts] = [loader(found, page), el("div", "")];
  let searches = 0;
  const list = async (/** @type {AbortSignal} */ signal) => {
    const [listing, node] = await Promise.all([api.parts(signal, field.value, PARTS_SHOWN), reach(signal)]);
    const { parts, next, withheld = [] } = listing;
    refill(doubts, warning(node.isolation));
    return [
      ...withheld
        .slice(0, PARTS_SHOWN)
        .map((part) => el("a", { href: partLink(part) }, el("bdi", "", part), el("span", "quiet", "waits for a sync"))),
      ...parts.map(({ part, status, unreleased_component }) =>
        el(
          "a",
          { href: partLink(part) },
          el("bdi", "", part),
          statusPill(status, unreleased_component, node.follows(part)),
        ),
      ),
      parts.length + withheld.length === 0 &&
        el("p", "empty", "No part held here has such a name. Capitals and spaces count."),
      next && el("p", "empty", "There may be more. Type more of the name."),
    ];
  };
  const search = () => {
    searches++;
    load(list);
  };
  const refresh = async (/** @type {AbortSignal} */ signal) => {
    const before = searches;
    const rows = await list(signal);
    // A search that was typed meanwhile is newer. One from before may hang, and this takes its place.
    if (before !== searches) return;
    if (found.ariaBusy) await load(async () => rows);
    else refill(found, ...rows);
  };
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
  fill(
    main,
    banner(polling(page, CHECK_EVERY_MS, refresh), doubts),
    el("div", "find", el("h1", "", "Find a part"), form, found),
  );
  field.focus();
  found.ariaBusy = "true";
}
