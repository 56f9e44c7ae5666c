// Measurements against their limits. Results compare exact decimals; floats only place marks in a picture.

import { el, pill, svg, table } from "./dom.js";
import { counted, joined, number, stated } from "./words.js";

/** @import { Finding, Line, Measured, Reading } from "./shapes.js" */
/** @import { Tone } from "./dom.js" */
/** @typedef {{name: string, line?: Line, revision?: string, measured?: Measured, findings: Finding[], doubt?: string}} Row */
/** @typedef {{lower?: string | null, upper?: string | null, unit?: string | null, nominal?: string}} Limits */

/** @type {Tone[]} */
const WORST_FIRST = ["bad", "warn", "plain", "good"];
const DECIMAL_PLACES_MAX = 64;

/** @param {string} decimal */
function exact(decimal) {
  const [whole, fraction = ""] = decimal.split(".");
  return BigInt(whole + fraction.padEnd(DECIMAL_PLACES_MAX, "0"));
}

/** @type {(value: string | null, line?: Limits) => "Below" | "Above" | null} */
function outside(value, line) {
  if (value && line?.lower && exact(value) < exact(line.lower)) return "Below";
  return value && line?.upper && exact(value) > exact(line.upper) ? "Above" : null;
}

/**
 * Whether the last value has its line's unit. Only the laws know which spellings mean the same, and a closed finding no longer says.
 * @param {Row} row
 */
function unit({ line, measured, findings }) {
  const [planned, given] = [line?.unit, measured?.unit];
  if (!planned || !given || planned === given || measured?.result !== "fail") return "same";
  const breaks = findings.filter((it) => [it.id, it.target].includes(measured.id)).map((it) => it.breaks ?? []);
  if (!breaks.length) return "unknown";
  return breaks.flat().some((it) => it.unit === planned) ? "other" : "same";
}

/** @type {(row: Row) => [Tone, string]} */
function result(row) {
  const { line, measured, findings, doubt } = row;
  const [side, ownSide] = [line, measured].map((limits) => measured && outside(measured.value, limits));
  if (unit(row) === "other") return ["bad", "Wrong unit"];
  if (side && unit(row) === "same") return ["bad", `${side} limit`];
  if (ownSide) return ["bad", `${ownSide} own limit`];
  if (measured?.result === "fail") return ["bad", "Failed"];
  if (findings.length) return ["bad", counted(findings.length, "open finding")];
  if (measured?.result === "mismatched") return ["warn", "Not for this plan"];
  if (doubt) return ["warn", doubt];
  if (!measured) return line?.required ? ["warn", "Not measured"] : ["plain", "Optional"];
  if (measured.incomplete && (measured.value || !limits(line))) return ["warn", "Incomplete"];
  if (measured.failing) return ["warn", "Failed earlier"];
  if (limits(line) || limits(measured)) return measured.value ? ["good", "Within limits"] : ["warn", "No value"];
  return measured.result === "pass" ? ["good", "Passed"] : ["plain", "For reference"];
}

/** @param {Limits} [line] */
function limits(line) {
  if (line?.lower && line.upper) return joined(" ", `${line.lower} to ${line.upper}`, line.unit);
  if (line?.lower) return joined(" ", `≥ ${line.lower}`, line.unit);
  return line?.upper ? joined(" ", `≤ ${line.upper}`, line.unit) : null;
}

/**
 * The tolerance as a band, the range of all values as a bar, and the latest as a dot.
 * @param {Row} row
 */
