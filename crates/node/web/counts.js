// The buttons that pick a status, each with how many parts have it.

import * as api from "./api.js";
import { el, fill } from "./dom.js";
import { STATUSES } from "./facts.js";
import { number } from "./words.js";

/** @import { Counts, Search } from "./shapes.js" */

/** Counting can cost more than listing, so a recount waits this many times as long as the last count took. */
const REST_FACTOR = 20;
const REST_MS_MAX = 60_000;

/** @type {(counts: Counts["counts"], status: string) => string} A total that stopped early ends in a plus. */
function total(counts, status) {
  const own = counts.filter((it) => !status || it.status === status);
  return number(own.reduce((sum, it) => sum + it.parts, 0)) + (own.every((it) => it.exact) ? "" : "+");
}

/**
 * @param {AbortSignal} page
 * @param {(status: string) => void} pick
 */
export function statusButtons(page, pick) {
  const buttons = ["", ...STATUSES.keys()].map((status) => {
    // Not every released part is good: one may have a bad component, or not be followed.
    const className = STATUSES.get(status)?.[0].replace("good", "plain") ?? "plain";
    const count = el("b", "figure");
    return {
      status,
      count,
      button: el("button", { className, onclick: () => pick(status) }, `${status || "all"} `, count),
    };
  });
  const draw = (/** @type {Counts | null} */ answer) => {
    for (const { status, count } of buttons) fill(count, answer && total(answer.counts, status));
  };
  let [current, dueAt, counted] = [new AbortController(), 0, ""];
  /** The list never waits for this, and it is the list that reports an error. */
  const show = async (/** @type {Search} */ search) => {
    for (const { status, button } of buttons) button.ariaPressed = `${status === search.status}`;
    const [wanted, started] = [JSON.stringify([search.prefix, search.field]), performance.now()];
    if (wanted === counted && started < dueAt) return;
    if (wanted !== counted) draw(null);
    current.abort();
    [current, dueAt, counted] = [new AbortController(), started + REST_MS_MAX, wanted];
    const signal = AbortSignal.any([page, current.signal]);
    const answer = await api.counts(signal, search).catch(() => null);
    if (signal.aborted) return;
    dueAt = Math.min(dueAt, started + (performance.now() - started) * REST_FACTOR);
    draw(answer);
  };
  const properties = { className: "statuses", role: "group", ariaLabel: "Status" };
  return { show, element: el("div", properties, ...buttons.map((it) => it.button)) };
}
