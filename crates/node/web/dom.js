// Building elements. A string only ever becomes a text node, so users' text stays text.

import { number, visible } from "./words.js";

/** @typedef {Node | string | null | undefined | false} Child */
/** @typedef {"good" | "bad" | "warn" | "info" | "plain"} Tone */

/**
 * If a pager's button has the keyboard's focus, the new pager gets it.
 * @type {(parent: Element, children: (Node | string)[]) => void}
 */
function replace(parent, children) {
  const focused = document.activeElement;
  const label = focused && parent.contains(focused) && focused.matches(".pager button") && focused.ariaLabel;
  parent.replaceChildren(...children);
  if (!label) return;
  const buttons = /** @type {HTMLElement[]} */ ([...parent.querySelectorAll(".pager button:enabled")]);
  (buttons.find((it) => it.ariaLabel === label) ?? buttons[0])?.focus({ preventScroll: true });
}

/** @type {(parent: Element, ...children: Child[]) => void} */
export function fill(parent, ...children) {
  replace(
    parent,
    children.flatMap((it) => (it ? [typeof it === "string" ? visible(it) : it] : [])),
  );
}

/**
 * As `fill`, but it leaves alone what would look the same, so that a refresh costs no click and no focus.
 * @type {(parent: Element, ...children: Child[]) => void}
 */
export function refill(parent, ...children) {
  const draft = /** @type {Element} */ (parent.cloneNode());
  fill(draft, ...children);
  if (!draft.isEqualNode(parent)) replace(parent, [...draft.childNodes]);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string | Partial<HTMLElementTagNameMap[Tag]>} properties Or just its classes.
 * @param {Child[]} children
 */
export function el(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? properties && { className: properties } : properties);
  fill(element, ...children);
  return element;
}

/** @type {(tag: string, attributes: Record<string, string | number>, ...children: Child[]) => SVGElement} */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, `${value}`);
  fill(element, ...children);
  return element;
}

/** @type {(tone: Tone, text: string) => HTMLElement} */
export const pill = (tone, text) => el("span", `pill ${tone}`, text);

/** @type {(title: string, aside: Child, ...content: Child[]) => HTMLElement} */
export const card = (title, aside, ...content) =>
  el("section", { className: "card", ariaLabel: title }, el("header", "", el("h2", "", title), aside), ...content);

/** @type {(pairs: [string, Child][]) => HTMLElement} */
export const facts = (pairs) =>
  el("dl", "facts", ...pairs.map(([name, value]) => value && el("div", "", el("dt", "", name), el("dd", "", value))));

/** @param {unknown} error */
export function failure(error) {
  const detail = error instanceof Error ? error.message : `${error}`;
  return el("p", { className: "notice bad", role: "alert" }, `${detail.charAt(0).toUpperCase()}${detail.slice(1)}.`);
}

/** How long a call may take before the page says so. */
export const PATIENCE_MS = 5000;
const UNANSWERED = "this page is out of date: the node has not answered yet";

/**
 * Fills `box` with what a load makes, or with why it failed. A later load, or the `page` signal, cancels an earlier one.
 * A load returns whether it failed.
 * @param {HTMLElement} box
 * @param {AbortSignal} page
 */
export function loader(box, page) {
  let current = new AbortController();
  return async (/** @type {(signal: AbortSignal) => Promise<Child[]>} */ load) => {
    current.abort();
    current = new AbortController();
    const signal = AbortSignal.any([page, current.signal]);
    box.ariaBusy = "true";
    const notice = failure(UNANSWERED);
    const late = setTimeout(() => box.prepend(notice), PATIENCE_MS);
    let hasFailed = false;
    const children = await load(signal).catch((error) => {
      hasFailed = true;
      return [failure(error)];
    });
    clearTimeout(late);
    notice.remove();
    if (signal.aborted) return false;
    box.ariaBusy = null;
    fill(box, ...children);
    return hasFailed;
  };
}

/**
 * Nothing, if all fits on one page.
 * @param {{skip: number, size: number, total: number}} page
 * @param {(skip: number) => void} go
 */
export function pager({ skip, size, total }, go) {
  if (total <= size) return null;
  const last = Math.floor((total - 1) / size) * size;
  /** @type {(label: string, sign: string, to: number) => HTMLElement} */
  const button = (label, sign, to) =>
    el("button", { ariaLabel: label, title: label, disabled: to === skip, onclick: () => go(to) }, sign);
  return el(
    "div",
    "pager",
    el("span", "", `${number(skip + 1)}–${number(Math.min(skip + size, total))} of ${number(total)}`),
    button("First page", "«", 0),
    button("Previous page", "‹", Math.max(skip - size, 0)),
    button("Next page", "›", Math.min(skip + size, last)),
    button("Last page", "»", last),
  );
}

/**
 * A card with a table that builds one page of rows at a time. It keeps its page and filter when its items change.
 * @template Item
 * @param {{title: string, columns: string[], size: number, cells: (item: Item) => Child[], empty?: string,
 *   text?: (item: Item) => string, control?: Node}} shape With `text`, a long list can be filtered.
 * @param {Item[]} items
 */
export function table({ title, columns, size, cells, empty = "None.", text, control }, items = []) {
  let skip = 0;
  const [count, body] = [el("span", "count"), el("div", "")];
  const filter = el("input", { type: "search", placeholder: "Filter", ariaLabel: `Filter ${title}` });
  const draw = (/** @type {number} */ to) => {
    const wanted = filter.value.toLowerCase();
    const shown = text && wanted ? items.filter((item) => text(item).toLowerCase().includes(wanted)) : items;
    skip = to < shown.length ? to : 0;
    const row = (/** @type {Item} */ item) => el("tr", "", ...cells(item).map((cell) => el("td", "", cell)));
    const head = el("thead", "", el("tr", "", ...columns.map((name) => el("th", "", name))));
    const rows = el("div", "wide", el("table", "", head, el("tbody", "", ...shown.slice(skip, skip + size).map(row))));
    filter.hidden = !wanted && !(text && items.length > size);
    fill(count, number(items.length));
    const none = el("p", "empty", wanted ? "Nothing matches the filter." : empty);
    fill(body, shown.length ? rows : none, pager({ skip, size, total: shown.length }, draw));
  };
  filter.oninput = () => draw(0);
  draw(0);
  const show = (/** @type {Item[]} */ latest) => {
    items = latest;
    draw(skip);
  };
  return { show, element: card(title, el("div", "aside", count, filter, control), body) };
}

/**
 * A button that saves a file from the API. A plain link could not carry the token.
 * @param {string} label
 * @param {string} name
 * @param {AbortSignal} page
 * @param {(signal: AbortSignal) => Promise<Blob>} fetchFile
 */
export function download(label, name, page, fetchFile) {
  const outcome = el("div", "");
  const button = el("button", "", label);
  button.onclick = async () => {
    button.disabled = true;
    await loader(
      outcome,
      page,
    )(async (signal) => {
      const href = URL.createObjectURL(await fetchFile(signal));
      el("a", { href, download: name.replace(/[^\p{L}\p{N}._-]+/gu, "_") }).click();
      setTimeout(() => URL.revokeObjectURL(href), 60_000);
      return [];
    });
    button.disabled = false;
  };
  return el("div", "download", button, outcome);
}