function picture(row) {
  const { measured } = row;
  /** @type {Limits | undefined} */
  const line = limits(row.line) ? row.line : measured;
  if (!line || !(line.lower || line.upper) || !measured?.min || !measured.max || unit(row) !== "same") return null;
  const [width, from, to] = [132, 26, 106];
  const limit = Number(line.lower ?? line.upper);
  // With one limit, the scale comes from how far the values are from it.
  const reach = 1.5 * Math.max(Math.abs(limit - Number(measured.min)), Math.abs(Number(measured.max) - limit)) || 1;
  const [lower, upper] = [Number(line.lower ?? limit - reach), Number(line.upper ?? limit + reach)];
  const x = (/** @type {string} */ value) => {
    const share = upper > lower ? (Number(value) - lower) / (upper - lower) : 0.5 + Math.sign(Number(value) - lower);
    return Math.min(Math.max(from + share * (to - from), 5), width - 5);
  };
  const [left, right] = [line.lower ? from : 0, line.upper ? to : width];
  const range = `Values from ${measured.min} to ${measured.max}`;
  return svg(
    "svg",
    { class: "tolerance", width, height: 18, role: "img" },
    svg("title", {}, range),
    svg("path", { class: "axis", d: `M0 9H${width}` }),
    svg("rect", { class: "band", x: left, y: 3, width: right - left, height: 12 }),
    svg("path", { class: "limit", d: joined("", line.lower && `M${from} 1v16`, line.upper && `M${to} 1v16`) }),
    line.nominal && svg("path", { class: "nominal", d: `M${x(line.nominal)} 3v12` }),
    svg("path", { class: "range", d: `M${x(measured.min)} 9H${x(measured.max)}` }),
    measured.value &&
      svg("circle", {
        class: outside(measured.value, line) || measured.result === "fail" ? "out" : "in",
        cx: x(measured.value),
        cy: 9,
        r: 4.5,
      }),
  );
}

/** @param {Reading} reading */
function rows({ revisions, releases, measurements, open_findings, unjudged, voided, mismatched = [] }) {
  /** @type {(names: string[], doubt: string) => [string, string][]} */
  const doubted = (names, doubt) => names.map((name) => [name, doubt]);
  const lacking = Object.entries(voided).filter(
    ([name, it]) => it.samples.length || it.no_sample || !Object.hasOwn(measurements, name),
  );
  const doubts = new Map([
    ...doubted([...unjudged, ...releases.flatMap((release) => release.unjudged)], "Not judged"),
    ...doubted(
      lacking.map(([name]) => name),
      "Voided",
    ),
    ...doubted(
      mismatched.map((it) => it.characteristic),
      "Not for this plan",
    ),
  ]);
  const measured = new Map(Object.entries(measurements));
  const findings = Map.groupBy(open_findings, (finding) => finding.characteristic);
  /** @type {(name: string) => Row} */
  const row = (name) => ({
    name,
    measured: measured.get(name),
    findings: findings.get(name) ?? [],
    doubt: doubts.get(name),
  });
  // Contested revisions each have their say.
  const plans = [...new Map(revisions.map((revision) => [revision.plan, revision])).values()];
  const planned = plans.flatMap(({ revision, characteristics }) =>
    characteristics.map((line) => ({ ...row(line.characteristic), line, ...(plans.length > 1 && { revision }) })),
  );
  const named = new Set(planned.map(({ name }) => name));
  const all = [
    ...planned,
    ...[...new Set([...measured.keys(), ...doubts.keys()])].filter((name) => !named.has(name)).map(row),
  ];
  const judged = all.map((row) => ({ row, result: result(row) }));
  return judged.sort((a, b) => WORST_FIRST.indexOf(a.result[0]) - WORST_FIRST.indexOf(b.result[0]));
}

/**
 * @param {Reading} reading
 * @param {(id: string) => HTMLElement | undefined} fileOf
 */
export function measurementsCard(reading, fileOf) {
  /** @param {ReturnType<typeof rows>[number]} judged */
  const cells = ({ row, result }) => {
    const { name, line, revision, measured } = row;
    const about = joined(
      " · ",
      revision && `revision ${revision}`,
      line?.requirement ?? measured?.fields?.description,
      stated(line?.demands),
    );
    const own = limits(measured) !== limits(line) && limits(measured);
    const file = measured && fileOf(measured.id);
    return [
      el("div", "", el("bdi", "name", name), about && el("small", "clamped", about), file && el("small", "file", file)),
      el("div", "figure", pill(...result)),
      measured && el("b", "figure", measured.value ? joined(" ", measured.value, measured.unit) : measured.verdict),
      el("div", "figure quiet", limits(line), own && el("small", "", `own: ${own}`)),
      picture(row),
      measured && el("span", "figure quiet", number(measured.count)),
    ];
  };
  const columns = ["Characteristic", "Result", "Latest", "Limits", "Range", "Count"];
  const empty = "It has no plan and no measurement.";
  return table({ title: "Measurements", columns, size: 25, cells, empty, text: ({ row }) => row.name }, rows(reading))
    .element;
}
