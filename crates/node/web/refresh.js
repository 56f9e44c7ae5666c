// Keeping a page current, or saying that it is not.

import { el, failure, fill, PATIENCE_MS, UNANSWERED } from "./dom.js";

const RETRY_MS = 3000;
/** A call on a connection that has died may never end. */
const GIVE_UP_MS = 60_000;
/** It rests at least this many times as long as the node took, so that an open page costs the node little. */
const REST_FACTOR = 5;

/**
 * Runs `refresh` until the page is left. While it fails or hangs, what it last showed stays, under a notice that says so.
 * @type {(page: AbortSignal, everyMs: number, refresh: (signal: AbortSignal) => Promise<void>, firstMs?: number) => HTMLElement}
 */
export function polling(page, everyMs, refresh, firstMs = 0) {
  const trouble = el("div", { className: "trouble" });
  const once = async () => {
    if (page.aborted) return;
    const [started, late] = [performance.now(), setTimeout(() => fill(trouble, failure(UNANSWERED)), PATIENCE_MS)];
    const signal = AbortSignal.any([page, AbortSignal.timeout(GIVE_UP_MS)]);
    const error = await refresh(signal).catch((/** @type {Error} */ error) => error);
    clearTimeout(late);
    fill(trouble, error ? failure(`this page is out of date: ${error.message}`) : null);
    const earned = Math.min(performance.now() - started, PATIENCE_MS) * REST_FACTOR;
    setTimeout(once, error ? RETRY_MS : Math.max(everyMs, earned));
  };
  setTimeout(once, firstMs);
  return trouble;
}
