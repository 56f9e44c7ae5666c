// Calls to the node. The token lives in this tab's session storage, and leaves it only in a header.

/** @import { Component, Counts, Deep, Entry, Graph, Need, Original, Parts, Position, Reading, Recall, Search, Status, Writers } from "./shapes.js" */

const TOKEN = "twinlaw-token";
const USES_MAX = 100_000;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const keepToken = (/** @type {string} */ token) => sessionStorage.setItem(TOKEN, token);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

/** Fires `refused` when the node does not take the token. */
export const access = new EventTarget();

/**
 * Reads that name a basis are posted, since one with thousands of heads does not fit in a URL.
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {object} [body]
 */
async function call(path, signal, body) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}`, "Twinlaw-Findings": "all" };
  const posted = body && { method: "POST", body: JSON.stringify(body) };
  const response = await fetch(`v1/${path}`, { headers, signal, cache: "no-store", ...posted }).catch(() => {
    throw new Error("the node does not answer");
  });
  if (response.ok) return response;
  if (response.status === 401) access.dispatchEvent(new Event("refused"));
  const isProblem = response.headers.get("Content-Type") === "application/problem+json";
  const { detail, code } = isProblem
    ? await response.json()
    : { detail: `the answer was HTTP ${response.status}`, code: null };
  throw new Error(detail, { cause: code });
}

/** @type {(...request: Parameters<typeof call>) => Promise<any>} */
const json = async (...request) => (await call(...request)).json();

/** @type {(signal: AbortSignal) => Promise<Status>} */
export const status = (signal) => json("status", signal);

/** @type {(signal: AbortSignal) => Promise<{recalls: Recall[]}>} */
export const recalls = (signal) => json("recalls", signal);

/** @type {(signal: AbortSignal) => Promise<Writers>} */
export const writers = (signal) => json("writers", signal);

/** @type {(signal: AbortSignal) => Promise<{parts?: string[], unsynced?: string[]}>} */
export const workList = (signal) => json("worklist", signal);

const query = (/** @type {Record<string, string>} */ fields) =>
  new URLSearchParams(Object.entries(fields).filter(([, text]) => text));

/** What `twinlaw parts` has options of its own for. The pages take these names where a field's name goes. */
const FILTERS = ["gauge", "tag", "writer"];

/** @type {(field: string) => {filter: string, text: string} | undefined} */
export function filterIn(field) {
  const [name = "", ...text] = field.split("=");
  const filter = FILTERS.find((it) => it === name.toLowerCase());
  return filter ? { filter, text: text.join("=") } : undefined;
}

/** @param {Search} search */
function filters(search) {
  const asked = filterIn(search.field);
  return asked ? { ...search, field: "", [asked.filter]: asked.text } : search;
}

/** @type {(signal: AbortSignal, search: Search, from: string, limit: number) => Promise<Parts>} */
export const parts = (signal, search, from, limit) =>
  json(`parts?${query({ ...filters(search), from, limit: `${limit}` })}`, signal);

/** @type {(signal: AbortSignal, search: Search) => Promise<Counts>} Of every status. */
export const counts = (signal, search) => json(`counts?${query({ ...filters(search), status: "" })}`, signal);

/** @type {(deep: Deep, assembly: string) => Component[]} */
const insideOf = ({ parts }, assembly) =>
  Object.entries(parts)
    .filter(([part]) => part !== assembly)
    .map(([part, held]) => ({ part, status: held?.status ?? null, open_finding: held?.open_finding }));

/**
 * A part's reading, with the status of each component at any depth. That is null where it is not known here.
 * @type {(signal: AbortSignal, part: string, basis?: string) => Promise<Reading>}
 */
export async function reading(signal, part, basis) {
  let recalled = false;
  const read = async (/** @type {boolean} */ deep) => {
    const response = await call("reading", signal, { part, basis, deep });
    recalled = response.headers.has("Twinlaw-Recalled");
    return response.json();
  };
  /** @type {Reading} */
  const own = await read(false);
  if (own.components.length === 0) return { ...own, recalled, inside: [] };
  /** @type {Deep | null} A tablet may hold too little of a component to read it at this basis. */
  const deep = await read(true).catch((error) => {
    if (basis === undefined) throw error;
    return null;
  });
  if (!deep) return { ...own, inside: own.components.map((part) => ({ part, status: null })) };
  const inside = insideOf(deep, part);
  const direct = deep.reading.components;
  return {
    ...deep.reading,
    recalled,
    cycle: deep.cycle,
    inside: basis ? inside : await marked(signal, inside, direct),
  };
}

/** @type {(signal: AbortSignal, part: string, known_at: string) => Promise<Reading>} */
export async function knownAt(signal, part, known_at) {
  const response = await call("reading", signal, { part, known_at, deep: true });
  const [later, undated] = ["Learnt-Later", "Undated"].map((name) => Number(response.headers.get(`Twinlaw-${name}`)));
  /** @type {Deep} */
  const deep = await response.json();
  return { ...deep.reading, cycle: deep.cycle, inside: insideOf(deep, part), known_at, later, undated };
}

/**
 * What a tablet holds of a part that it withholds. It may lack half of an order, so its status must not be shown.
 * @type {(signal: AbortSignal, part: string) => Promise<Reading>}
 */
export const held = (signal, part) => json("reading", signal, { part, as_held: true });

/**
 * Gives each sub-assembly that the page lists its own worst component, as the list of parts does. A tablet also says
 * which of the listed components are stale.
 * @type {(signal: AbortSignal, inside: Component[], direct: string[]) => Promise<Component[]>}
 */
async function marked(signal, inside, direct) {
  const isDirect = new Set(direct);
  const listed = inside.filter(({ part, status }) => status && (status !== "released" || isDirect.has(part)));
  if (inside.every(({ status }) => status === "released")) return inside;
  /** @type {Map<string, Component>} */
  const used = new Map();
  for (let skip = 0; skip < listed.length; skip += USES_MAX) {
    /** @type {{parts: Component[]}} */
    const uses = await json("uses", signal, { parts: listed.slice(skip, skip + USES_MAX).map(({ part }) => part) });
    for (const use of uses.parts) used.set(use.part, use);
  }
  return inside.map((it) => {
    const { unreleased_component, stale } = used.get(it.part) ?? {};
    return { ...it, unreleased_component, stale };
  });
}

/** @type {(signal: AbortSignal, of: Reading, isPast: boolean) => Promise<Need[]>} */
export async function needs(signal, { part, basis, revisions, stamps }, isPast) {
  if (!stamps && !revisions.some((it) => it.needs)) return [];
  return (await json("needs", signal, { part, basis: isPast ? basis : undefined })).needs;
}

/** @type {(signal: AbortSignal, of: Reading) => Promise<Original[]>} */
export async function originals(signal, { part, basis, fields }) {
  return fields?.file_sha256 ? (await json("originals", signal, { part, basis })).originals : [];
}

/** @type {(signal: AbortSignal, of: Reading, skip: number, limit: number) => Promise<Graph>} */
export const graph = (signal, { part, basis }, skip, limit) => json("graph", signal, { part, basis, skip, limit });

/**
 * Entries of the run that `last` is in, from height `from` on. Nothing else under `last` is that high.
 * @type {(signal: AbortSignal, part: string, last: Position, from: number, limit: number) => Promise<Entry[]>}
 */
export async function entries(signal, part, last, from, limit) {
  const response = await call("trail", signal, { part, basis: basisOf(last), after: `${from - 1}`, limit });
  const lines = (await response.text()).split("\n").slice(0, -1);
  return lines.map((line) => JSON.parse(line));
}

/** @type {(signal: AbortSignal, of: Reading, photos: boolean) => Promise<Blob>} */
export const exportOf = async (signal, { part, basis, known_at }, photos) =>
  (await call("export", signal, known_at ? { part, known_at, photos } : { part, basis, photos })).blob();

/** @type {(signal: AbortSignal, id: string) => Promise<Blob>} */
export const photo = async (signal, id) => (await call(`photo?id=${id}`, signal)).blob();

/**
 * The basis with one head: the CBOR of `[[height, id]]`, in URL-safe base64.
 * @param {Position} position
 */
export function basisOf({ height, id }) {
  const size = [1, 2, 4].find((bytes) => height < 256 ** bytes) ?? 8;
  const digits = height.toString(16).padStart(2 * size, "0");
  const number = height < 24 ? digits : (0x18 + Math.log2(size)).toString(16) + digits;
  const bytes = `8182${number}5820${id}`.replace(/../g, (pair) => String.fromCharCode(Number.parseInt(pair, 16)));
  return btoa(bytes).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}
