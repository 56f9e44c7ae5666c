// The fleet as this node sees it. It refreshes itself while it is on show.

import * as api from "./api.js";
import { el, fill, pill, table } from "./dom.js";
import { isolation, warning } from "./reach.js";
import { banner, CHECK_EVERY_MS, polling } from "./refresh.js";
import { counted, duration, joined, number, shortId, size, time } from "./words.js";

/** @import { Deferred, Fork, Peer, Refusal, Status, Writer, Writers } from "./shapes.js" */
/** @import { Child, Tone } from "./dom.js" */

/** The node looks up a witness for each tablet, so this is asked for less often. */
const WRITERS_EVERY_MS = 30_000;
/** While history flows, even a sound plant's word that it has it comes a few seconds late. */
const KEEPING_UP_S = 5;
const HOUR_MS = 3_600_000;
const SILENCES_MS = [0, HOUR_MS, 12 * HOUR_MS, 24 * HOUR_MS, 7 * 24 * HOUR_MS];
const DEFAULT_SILENCE_MS = 12 * HOUR_MS;

const name = (/** @type {string | null} */ text) => el("b", "name", text);
const figure = (/** @type {string | false} */ text) => el("span", "figure", text);

const keepsUp = (/** @type {Peer} */ { level, connected, behind_s }) =>
  level || (connected && Boolean(behind_s) && Number(behind_s) < KEEPING_UP_S);

/** @param {Peer} peer */
function peerState(peer) {
  if (!peer.connected) return pill("bad", "not connected");
  if (keepsUp(peer)) return pill("good", peer.level ? "level" : "keeping up");
  return pill("warn", peer.behind_s ? "behind" : "not level");
}

/** @type {(peer: Peer) => Child} */
const arrears = ({ behind_s, behind_since_ms, behind_entries }) =>
  behind_since_ms !== null &&
  el(
    "div",
    "",
    figure(duration(Math.round(Number(behind_s) * 1000))),
    el(
      "small",
      "",
      joined(
        " ",
        Boolean(behind_entries) && counted(Number(behind_entries), "entry", "entries"),
        `since ${time(behind_since_ms)}`,
      ),
    ),
  );

/** @type {(peer: Peer) => Child[]} */
const peerCells = (peer) => [
  el("div", "", name(peer.name ?? peer.address), el("small", "", joined(" · ", peer.role, peer.name && peer.address))),
  peerState(peer),
  arrears(peer),
  figure(peer.round_trip_ms !== null && duration(peer.round_trip_ms)),
  figure(peer.silent_ms !== null && `${duration(peer.silent_ms)} ago`),
  el("div", "prose", peer.problem),
];

/** @type {(refusal: Refusal) => Child[]} */
const refusalCells = ({ peer, by_peer, reason, count, last_at_ms }) => [
  name(`${by_peer ? "by" : "from"} ${peer ?? "a file"}`),
  el("div", "prose", reason),
  figure(number(count)),
  figure(time(last_at_ms)),
];

/** @type {(suffix: Deferred) => Child[]} */
const deferredCells = ({ writer, entries, missing, awaits, durable, waited_ms }) => [
  name(writer),
  figure(number(entries)),
  el("div", "prose", awaits.length > 0 ? `${missing}, from ${awaits.join(" or ")}` : missing),
  figure(duration(waited_ms)),
  durable ? pill("good", "saved here") : pill("warn", "not saved here"),
];

/** @type {(fork: Fork) => Child[]} */
const forkCells = (fork) => [
  name(fork.name),
  fork.tips.map((tip) => `seal ${tip.number} (${shortId(tip.id)})`).join(", "),
];

/** @type {(label: string, value: string, about: string, tone?: Tone | false) => HTMLElement} */
const tile = (label, value, about, tone) =>
  el("div", `card tile ${tone || ""}`, el("h2", "", label), el("b", "", value), el("small", "", about));

/** @param {Status} status */
function overview(status) {
  const level = status.peers.filter(keepsUp).length;
  const { count, median_ms, p99_ms } = status.catch_up;
  const { cut_at, repaired_bits, journal } = status.recovery;
  const notices = [
    isolation(status),
    !status.ready && joined(": ", "This node is catching up", status.waiting_for),
    status.releases_stopped && "Releases are stopped: this build cannot read the fleet's schema",
    Boolean(status.counting_problem) && `Counting: ${status.counting_problem}`,
    status.joining_awaits.length > 0 && `This plant does not count yet, and awaits ${status.joining_awaits.join(", ")}`,
    status.start_alone && "This plant started without waiting for its keepers",
    status.disk_problem && `The disk is in trouble: ${status.disk_problem}`,
    status.budget?.over && `This tablet is over its disk budget: ${status.budget.over}`,
    status.archive?.stalled && `The archive is stalled: ${status.archive.stalled}`,
    status.problem && `The latest suffix was not admitted: ${status.problem}`,
    status.damage.length > 0 && `The log is damaged: ${status.damage.join("; ")}`,
    cut_at !== null && `The log was damaged, and was cut at byte ${number(cut_at)}. Peers must send what was lost`,
    repaired_bits > 0 && `Damage was repaired, in ${counted(repaired_bits, "bit")}. Check the disk`,
    ...journal.map((loss) => `The journal was damaged: ${loss}`),
  ];
  const keepers = joined(
    " ",
    status.site !== null && `Its site: ${status.site}.`,
    status.keepers.length > 0 && `Its keepers: ${status.keepers.join(", ")}.`,
  );
  return [
    el("h1", "", `The fleet, as ${status.role} ${status.name} sees it`),
    el("p", "quiet", joined(" ", `Version ${status.version}. History hash ${shortId(status.history_hash)}.`, keepers)),
    ...notices.map((notice) => warning(notice || false)),
    el(
      "div",
      "tiles",
      tile("History", number(status.entries), "entries held here"),
      tile("Peers", `${level} of ${status.peers.length}`, "level or keeping up", level < status.peers.length && "warn"),
      tile("To fetch", number(status.queued), "suffixes that peers have offered"),
      ...(status.role === "tablet"
        ? [
            tile(
              "Not yet at a plant",
              number(status.unsent),
              "entries and photos saved only here",
              status.unsent > 0 && "warn",
            ),
          ]
        : [
            tile("Spreading", number(status.spreading), "suffixes that some plant lacks"),
            tile("Orders waiting", number(status.orders_waiting), "with no answer yet"),
          ]),
      count > 0 && tile("Catch-up", duration(p99_ms), `at p99, and ${duration(median_ms)} at the median`),
      status.disk_free_bytes !== null && tile("Disk", size(status.disk_free_bytes), "free for the store"),
    ),
  ];
}

