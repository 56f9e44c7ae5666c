// Finding parts by the start of their name, their status and a field.

import * as api from "./api.js";
import { statusButtons } from "./counts.js";
import { el, fill, loader, refill } from "./dom.js";
import { statusPill } from "./facts.js";
import { findLink, partLink } from "./place.js";
import { RECALLING, reach, warning } from "./reach.js";
import { openRecalls } from "./recalls.js";
import { banner, CHECK_EVERY_MS, polling } from "./refresh.js";
import { counted, number } from "./words.js";

/** @import { Parts, Search } from "./shapes.js" */
/**
 * Where a page starts, and how many parts came before it. A name is kept in place of the API's cursor, which would show
 * each part as it stood when the first page was read.
 * @typedef {{from: string, skipped: number}} Start
 */

const PARTS_SHOWN = 50;
const FILLING_MS = 1000;
const TYPING_PAUSE_MS = 120;

const namesIn = (/** @type {Parts} */ { parts, withheld = [] }) => [...withheld, ...parts.map((it) => it.part)];

/**
 * Whether a part has just this name. A longer one may be sound while the one that was scanned is not held here.
 * @type {(signal: AbortSignal, prefix: string) => Promise<boolean>}
 */
async function exists(signal, prefix) {
  return namesIn(await api.parts(signal, { prefix, status: "", field: "" }, "", 1)).includes(prefix);
}

/**
 * A plant with an archive ends its pages early. This asks on until the page is full, or has taken too long.
 * @type {(signal: AbortSignal, filters: Search, from: string) => Promise<Parts>}
 */
async function fullPage(signal, filters, from) {
  const deadline = performance.now() + FILLING_MS;
  const listing = await api.parts(signal, filters, from, PARTS_SHOWN);
  const { parts } = listing;
  while (listing.next && parts.length < PARTS_SHOWN && performance.now() < deadline) {
    const more = await api.parts(signal, filters, `${parts.at(-1)?.part}\0`, PARTS_SHOWN - parts.length);
    parts.push(...more.parts);
    listing.next = more.next;
  }
  return listing;
}

/**
 * An app may also state a field with a filter's name, such as `gauge`. If any part matches so, this leads to those parts.
 * @type {(signal: AbortSignal, search: Search) => Promise<HTMLElement | null>}
 */
async function fieldNamesake(signal, search) {
  const asked = api.filterIn(search.field);
  if (!asked) return null;
  // A search ignores `_` in a field's name.
  const field = `_${search.field}`;
  const { parts } = await api.parts(signal, { ...search, field }, "", 1);
  const href = findLink(search.prefix, { status: search.status, field });
  return parts.length > 0
    ? el("a", { href }, `Some parts also have this as a field named ${asked.filter}. List those.`)
    : null;
}

/** @type {(listing: Parts, starts: Start[], go: (starts: Start[]) => void) => HTMLElement | null} */
function pager({ parts, next }, starts, go) {
  if (!next && starts.length === 0) return null;
  const skipped = starts.at(-1)?.skipped ?? 0;
  const later = { from: `${parts.at(-1)?.part}\0`, skipped: skipped + parts.length };
  /** @type {(label: string, sign: string, to: Start[], disabled: boolean) => HTMLElement} */
  const button = (label, sign, to, disabled) =>
    // The value makes a refresh replace a button that now leads elsewhere.
    el("button", { ariaLabel: label, title: label, value: JSON.stringify(to), disabled, onclick: () => go(to) }, sign);
  return el(
    "div",
    "pager",
    parts.length > 0 && el("span", "", `${number(skipped + 1)}–${number(later.skipped)}`),
    next && el("span", "", "More may follow"),
    button("Previous page", "‹", starts.slice(0, -1), starts.length === 0),
    button("Next page", "›", [...starts, later], !next),
  );
}

