// A part's history, newest first, a page of runs at a time. A run of patches opens to a page of its entries.

import * as api from "./api.js";
import { card, el, fill, loader, pager, pill } from "./dom.js";
import { describe, isFolded, summary, writerOf } from "./entries.js";
import { drawing, laneNames, lanesOf } from "./graph.js";
import { partLink } from "./place.js";
import { clipped, counted, joined, number, time } from "./words.js";

/** @import { Entry, Graph, Position, Reading, Run } from "./shapes.js" */
/** @import { Placed } from "./graph.js" */
/** @import { Child } from "./dom.js" */

const RUNS_SHOWN = 24;
const ENTRIES_SHOWN = 50;
/** Rows have set heights, so that the drawing beside them needs no measuring. */
const [RUN_HEIGHT, JOIN_HEIGHT, ENTRY_HEIGHT, PAGER_HEIGHT] = [48, 22, 26, 38];

/**
 * It stays at the basis of `latest`, so pages do not shift while new entries come in.
 * @param {Reading} latest
 * @param {AbortSignal} page
 */
export function historyCard(latest, page) {
  const { part } = latest;
  const failing = new Set(latest.open_findings.map(({ id }) => id));
  const [scroller, foot, trouble] = [el("div", "scroller"), el("div", ""), el("div", "")];
  const loadOnce = loader(trouble, page);
  /** @type {Parameters<typeof loadOnce>[0] | null} */
  let failed = null;
  /** @param {Parameters<typeof loadOnce>[0]} what */
  const load = async (what) => {
    failed = null;
    if (await loadOnce(what)) failed = what;
  };
  /** @type {Graph} */
  let graph = { rows: 0, runs: [] };
  /** @type {Map<number, {skip: number, entries: Entry[]}>} The open runs, by row. */
  const opened = new Map();
  /** @type {Position | null} */
  let chosen = null;

  /** @param {number} skip */
  const turnTo = (skip) =>
    load(async (signal) => {
      graph = await api.graph(signal, latest, skip, RUNS_SHOWN);
      opened.clear();
      fill(foot, pager({ skip, size: RUNS_SHOWN, total: graph.rows }, turnTo));
      draw();
      scroller.scrollTop = 0;
      return [];
    });

  /** @type {(run: Run, skip: number) => Promise<void>} */
  const open = (run, skip) =>
    load(async (signal) => {
      const count = Math.min(ENTRIES_SHOWN, run.entries - skip);
      const entries = await api.entries(signal, part, run.last, run.last.height - skip - count + 1, count);
      opened.set(run.row, { skip, entries: entries.reverse() });
      draw();
      return [];
    });

  /** @param {Run} run */
  function toggle(run) {
    if (!isFolded(run)) location.hash = partLink(part, run.last);
    else if (opened.delete(run.row)) draw();
    else open(run, 0);
  }

  /** The rows that the chosen entry descends from. Unknown, unless it is on this page. */
  function ancestry() {
    /** @type {(run: Run) => boolean} */
    const hasIt = ({ row, last }) =>
      last.id === chosen?.id || (opened.get(row)?.entries.some(({ id }) => id === chosen?.id) ?? false);
    const own = graph.runs.find(hasIt);
    if (!own) return null;
    const rows = new Set([own.row]);
    for (const run of graph.runs) if (rows.has(run.row)) for (const parent of run.parents) rows.add(parent);
    return { own, rows };
  }

  /** @type {(entry: Entry, ...content: Child[]) => HTMLElement} */
  const link = (entry, ...content) => el("a", { href: partLink(part, entry) }, ...content);

  /** @param {Run} run */
  function runContent(run) {
    const { first, last } = run;
    if (last.kind === "join")
      return [
        link(last, el("small", "", `${writerOf(run)} joins ${counted(run.parents.length, "branch", "branches")}`)),
      ];
    const about = joined(
      " · ",
      writerOf(run),
      first.by === last.by || !isFolded(run) ? first.by : null,
      last.at && time(last.at),
    );
    const title = summary(run, part);
    const isOpen = opened.has(run.row);
    const opener = { id: `open-${run.row}`, ariaExpanded: `${isOpen}`, onclick: () => toggle(run) };
    return [
      link(last, el("span", "title", title), el("small", "", about)),
      last.verdict === "rejected" && pill("bad", `rejected: ${last.reason}`),
      run.open_findings > 0 && pill("bad", `${number(run.open_findings)} open`),
      isFolded(run) && el("button", { ...opener, ariaLabel: `Entries of this run by ${writerOf(run)}` }),
    ];
  }

  function draw() {
    if (graph.runs.length === 0) return;
    const [lanes, seen, list] = [lanesOf(graph.runs), ancestry(), el("ol", "")];
    let height = 0;
    /** @type {(kind: string, size: number, state: {entry?: Entry, unseen: boolean}, ...content: Child[]) => number} */
    const add = (kind, size, { entry, unseen }, ...content) => {
      const ariaCurrent = entry && entry.id === chosen?.id ? "true" : null;
      const row = el("li", { className: joined(" ", kind, unseen && "unseen"), ariaCurrent }, ...content);
      Object.assign(row.style, { height: `${size}px`, paddingLeft: `${lanes.width}px` });
      list.append(row);
      height += size;
      return height - size / 2;
    };
    /** @type {Placed[]} */
    const placed = graph.runs.map((run) => {
      const [unseen, shown] = [seen !== null && !seen.rows.has(run.row), opened.get(run.row)];
      const top = add(
        "run",
        run.last.kind === "join" ? JOIN_HEIGHT : RUN_HEIGHT,
        { entry: shown ? undefined : run.last, unseen },
        ...runContent(run),
      );
      const pages = shown && pager({ ...shown, size: ENTRIES_SHOWN, total: run.entries }, (skip) => open(run, skip));
      if (pages) add("pages", PAGER_HEIGHT, { unseen }, pages);
      const dots = (shown?.entries ?? []).map((entry) => {
        const isLater = run === seen?.own && entry.height > (chosen?.height ?? 0);
        const text = link(entry, el("span", "", clipped(describe(entry, part), 300)));
        const flag = failing.has(entry.id) && pill("bad", "open finding");
        return {
          y: add("entry", ENTRY_HEIGHT, { entry, unseen: unseen || isLater }, text, flag),
          failing: Boolean(flag),
        };
      });
      return { run, top, bottom: dots.at(-1)?.y ?? top, unseen, dots };
    });
    // Redrawing must not cost a keyboard its place.
    const focused = [...scroller.querySelectorAll("a, button")].indexOf(document.activeElement ?? scroller);
    const body = el("div", "rows", list, drawing(lanes, placed, height, toggle));
    fill(scroller, el("div", "lanes", laneNames(lanes), legend()), body);
    scroller.querySelectorAll("a, button").forEach((control, index) => {
      if (index === focused && control instanceof HTMLElement) control.focus({ preventScroll: true });
    });
  }

  turnTo(0);
  const hint = el("span", "quiet", "Click an entry to read the part as it stood there");
  const element = card("History", hint, trouble, scroller, foot);
  element.classList.add("history");
  /** @param {Position | null} entry */
  const choose = (entry) => {
    chosen = entry;
    draw();
  };
  return { element, choose, retry: () => failed && load(failed) };
}

function legend() {
  /** @type {(kind: string, text: string) => HTMLElement} */
  const key = (kind, text) => el("span", "", el("i", kind), text);
  return el(
    "div",
    "legend",
    key("plant", "plant's order"),
    key("tablet", "tablet's patches"),
    key("failing", "open finding or rejection"),
  );
}
