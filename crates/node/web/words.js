// Numbers, times and text as the pages print them.

const NUMBERS = new Intl.NumberFormat("en");

export const number = (/** @type {number} */ count) => NUMBERS.format(count);

/** @type {(count: number, one: string, many?: string) => string} */
export const counted = (count, one, many = `${one}s`) => `${number(count)} ${count === 1 ? one : many}`;

export const shortId = (/** @type {string} */ id) => (/^[0-9a-f]{64}$/.test(id) ? id.slice(0, 12) : id);

/** @type {(text: string, length: number) => string} */
export const clipped = (text, length) => (text.length > length ? `${text.slice(0, length)}…` : text);

/** Keeps the sign before a number that follows right-to-left text. */
export const signed = (/** @type {string} */ value) => (value.startsWith("-") ? `\u200e${value}` : value);

/** @type {(separator: string, ...pieces: (string | null | undefined | false)[]) => string} */
export const joined = (separator, ...pieces) => pieces.filter(Boolean).join(separator);

/** A field's name as a label: `work_order` is "work order". */
export const label = (/** @type {string} */ name) => name.replaceAll("_", " ");

/** As in "lot L-77, heat H-9". */
export const stated = (/** @type {Record<string, string>} */ fields = {}) =>
  joined(", ", ...Object.entries(fields).map(([name, text]) => `${label(name)} ${clipped(text, 80)}`));

/** A claimed time, in UTC like every time on the pages. */
export const time = (/** @type {string | number} */ at) =>
  `${new Date(at).toISOString().slice(0, -8).replace("T", " ")} UTC`;

export const size = (/** @type {number} */ bytes) =>
  bytes < 1e10 ? `${number(Math.floor(bytes / 1e6))} MB` : `${number(Math.floor(bytes / 1e9))} GB`;

/** @param {number} ms */
export function duration(ms) {
  if (ms < 1000) return `${Math.max(ms, 0)} ms`;
  if (ms < 120_000) return `${Math.floor(ms / 1000)} s`;
  if (ms < 7_200_000) return `${Math.floor(ms / 60_000)} min`;
  return ms < 172_800_000 ? `${Math.floor(ms / 3_600_000)} h` : counted(Math.floor(ms / 86_400_000), "day");
}

/**
 * Spells out the characters that could reorder or hide the text around them.
 * @param {string} text
 */
export function visible(text) {
  const spelt = (/** @type {string} */ it) => `\\u{${it.charCodeAt(0).toString(16)}}`;
  return text.replace(/(?![\t\n\r])[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu, spelt);
}
