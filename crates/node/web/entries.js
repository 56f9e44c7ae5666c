// Entries and runs in words.

import { clipped, counted, joined, shortId, signed, stated } from "./words.js";

/** @import { Entry, Meaning, Run, Stamp, Step } from "./shapes.js" */

const STEPS_TOLD = 3;

/** What entries of each kind are called, in the order that a run's summary counts them. */
const NOUNS = new Map([
  ["measure", "measurement"],
  ["flag", "flag"],
  ["correct", "correction"],
  ["note", "note"],
  ["tag", "tag"],
  ["untag", "removed tag"],
  ["count", "count"],
  ["stamp", "stamp"],
]);

/** @type {(meaning: Meaning) => string} */
export function stampedFor({ means, operation, finding, verdict, revision }) {
  if (means === "dispose") return `${verdict} of ${shortId(finding ?? "")}`;
  return means === "revise"
    ? joined(" ", "the revision", revision)
    : joined(" of operation ", "the release", operation);
}

/** Only a receipt shows that a stamp is sound. */
const claimed = (/** @type {Stamp | undefined} */ stamp) =>
  stamp ? `Stamp in the name of ${stamp.warrants.at(-1)?.person} as ${stamp.role}, for ${stampedFor(stamp)}` : "Stamp";

/** @type {(step: Step, part: string) => string} */
export function describeStep(step, part) {
  const about = joined("; ", stated(step.fields), step.demands && `demands ${stated(step.demands)}`);
  return joined(" ", action(step, part), about && `(${about})`);
}

/** @type {(step: Step, part: string) => string} */
function action(step, part) {
  const other = step.part === part ? undefined : step.part;
  const suspect = step.having ? stated(step.having) : joined(" since ", `gauge ${step.gauge}`, step.since);
  switch (step.kind) {
    case "revise":
      return `Revision ${step.revision}`;
    case "hold":
      if (step.having) return `${step.ended ? "End of the hold" : "Hold"} for the recall of ${suspect}: ${step.text}`;
      return `Hold ${step.ref}: ${step.text}`;
    case "lift":
      return `Lift hold ${shortId(step.hold ?? "")}`;
    case "dispose":
      return joined(": ", `Dispose of ${shortId(step.finding ?? "")} as ${step.verdict}`, step.text);
    case "void":
      return `Void ${step.measurements ? counted(step.measurements.length, "measurement") : suspect}: ${step.text}`;
    case "release":
      return joined(", certificate ", "Release", step.certificate);
    case "stamp":
      return claimed(step.stamp);
    case "grant":
      return `Warrant ${step.warrants?.at(-1)?.person} as ${step.warrants?.at(-1)?.roles.join(", ")}`;
    case "install":
      return joined(" ", "Install", other, `in ${step.assembly}`);
    case "remove":
      return joined(" ", "Remove", other, `from ${step.assembly}`);
    case "recall":
      return `Recall ${suspect}: ${step.text}`;
    case "end-recall":
      return `End the recall of ${suspect}: ${step.text}`;
    case "resolve":
      if (step.taken) return `Resolve what was in doubt, as taken ${step.taken} the order: ${step.text}`;
      return `${step.ended ? `Set the end of a recall to ${step.ended}` : "Confirm the end of a recall"}: ${step.text}`;
    default:
      return joined(": ", step.kind, step.text);
  }
}

/** @type {(entry: Entry, part: string) => string} */
export function describe(entry, part) {
  const result = joined(", ", entry.value && joined(" ", signed(entry.value), entry.unit), entry.verdict);
  switch (entry.kind) {
    case "measure":
      return `${joined(", sample ", entry.characteristic, entry.sample)}: ${result}`;
    case "flag":
      return `${joined(" ", "Flag", entry.ref, `(${entry.code})`)}: ${entry.text}`;
    case "note":
      return `Note: ${entry.text}`;
    case "tag":
      return `Tag ${entry.tag}`;
    case "untag":
      return `Remove tag ${entry.tag}`;
    case "count":
      return `Count ${entry.counter} by ${entry.delta}`;
    case "stamp":
      return claimed(entry.stamp);
    case "correct": {
      const target = shortId(entry.target ?? "");
      return joined(": ", result ? `Correct ${target} to ${result}` : `Withdraw ${target}`, entry.text);
    }
    case "submission": {
      const steps = entry.steps ?? [];
      const told = steps.slice(0, STEPS_TOLD).map((step) => describeStep(step, part));
      const rest = steps.slice(STEPS_TOLD);
      const kinds = [...new Set(rest.map(({ kind }) => kind))].join(", ");
      return joined("; ", ...told, rest.length > 0 && `${counted(rest.length, "more step")}: ${kinds}`);
    }
    case "receipt":
      return `Receipt for order ${entry.key}`;
    case "join":
      return "Join of concurrent work";
    default:
      return entry.kind;
  }
}

export const isOrdered = (/** @type {Run} */ run) => !NOUNS.has(run.last.kind);

export const isFolded = (/** @type {Run} */ run) => !isOrdered(run) && run.entries > 1;

export const writerOf = (/** @type {Run} */ run) => run.name ?? shortId(run.last.writer);

/** @type {(run: Run, part: string) => string} */
export function summary(run, part) {
  if (!isFolded(run)) return clipped(describe(run.first, part), 300);
  return joined(", ", ...[...NOUNS].map(([kind, noun]) => (run.kinds[kind] ? counted(run.kinds[kind], noun) : null)));
}