/** @type {(main: HTMLElement, asked: Search, page: AbortSignal) => void} */
export function findPage(main, asked, page) {
  /** @type {(ariaLabel: string, placeholder: string, value: string) => HTMLInputElement} */
  const input = (ariaLabel, placeholder, value) =>
    el("input", { ariaLabel, placeholder, value, spellcheck: false, autocapitalize: "none" });
  const [askedName = "", ...askedText] = asked.field.split("=");
  const part = Object.assign(input("Part", "The start of its name", asked.prefix), { type: "search" });
  const fieldName = input("Field", "Field, or gauge", askedName);
  const fieldText = input("The field's text", "Its whole text", askedText.join("="));
  let { status } = asked;
  /** @type {Start[]} Of each page after the first, up to the one on show. */
  let starts = history.state ?? [];
  const wanted = () => {
    const [name, text] = [fieldName.value.trim(), fieldText.value.trim()];
    return { prefix: part.value, status, field: name && text && `${name}=${text}` };
  };

  const found = el("section", { className: "card found", ariaLabel: "Parts" });
  const [load, doubts, recalls] = [loader(found, page), el("div", ""), openRecalls()];
  const statuses = statusButtons(page, (picked) => {
    status = picked;
    search();
  });
  const list = async (/** @type {AbortSignal} */ signal) => {
    const [filters, from] = [wanted(), starts.at(-1)?.from ?? ""];
    statuses.show(filters);
    const node = await reach(signal);
    const known = node.isPlant ? (await api.recalls(signal)).recalls : [];
    const isRecalling = known.some((it) => !it.applied);
    recalls.show(known);
    const namesake = await fieldNamesake(signal, filters);
    const listing = await fullPage(signal, filters, from);
    const { parts, withheld = [] } = listing;
    const waiting = from ? [] : withheld;
    // The second click on "Next page" may land on a row of that page.
    const onclick = (/** @type {MouseEvent} */ event) => event.detail < 2;
    /** @type {(name: string, state: HTMLElement) => HTMLElement} */
    const row = (name, state) => el("a", { href: partLink(name), onclick }, el("bdi", "", name), state);
    /** @type {(it: Parts["parts"][number]) => import("./reach.js").Staleness | undefined} */
    const doubt = (it) =>
      node.staleness(it.part, it.stale) ?? (isRecalling && it.status === "released" ? RECALLING : undefined);
    refill(doubts, warning(node.isolation), warning(isRecalling && RECALLING.notice));
    return [
      !filters.field &&
        (fieldName.value || fieldText.value) &&
        el("p", "empty", "A field needs both its name and its text."),
      namesake,
      ...waiting.slice(0, PARTS_SHOWN).map((name) => row(name, el("span", "quiet", "waits for a sync"))),
      waiting.length > PARTS_SHOWN &&
        el("p", "empty", `${counted(waiting.length - PARTS_SHOWN, "more part waits", "more parts wait")} for a sync.`),
      ...parts.map((it) => row(it.part, statusPill(it.status, it.unreleased_component, doubt(it), it.grounds))),
      parts.length + withheld.length === 0 &&
        el("p", "empty", "No part held here matches. Capitals and spaces count in a part's name."),
      pager(listing, starts, search),
    ];
  };
  let [searches, pause] = [0, 0];
  const search = (/** @type {Start[]} */ at = []) => {
    const { prefix, ...filters } = wanted();
    clearTimeout(pause);
    [starts, searches] = [at, searches + 1];
    history.replaceState(starts, "", findLink(prefix, filters));
    scrollTo(0, 0);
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
  const oninput = () => {
    clearTimeout(pause);
    pause = window.setTimeout(() => search(), TYPING_PAUSE_MS);
  };
  page.addEventListener("abort", () => clearTimeout(pause));
  /** A scanner presses Enter before the list has caught up with its typing, so this asks for itself. */
  const onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    search();
    const [before, { prefix }] = [searches, wanted()];
    const opens = prefix && (await exists(page, prefix).catch(() => true));
    if (opens && before === searches && !page.aborted) location.hash = partLink(prefix);
  };
  const form = el(
    "form",
    { onsubmit, oninput },
    el("div", "", part, el("button", "", "Open")),
    el("div", "", fieldName, fieldText),
  );
  fill(
    main,
    banner(polling(page, CHECK_EVERY_MS, refresh), doubts),
    el("div", "find", el("h1", "", "Find a part"), form, recalls.element, statuses.element, found),
  );
  // A scanner's next name replaces the last one.
  part.focus();
  part.select();
  found.ariaBusy = "true";
}
