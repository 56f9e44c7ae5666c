// What the node itself may lack. A page can be no more current than its node.

import * as api from "./api.js";
import { el } from "./dom.js";
import { clipped } from "./words.js";

/** @import { Status } from "./shapes.js" */

/** @typedef {{brief: string, notice: string}} Staleness Why a part may be worse than the node's history of it shows. */

const UNFOLLOWED = {
  brief: "not followed here",
  notice: "This tablet does not follow the part, so no sync brings what others have written",
};
const UNSYNCED = {
  brief: "not synced with a plant",
  notice: "The part has joined this tablet's list since its last sync with a plant, so its history may be old",
};
export const RECALLED = {
  brief: "now recalled or in question",
  notice:
    "A recall covers this part or a component, or one of them rests on a file's value that may be a struck one again. " +
    "The void or hold for that is not yet in the history, so the part is worse than shown",
};
export const RECALLING = {
  brief: "a recall is under way",
  notice: "A recall has not reached all of its parts yet, so some may be worse than listed",
};

/** @param {string | false} words */
export const warning = (words) => words && el("p", "notice warn", `${words}.`);

/**
 * Why what others have written may not be reaching the node.
 * @param {Status} status
 */
export function isolation({ role, peers, out_of_touch_with }) {
  if (role === "tablet") {
    const plants = peers.filter((peer) => peer.connected && peer.role === "plant");
    if (plants.length === 0)
      return "This tablet is not linked to a plant, so it shows only what it had at its last sync";
    const problem = plants.find((plant) => plant.problem)?.problem;
    const why = problem ? ` (${clipped(problem, 200)})` : "";
    return (
      !plants.some((plant) => plant.level) && `This tablet is not level with its plant, so it may lack a hold${why}`
    );
  }
  const unheard = clipped(out_of_touch_with.join(", "), 200);
  return unheard !== "" && `This plant is out of touch with ${unheard}, so it may lack a hold, and releases wait`;
}

/** @param {AbortSignal} signal */
export async function reach(signal) {
  const status = await api.status(signal);
  const list = status.role === "tablet" ? await api.workList(signal) : {};
  const followed = list.parts && new Set(list.parts);
  const unsynced = new Set(list.unsynced);
  /**
   * Only a void or a hold that a part is owed makes it stale while it is followed and synced.
   * @type {(part: string, isMarkedStale?: boolean) => Staleness | undefined}
   */
  const staleness = (part, isMarkedStale) =>
    followed?.has(part) === false ? UNFOLLOWED : unsynced.has(part) ? UNSYNCED : isMarkedStale ? RECALLED : undefined;
  return { isolation: isolation(status), staleness, isPlant: status.role === "plant" };
}