/** Tablets that are not linked to this node, and whose history last reached any node too long ago. */
function silentTablets() {
  /** @type {Writers} */
  let known = { now_ms: 0, writers: [] };
  /** @type {Set<string | null>} */
  let linked = new Set();
  const option = (/** @type {number} */ ms) =>
    el(
      "option",
      { value: `${ms}`, selected: ms === DEFAULT_SILENCE_MS },
      ms ? `for ${counted(ms / HOUR_MS, "hour")}` : "for any time",
    );
  const control = el(
    "select",
    { ariaLabel: "Silent for at least", onchange: () => update() },
    ...SILENCES_MS.map(option),
  );
  const silence = (/** @type {Writer} */ { witness }) => Math.max(known.now_ms - (witness?.at_ms ?? 0), 0);
  /** @type {(tablet: Writer) => Child[]} */
  const cells = (tablet) => [
    name(tablet.name),
    tablet.witness ? figure(duration(silence(tablet))) : pill("warn", "no delivery known here"),
    figure(tablet.witness !== null && time(tablet.witness.at_ms)),
    tablet.witness?.by,
  ];
  const columns = ["Tablet", "Silent for", "Last delivered", "To"];
  const shape = { title: "Tablets not heard from", columns, size: 15, cells, control };
  const list = table({ ...shape, text: (/** @type {Writer} */ tablet) => tablet.name });
  const scope = el("p", "empty");
  list.element.append(scope);
  function update() {
    const tablets = known.writers.filter(({ role, revoked }) => role === "tablet" && !revoked);
    const silent = tablets.filter((tablet) => !linked.has(tablet.name) && silence(tablet) >= Number(control.value));
    list.show(silent.sort((a, b) => silence(b) - silence(a)));
    fill(scope, `Of ${counted(tablets.length, "tablet")} known here. One that never sent history is not known.`);
  }
  return {
    element: list.element,
    showWriters: (/** @type {Writers} */ writers) => {
      known = writers;
      update();
    },
    showStatus: (/** @type {Status} */ status) => {
      linked = new Set([status.name, ...status.peers.filter((peer) => peer.connected).map((peer) => peer.name)]);
      update();
    },
  };
}

/** @type {(main: HTMLElement, page: AbortSignal) => void} */
export function fleetPage(main, page) {
  const peers = table({
    title: "Peers",
    columns: ["Peer", "State", "Behind", "Round trip", "Last heard", "Problem"],
    size: 15,
    cells: peerCells,
    text: (peer) => joined(" ", peer.name, peer.address),
    empty: "None. This node is on its own.",
  });
  const refusals = table({
    title: "Refusals",
    columns: ["Refused", "Reason", "Times", "Latest"],
    size: 8,
    cells: refusalCells,
  });
  const waiting = ["Writer", "Entries", "Waits for", "Waited", "Kept"];
  const deferred = table({ title: "Deferred suffixes", columns: waiting, size: 8, cells: deferredCells });
  const stranded = table({ title: "Stranded suffixes", columns: waiting, size: 8, cells: deferredCells });
  const forks = table({
    title: "Forks",
    columns: ["Restored or cloned writer", "Tips of its chain"],
    size: 8,
    cells: forkCells,
  });
  const [top, tablets] = [el("div", "overview"), silentTablets()];
  const column = (/** @type {{element: HTMLElement}[]} */ ...cards) =>
    el("div", "state", ...cards.map((it) => it.element));
  // An empty table would say that all is well, so none is shown before the first answer.
  const columns = el(
    "div",
    { className: "columns", hidden: true },
    column(peers, tablets),
    column(refusals, deferred, stranded, forks),
  );
  tablets.element.hidden = true;
  const statusTrouble = polling(page, CHECK_EVERY_MS, async (signal) => {
    const status = await api.status(signal);
    const health = (/** @type {Peer} */ peer) => Number(peer.connected) + Number(keepsUp(peer));
    fill(top, ...overview(status));
    peers.show(status.peers.toSorted((a, b) => health(a) - health(b) || Number(b.behind_s) - Number(a.behind_s)));
    refusals.show(status.refusals);
    deferred.show(status.deferred);
    stranded.show(status.stranded);
    forks.show(status.forks);
    tablets.showStatus(status);
    columns.hidden = false;
  });
  const writersTrouble = polling(page, WRITERS_EVERY_MS, async (signal) => {
    tablets.showWriters(await api.writers(signal));
    tablets.element.hidden = false;
  });
  tablets.element.before(writersTrouble);
  fill(main, banner(statusTrouble), el("div", "fleet", top, columns));
}
