// Why a part has its status: the limit, the unit, the scrap or the void.

import { el, table } from "./dom.js";
import { describe } from "./entries.js";
import { clipped, counted, joined, label, shortId } from "./words.js";

/** @import { Finding, Reading } from "./shapes.js" */

/**
 * The limits and units that a finding's value fails.
 * @type {(finding: Finding, reading: Reading) => string}
 */
export function broken({ breaks = [] }, { revisions }) {
  const faults = breaks.flatMap(({ lower, upper, unit, plan }) => {
    const revision = revisions.find((it) => it.plan === plan)?.revision;
    const whose = plan ? (revision === undefined ? "an earlier revision's" : `revision ${revision}'s`) : "its own";
    return [
      lower && `below ${whose} lower limit ${lower}`,
      upper && `above ${whose} upper limit ${upper}`,
      unit !== undefined && `not in ${whose} unit ${unit}`,
    ];
  });
  return joined(", and ", ...faults);
}

/**
 * What counts against the part apart from its contests, holds and open findings, which have cards of their own.
 * @param {Reading} reading
 */
export function groundsCard(reading) {
  const { part, releases, scrapped_findings, unjudged, voided, voided_gauges, pieces, cycle = [] } = reading;
  const ofReleases = (/** @type {"unmeasured" | "unjudged"} */ list) => [
    ...new Set(releases.flatMap((it) => it[list])),
  ];
  const grounds = [
    ...(cycle.length > 0 ? [["Cycle", `These parts are installed inside themselves: ${cycle.join(", ")}`]] : []),
    ...scrapped_findings.map((it) => ["Scrapped for", joined(", ", describe(it, part), broken(it, reading))]),
    ...ofReleases("unmeasured").map((name) => ["Release", `It now lacks a value for ${name}`]),
    ...ofReleases("unjudged").map((name) => ["Release", `Its plan does not accept a value for ${name}`]),
    ...voided_gauges.map(({ gauge, recalled, text }) => [
      `${recalled ? "Recalled" : "Voided"} gauge`,
      `${gauge}: ${text}`,
    ]),
    ...(reading.mismatched ?? []).map(({ characteristic, field, stated, demanded }) => [
      "Not for this plan",
      `A value of ${characteristic} is for ${label(field)} ${clipped(stated, 200)}, and the plan demands ${demanded}`,
    ]),
    ...unjudged.map((name) => ["Not judged", `${name} has a value with no limits and no verdict`]),
    ...Object.entries(voided).map(([name, { count, samples, no_sample }]) => [
      "Voided",
      joined(", and none is left for sample ", `${counted(count, "value")} of ${name}`, samples.join(", ")) +
        (no_sample ? ", and the one with no sample is not replaced" : ""),
    ]),
    ...pieces.map(({ writer }) => [
      "Incomplete",
      `The rest of a lost shift or order by ${shortId(writer)} may be missing`,
    ]),
  ];
  const cells = (/** @type {string[]} */ [kind, text = ""]) => [
    el("b", "", kind),
    el("div", "prose", clipped(text, 500)),
  ];
  return grounds.length > 0 && table({ title: "Why", columns: ["Kind", "What"], size: 8, cells }, grounds).element;
}
