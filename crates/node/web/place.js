// Where the reader is. It is all in the URL's fragment, which is never sent to a server.

/** @import { Position } from "./shapes.js" */

export const FLEET = "#fleet";

/** @type {(prefix: string, filters?: {status?: string, field?: string}) => string} */
export const findLink = (prefix, filters = {}) =>
  `#${new URLSearchParams([["find", prefix], ...Object.entries(filters).filter(([, text]) => text)])}`;

/** @type {(part: string, at?: Position) => string} */
export const partLink = (part, at) => `#${new URLSearchParams({ part })}${at ? `&at=${at.height}:${at.id}` : ""}`;

export function place() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const text = (/** @type {string} */ name) => fields.get(name) ?? "";
  const find = { prefix: text("find"), status: text("status"), field: text("field") };
  return {
    fleet: fields.has("fleet"),
    find,
    part: fields.get("part"),
    at: fields.get("at"),
    known: fields.get("known"),
  };
}

/**
 * A link that was cut short is an error: the latest reading must not pass for the one that was meant.
 * @param {string} text
 * @returns {Position}
 */
export function position(text) {
  const [, height, id] = /^([1-9]\d{0,12}):([0-9a-f]{64})$/.exec(text) ?? [];
  if (!height || !id) throw new Error("this link does not name an entry: copy it whole");
  return { height: Number(height), id };
}
