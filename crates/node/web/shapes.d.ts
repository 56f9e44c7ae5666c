// What the pages use of the API's answers. openapi.json has every field.

export type Position = { height: number; id: string };

export type Fields = Record<string, string>;

export type Line = {
  fields?: Fields;
  demands?: Fields;
  characteristic: string;
  required: boolean;
  lower?: string;
  upper?: string;
  nominal?: string;
  unit?: string;
  requirement?: string;
};

export type Measured = {
  id: string;
  count: number;
  unit: string | null;
  value: string | null;
  verdict: string | null;
  min: string | null;
  max: string | null;
  lower: string | null;
  upper: string | null;
  result: "pass" | "fail" | "unjudged" | "reference" | "mismatched";
  fields?: Fields;
  failing: number;
  incomplete?: true;
};

export type Finding = Entry & {
  dispositions: { id: string; verdict: string }[];
  breaks?: Texts<"lower" | "upper" | "unit" | "plan">[];
};

export type Component = {
  part: string;
  status: string | null;
  open_finding?: boolean;
  open_finding_in?: string;
  unreleased_component?: Component;
  stale?: boolean;
};

export type Recall = {
  gauge: string | null;
  since: string | null;
  having: Fields | null;
  text: string;
  ended: string | null;
  applied: boolean;
};

export type Deep = {
  reading: Reading;
  cycle: string[];
  parts: Record<string, { status: string; open_finding?: boolean } | null>;
};

export type Meaning = { means: string } & {
  [name in "operation" | "finding" | "verdict" | "revision"]?: string | null;
};

export type Warrant = { person: string; key: string; roles: string[]; from: string; until: string };

export type Stamp = Meaning & { role: string; at: string; warrants: Warrant[]; withdrawn?: true };

export type Need = Meaning & { need: string; state: string; stamps: (Omit<Warrant, "roles"> & { at: string })[] };

export type Original = {
  sha256: string;
  name: string;
  options: string;
  at: string;
  photo: string | null;
  patches: number;
  ids: string[];
};

export type Reading = {
  /** These three are there if it is as plants knew it at a time. */
  known_at?: string;
  later?: number;
  undated?: number;
  part: string;
  basis: string;
  entries: number;
  history_hash: string;
  status: string;
  revisions: { revision: string; plan: string; characteristics: Line[]; demands?: Fields; needs?: object }[];
  stamps?: Stamp[];
  releases: { certificate: string | null; ended: boolean; unmeasured: string[]; unjudged: string[] }[];
  measurements: Record<string, Measured>;
  open_findings: Finding[];
  holds: { id: string; ref: string; text: string; fields?: Fields }[];
  fields?: Record<string, string[]>;
  fields_left_out?: Record<string, number>;
  mismatched?: { characteristic: string; field: string; stated: string; demanded: string }[];
  contests: { kind: string; finding: string | null; sides: string[]; entries?: string[] }[];
  tags: string[];
  counters: Record<string, string>;
  installed_in: string[];
  components: string[];
  scrapped_findings: Finding[];
  unjudged: string[];
  voided: Record<string, { count: number; samples: string[]; no_sample?: true }>;
  voided_gauges: { gauge: string; recalled: boolean; text: string }[];
  pieces: { writer: string }[];
  /** The pages add this, from a deep reading. */
  inside: Component[];
  recalled?: boolean;
  cycle?: string[];
};

type Texts<Name extends string> = { [name in Name]?: string };

export type Step = {
  kind: string;
  part: string;
  measurements?: string[];
  fields?: Fields;
  demands?: Fields;
  having?: Fields;
  stamp?: Stamp;
  warrants?: Warrant[];
} & Texts<
  | "revision"
  | "ref"
  | "text"
  | "hold"
  | "finding"
  | "verdict"
  | "gauge"
  | "certificate"
  | "assembly"
  | "taken"
  | "ended"
  | "since"
>;

/** A line of a trail. */
export type Entry = Position & {
  kind: string;
  writer: string;
  delta?: number;
  fields?: Fields;
  steps?: Step[];
  stamp?: Stamp;
  blocked_by?: string[];
  attachment?: { name: string; photo: string; length: number };
} & Texts<"at" | "by" | "source" | "characteristic" | "value" | "unit" | "verdict" | "sample" | "gauge" | "lower"> &
  Texts<"upper" | "code" | "text" | "ref" | "severity" | "tag" | "counter" | "target" | "key" | "token" | "reason">;

export type Run = {
  row: number;
  name: string | null;
  entries: number;
  kinds: Record<string, number>;
  open_findings: number;
  first: Entry;
  last: Entry;
  parents: number[];
  children: number;
};

export type Graph = { rows: number; runs: Run[] };

/** `field` is `NAME=TEXT`. Whatever is empty matches every part. */
export type Search = { prefix: string; status: string; field: string };

export type Counts = { counts: { status: string; parts: number; exact: boolean }[] };

export type Parts = {
  parts: { part: string; status: string; grounds?: string[]; unreleased_component?: Component; stale?: boolean }[];
  withheld?: string[];
  next: string | null;
};

export type Peer = {
  name: string | null;
  role: string | null;
  address: string | null;
  connected: boolean;
  level: boolean;
  behind_s: number | null;
  behind_since_ms: number | null;
  behind_entries: number | null;
  round_trip_ms: number | null;
  silent_ms: number | null;
  problem: string | null;
};

export type Refusal = { peer: string | null; by_peer: boolean; reason: string; count: number; last_at_ms: number };

export type Deferred = {
  writer: string;
  entries: number;
  missing: string;
  awaits: string[];
  durable: boolean;
  waited_ms: number;
};

export type Fork = { name: string; tips: { number: number; id: string }[] };

export type Status = {
  name: string;
  role: string;
  ready: boolean;
  waiting_for: string | null;
  start_alone: boolean;
  releases_stopped: boolean;
  problem: string | null;
  damage: string[];
  recovery: { cut_at: number | null; repaired_bits: number; journal: string[] };
  out_of_touch_with: string[];
  joining_awaits: string[];
  counting_problem: string | null;
  site: string | null;
  entries: number;
  history_hash: string;
  unsent: number;
  queued: number;
  spreading: number;
  version: string;
  disk_free_bytes: number | null;
  disk_problem: string | null;
  budget: { budget_bytes: number; used_bytes: number; over: string | null } | null;
  archive: { stalled: string | null } | null;
  catch_up: { count: number; median_ms: number; p99_ms: number; max_ms: number };
  orders_waiting: number;
  keepers: string[];
  peers: Peer[];
  refusals: Refusal[];
  deferred: Deferred[];
  stranded: Deferred[];
  forks: Fork[];
};

export type Writer = {
  name: string;
  role: string;
  revoked: boolean;
  seals: number;
  witness: { by: string; at_ms: number } | null;
};

export type Writers = { now_ms: number; writers: Writer[] };
