// Keeping a page current, or saying in view that it is not.

import { el, failure, PATIENCE_MS, refill } from "./dom.js";
import { duration } from "./words.js";

/** @import { Child } from "./dom.js" */

export const CHECK_EVERY_MS = 3000;
const RETRY_MS = 3000;
/** A call on a connection that has died may never end. */
const GIVE_UP_MS = 60_000;
/** It rests at least this many times as long as the node takes, so that an open page costs the node little. */
const REST_FACTOR = 5;
const LOOK_EVERY_MS = 500;

/**
 * Runs `refresh` until the page is left. An answer is as old as its question, however late it comes. While the last one
 * is too old, or a later try has failed, the element that this returns says so.
 * @type {(page: AbortSignal, everyMs: number, refresh: (signal: AbortSignal) => Promise<void>) => HTMLElement}
 */
export function polling(page, everyMs, refresh) {
  const trouble = el("div", "outdated");
  // The wall clock goes on while the device sleeps.
  let [askedAt, tookMs] = [Date.now(), 0];
  /** @type {string | undefined} */
  let failed;
  const look = () => {
    const ageMs = Math.abs(Date.now() - askedAt);
    const why = failed ?? (ageMs > everyMs + PATIENCE_MS && `it was last checked ${duration(ageMs)} ago`);
    refill(trouble, why && failure(`this page is out of date: ${why}`));
  };
  const once = async () => {
    if (page.aborted) return;
    const started = Date.now();
    try {
      await refresh(AbortSignal.any([page, AbortSignal.timeout(GIVE_UP_MS)]));
      [askedAt, failed] = [started, undefined];
    } catch (error) {
      failed = /** @type {Error} */ (error).message;
    }
    look();
    // One slow answer was a pause. Two are what the call costs.
    const earned = Math.min(tookMs, Date.now() - started, PATIENCE_MS) * REST_FACTOR;
    tookMs = Date.now() - started;
    setTimeout(once, failed ? RETRY_MS : Math.max(everyMs, earned));
  };
  const looking = setInterval(look, LOOK_EVERY_MS);
  page.addEventListener("abort", () => clearInterval(looking));
  document.addEventListener("visibilitychange", look, { signal: page });
  setTimeout(once);
  return trouble;
}

/**
 * What stays at the top of the window, however far the page is scrolled.
 * @param {Child[]} notices
 */
export function banner(...notices) {
  return el("div", "banner", ...notices);
}
