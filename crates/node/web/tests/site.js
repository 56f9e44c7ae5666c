// Real nodes in a scratch folder, and a real browser. `twinlaw` and `chromium` come from PATH, or from $TWINLAW and $CHROMIUM.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const TWINLAW = process.env.TWINLAW ?? "twinlaw";
const PATIENCE_MS = 60_000;

/** @type {(what: string, happened: () => boolean | Promise<boolean>) => Promise<void>} */
export async function eventually(what, happened) {
  const deadline = Date.now() + PATIENCE_MS;
  while (!(await happened())) {
    if (Date.now() > deadline) throw new Error(`it never came true that ${what}`);
    await sleep(20);
  }
}

export class Site {
  folder = mkdtempSync(join(tmpdir(), "twinlaw-web-"));
  /** @type {Node[]} */
  nodes = [];

  constructor() {
    this.run("init", "fleet");
  }

  /** @param {string[]} words */
  run(...words) {
    return execFileSync(TWINLAW, words, { cwd: this.folder, encoding: "utf8", stdio: "pipe" });
  }

  /** @type {(role: "plant" | "tablet", name: string, ...peers: Node[]) => Promise<Node>} */
  async enrol(role, name, ...peers) {
    this.run("enrol", "fleet", "--role", role, "--name", name, "--data", name);
    const node = await this.serve(name, ...peers.flatMap((peer) => ["--peer", peer.address]));
    if (role === "plant" && peers.length === 0) this.run("found", "--data", name);
    return node;
  }

  /** @type {(data: string, ...more: string[]) => Promise<Node>} */
  async serve(data, ...more) {
    const options = ["--listen", "127.0.0.1:0", "--log", "debug", ...more];
    const child = spawn(TWINLAW, ["serve", "--data", data, ...options], { cwd: this.folder, stdio: "pipe" });
    const node = new Node(child);
    this.nodes.push(node);
    this.run("status", "--data", data, "--wait", "60");
    const { api, listen } = JSON.parse(readFileSync(join(this.folder, data, "node.json"), "utf8"));
    const token = readFileSync(join(this.folder, data, "api-token"), "utf8").trim();
    return Object.assign(node, { url: `http://${api}/`, address: listen, token });
  }

  async close() {
    await Promise.all(this.nodes.map((node) => node.stop()));
    rmSync(this.folder, { recursive: true });
  }
}

export class Node {
  url = "";
  address = "";
  token = "";
  log = "";
  #isStopping = false;

  /** @param {import("node:child_process").ChildProcessWithoutNullStreams} child */
  constructor(child) {
    this.child = child;
    this.ended = once(child, "close");
    // A page says only that its node does not answer. This says why.
    child.on("close", (code, signal) => {
      if (!this.#isStopping) console.error(`a node ended with ${signal ?? code}:\n${this.log.slice(-2000)}`);
    });
    child.stderr.on("data", (text) => {
      this.log += text;
    });
  }

  /** @type {(method: string, path: string, body?: string | Blob) => Promise<any>} */
  async call(method, path, body) {
    const headers = { Authorization: `Bearer ${this.token}` };
    const response = await fetch(`${this.url}v1/${path}`, { method, headers, body });
    if (!response.ok) throw new Error(await response.text());
    return response.json();
  }

  /** @type {(part: string, patches: object[]) => Promise<string[]>} */
  async record(part, patches) {
    return (await this.call("POST", "patches", patches.map((it) => JSON.stringify({ part, ...it })).join("\n"))).ids;
  }

  /** @type {(part: string, ...steps: object[]) => Promise<{verdict: string}>} */
  order(part, ...steps) {
    const order = { key: crypto.randomUUID(), by: "quality-4", steps: steps.map((step) => ({ part, ...step })) };
    return this.call("POST", "orders", JSON.stringify(order));
  }

  /** @type {(peer: Node, ...parts: string[]) => Promise<void>} */
  async sync(peer, ...parts) {
    await this.call("PATCH", "worklist", JSON.stringify({ add: parts }));
    await this.call("POST", "sync", JSON.stringify({ peer: peer.address }));
  }

  /** @param {NodeJS.Signals} [signal] */
  async stop(signal) {
    this.#isStopping = true;
    this.child.kill(signal);
    await this.ended;
  }
}

export function launch() {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find((path) => existsSync(path));
  if (!executablePath) throw new Error("install chromium, or set CHROMIUM");
  const args = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"];
  // Chromium does not start as root with its sandbox on.
  return chromium.launch({ executablePath, args, chromiumSandbox: process.getuid?.() !== 0 });
}

/** @type {(page: import("playwright-core").Page, token: string) => Promise<void>} */
export async function giveToken(page, token) {
  await page.getByLabel("API token").fill(token);
  await page.getByRole("button", { name: "Open" }).click();
}

/** @type {(page: import("playwright-core").Page) => Promise<void>} */
export async function settled(page) {
  await page.locator(".history li").first().waitFor();
  await page.locator("[aria-busy]").first().waitFor({ state: "detached" });
}
