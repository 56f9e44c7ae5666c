"""What the API takes and gives. Decimals are strings, so they keep their digits."""

from typing import Any, Literal, NotRequired, Required, TypedDict

Verdict = Literal["pass", "fail"]
PartStatus = Literal["escape", "scrapped", "contested", "held", "nonconforming", "released", "in-work"]


class Attachment(TypedDict):
    name: str
    type: str
    base64: str


class Needs(TypedDict):
    """The roles that must stamp each kind of step. For a release, a role may be followed by @ and an operation."""

    release: list[str]
    dispose: list[str]
    revise: list[str]


class ToSign(TypedDict):
    """A stamp that lacks only its signature. Show its summary and its warnings before asking for the passphrase."""

    part: str
    stamp: str
    digest: str
    summary: str
    warnings: list[str]
    basis: str


class NearStamp(TypedDict):
    """It also has `from`, which is when the person's warrant began."""

    id: str
    person: str
    key: str
    at: str
    until: str


class Need(TypedDict):
    need: str
    means: Literal["release", "dispose", "revise"]
    finding: str | None
    verdict: str | None
    state: Literal["met", "missing", "stale", "withdrawn", "expired", "same-person"]
    stamps: list[NearStamp]


class Warranted(TypedDict):
    """It also has `from`."""

    person: str
    roles: list[str]
    until: str
    key: str
    registrar: str | None
    withdrawn: bool
    credential: str


class Patch(TypedDict, total=False):
    """Each kind takes only its own fields. All but `recall` and `end-recall` need a `part`."""

    kind: Required[Literal["measure", "flag", "note", "tag", "untag", "count", "correct", "stamp"]]
    part: Required[str]
    by: str
    at: str
    until: str
    source: str
    fields: dict[str, str]
    further: Literal["gauge", "value"]
    characteristic: str
    value: str
    verdict: Verdict
    sample: str
    unit: str
    gauge: str
    lower: str
    upper: str
    code: str
    text: str
    ref: str
    severity: str
    attachment: Attachment
    stamp: str
    signature: str
    tag: str
    counter: str
    delta: int
    target: str


class Characteristic(TypedDict, total=False):
    characteristic: Required[str]
    nominal: str
    lower: str
    upper: str
    unit: str
    requirement: str
    required: bool
    fields: dict[str, str]
    demands: dict[str, str]


class Step(TypedDict, total=False):
    """Each kind takes only its own fields, and the node refuses any other."""

    kind: Required[
        Literal[
            "revise",
            "hold",
            "lift",
            "dispose",
            "void",
            "release",
            "install",
            "remove",
            "clear",
            "recall",
            "end-recall",
            "resolve",
            "stamp",
            "grant",
        ]
    ]
    part: str
    expect: str
    having: dict[str, str]
    since: str
    fields: dict[str, str]
    demands: dict[str, str]
    revision: str
    characteristics: list[Characteristic]
    ref: str
    text: str
    hold: str
    finding: str
    verdict: Literal["use-as-is", "rework", "repair", "scrap", "no-defect", "rework-verified"]
    measurements: list[str]
    gauge: str
    certificate: str
    assembly: str
    suffix: str
    taken: Literal["before", "after"]
    entries: list[str]
    recall: str
    ended: str
    needs: Needs
    stamp: str
    signature: str
    credential: str


class Concern(TypedDict):
    index: int
    verdict: Literal["fail", "void", "mismatched", "early"]
    part: str
    characteristic: str | None
    sample: str | None
    value: str | None
    lower: str | None
    upper: str | None
    detail: str


class Recorded(TypedDict):
    ids: list[str]
    verdicts: list[Literal["fail", "void", "mismatched", "early", "pass", "unjudged", "reference"] | None]
    concerns: list[Concern]
    warnings: list[str]
    repeated: bool


class Loaded(Recorded):
    left_out: int
    withdrawn: list[str]
    kept: NotRequired[bool]


class Original(TypedDict):
    """One load of a file. `photo` and `length` are there if it was kept, and `ids` are of the patches that it saved."""

    note: str
    sha256: str
    name: str
    options: str
    writer: str
    at: str
    photo: str | None
    length: int | None
    patches: int
    ids: list[str]


