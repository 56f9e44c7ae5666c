// The files that a part's values were loaded from.

import * as api from "./api.js";
import { download, el, table } from "./dom.js";
import { clipped, joined, number, shortId, time } from "./words.js";

/** @import { Original } from "./shapes.js" */

/** @type {(load: Original, page: AbortSignal) => HTMLElement} A kept file's name saves it. */
function named({ name, photo, sha256 }, page) {
  const shown = clipped(name, 80) || shortId(sha256);
  return photo ? download(shown, name, page, (it) => api.photo(it, photo)) : el("bdi", { title: sha256 }, shown);
}

/**
 * Gives the file of a patch, by its id.
 * @type {(loads: Original[], page: AbortSignal) => (id: string) => HTMLElement | undefined}
 */
export function fileOf(loads, page) {
  const byId = new Map(loads.flatMap((load) => load.ids.map((id) => /** @type {[string, Original]} */ ([id, load]))));
  return (id) => {
    const load = byId.get(id);
    return load && named(load, page);
  };
}

/** @type {(loads: Original[], page: AbortSignal) => HTMLElement | false} */
export function originalsCard(loads, page) {
  const cells = (/** @type {Original} */ it) => [
    el(
      "div",
      "prose",
      named(it, page),
      el("small", "", joined(" · ", !it.photo && "not kept", clipped(it.options, 200))),
    ),
    time(it.at),
    el("span", "figure quiet", number(it.patches)),
    el("code", { title: it.sha256 }, shortId(it.sha256)),
  ];
  const shape = { title: "Original files", columns: ["File", "Loaded", "Patches", "SHA-256"], size: 8, cells };
  return loads.length > 0 && table({ ...shape, text: (it) => `${it.name} ${it.sha256}` }, loads.toReversed()).element;
}