LoadMode = Literal["plain", "only-new", "again", "replace"]


class FileOptions(TypedDict, total=False):
    """The options of `twinlaw record`. Each of `columns` is FIELD=HEADING."""

    part: str
    rename: bool
    same_piece: bool
    missing_serial: str
    one_serial: bool
    columns: list[str]
    ignore: list[str]
    decimal: Literal["point", "comma"]
    lower_tolerance: Literal["signed", "unsigned"]
    blank_tolerance: Literal["zero", "open"]
    date_order: Literal["day-first", "month-first", "year-first"]
    gauge_list: Literal["one", "several"]
    blank_gauge: Literal["above", "none"]
    blank_field: Literal["above", "none"]
    encoding: str
    utc_offset: str


class Order(TypedDict):
    key: str
    by: str
    steps: list[Step]
    min_copies: NotRequired[int]
    min_sites: NotRequired[int]
    allow_stale: NotRequired[bool]


class OrderAnswer(TypedDict):
    order: str
    verdict: Literal["accepted", "rejected"]
    reason: str | None
    detail: str | None
    step: int | None
    blocked_by: list[str]
    blocked_count: int
    tick: str
    copies: int
    sites: int
    bases: dict[str, str]
    waited: bool
    waited_for_touch: bool
    undone: NotRequired[list[str]]
    unsure: NotRequired[bool]


class Blocker(TypedDict):
    step: int
    part: str
    reason: str
    detail: str
    blocked_by: list[str]


StatusChange = TypedDict("StatusChange", {"part": str, "from": PartStatus | None, "to": PartStatus})


class DryRun(TypedDict):
    frontier: str
    would_be: Literal["accepted", "rejected"]
    repeated: bool
    blockers: list[Blocker]
    changes: list[StatusChange]
    parts_reached: int


class TableOptions(TypedDict, total=False):
    """Times are in RFC 3339, and `frontier` is what `Client.frontier` gave."""

    format: Literal["parquet", "csv"]
    prefix: str
    characteristic: str
    gauge: str
    fields: dict[str, str]
    since: str
    until: str
    open: bool
    frontier: dict[str, object]


class Synced(TypedDict):
    peer: str
    sent: int
    received: int
    bytes_sent: int
    bytes_received: int
    round_trips: int
    saved_ms: int


class Measured(TypedDict):
    id: str
    count: int
    value: str | None
    verdict: Verdict | None
    unit: str | None
    min: str | None
    max: str | None
    lower: NotRequired[str | None]
    upper: NotRequired[str | None]
    sample: NotRequired[str | None]
    failing: NotRequired[int]
    incomplete: NotRequired[bool]
    result: NotRequired[Literal["pass", "fail", "mismatched", "unjudged", "reference"]]
    fields: NotRequired[dict[str, str]]


class Finding(TypedDict):
    id: str
    height: int
    kind: Literal["measure", "correct", "flag"]
    characteristic: NotRequired[str]
    value: NotRequired[str]
    code: NotRequired[str]
    text: NotRequired[str]
    ref: NotRequired[str]
    lower: NotRequired[str]
    upper: NotRequired[str]
    breaks: NotRequired[list[dict[str, str]]]
    fields: NotRequired[dict[str, str]]


class Hold(TypedDict):
    id: str
    ref: str
    text: str
    fields: NotRequired[dict[str, str]]


class Revision(TypedDict):
    id: str
    revision: str
    plan: str
    characteristics: list[Characteristic]
    fields: NotRequired[dict[str, str]]
    demands: NotRequired[dict[str, str]]
    needs: NotRequired[Needs]


class Reading(TypedDict):
    laws: int
    part: str
    basis: str
    entries: int
    history_hash: str
    status: PartStatus
    revisions: list[Revision]
    releases: list[dict[str, Any]]
    measurements: dict[str, Measured]
    open_findings: list[Finding]
    scrapped: list[str]
    holds: list[Hold]
    contests: list[dict[str, Any]]
    stamps: NotRequired[list[dict[str, Any]]]
    tags: list[str]
    counters: dict[str, str]
    installed_in: list[str]
    components: list[str]
    scrapped_findings: NotRequired[list[Finding]]
    unjudged: NotRequired[list[str]]
    voided: NotRequired[dict[str, dict[str, Any]]]
    voided_gauges: NotRequired[list[dict[str, Any]]]
    pieces: NotRequired[list[dict[str, str]]]
    cleared: NotRequired[list[str]]
    recalls: NotRequired[list[dict[str, Any]]]
    fields: NotRequired[dict[str, list[str]]]
    fields_left_out: NotRequired[dict[str, int]]
    mismatched: NotRequired[list[dict[str, str]]]


Ground = Literal["open-finding", "recalled-lot", "voided-values", "withdrawn-stamp"]


class Component(TypedDict):
    part: str
    status: PartStatus | None
    open_finding_in: NotRequired[str]


class ToDo(TypedDict):
    characteristic: str
    sample: str | None
    why: Literal["rework", "voided", "mismatched", "unmeasured", "unjudged"]


class Work(TypedDict):
    part: str
    status: PartStatus | None
    grounds: NotRequired[list[Ground]]
    unreleased_component: NotRequired[Component]
    stale: bool
    revisions: list[str]
    to_do: list[ToDo]
    needs: NotRequired[list[Need]]
    unsent: int


class Change(TypedDict):
    part: str
    basis: str
    status: PartStatus
    unreleased_component: NotRequired[Component]
    stale: NotRequired[bool]
    installed_in: NotRequired[list[str]]


class Changes(TypedDict):
    changes: list[Change]
    cursor: str
    more: bool
    withheld: NotRequired[list[str]]


class Listed(TypedDict):
    part: str
    status: PartStatus
    grounds: NotRequired[list[Ground]]
    unreleased_component: NotRequired[Component]
    stale: NotRequired[bool]


class Listing(TypedDict):
    parts: list[Listed]
    withheld: list[str]
    """Parts that a tablet leaves out until its next sync, since it knows only its own patches of them."""
    frontier: str
    changes: str


class Use(TypedDict):
    part: str
    status: PartStatus | None
    grounds: NotRequired[list[Ground]]
    installed_in: list[str]
    unreleased_component: NotRequired[Component]
    stale: NotRequired[bool]


class Uses(TypedDict):
    parts: list[Use]
    frontier: str


class Recall(TypedDict):
    id: str
    gauge: str | None
    since: str | None
    having: dict[str, str] | None
    text: str
    ended: str | None
    in_doubt: bool
    applied: bool


class Peer(TypedDict):
    name: str | None
    role: Literal["plant", "tablet"] | None
    address: str | None
    connected: bool
    level: bool
    behind_s: float | None
    behind_since_ms: int | None
    behind_entries: int | None
    round_trip_ms: int | None
    silent_ms: int | None
    problem: str | None


class CatchUp(TypedDict):
    count: int
    median_ms: int
    p99_ms: int
    max_ms: int


class ArchivePlace(TypedDict):
    place: str
    id: str | None
    problem: str | None


class Budget(TypedDict):
    budget_bytes: int
    used_bytes: int
    over: str | None


class Archive(TypedDict):
    places: list[ArchivePlace]
    min_archives: int
    budget_bytes: int
    store_bytes: int
    era: int
    manifest: str | None
    floor_era: int
    floor_bytes: int
    unarchived_bytes: int
    bad_copies: int
    mended_copies: int
    reused_keys: list[str]
    lacks: str | None
    stalled: str | None


class Status(TypedDict):
    name: str
    role: Literal["plant", "tablet"]
    ready: bool
    out_of_touch_with: list[str]
    site: str | None
    counts: bool
    counted_plants: list[str]
    joining_awaits: list[str]
    unasked_archives: str | None
    counting_problem: str | None
    entries: int
    history_hash: str
    unsent: int
    version: str
    protocol: int
    disk_free_bytes: int | None
    disk_days_left: float | None
    disk_problem: str | None
    budget: Budget | None
    archive: Archive | None
    spreading: int
    catch_up: CatchUp
    peers: list[Peer]
    refusals: list[dict[str, Any]]
    deferred: list[dict[str, Any]]
    stranded: list[dict[str, Any]]
    forks: list[dict[str, Any]]
