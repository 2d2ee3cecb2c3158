// Runs the commands laketon, laketon-lab, pagenode, chromium and firefox-esr or firefox, which must be on PATH.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer, get } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { pipeline } from "node:stream";
import { json } from "node:stream/consumers";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";
import { chromium, firefox, type Locator, type Page } from "playwright-core";

const TIMEOUT_MS = 60_000;

/** Repeats getResult until it neither throws nor exceeds TIMEOUT_MS. */
export async function retryUntilSuccess<Result>(getResult: () => Promise<Result>): Promise<Result> {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await sleepFor(100)) {
    try {
      return await getResult();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** No other process has this loopback address. */
const HOST = `127.${1 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
/** The ports are below the ephemeral range, so that no outgoing connection takes that of a stopped node. */
let nextPort = 9500;

/** Owns a directory and processes, which the end of the test removes. */
export class Cluster {
  readonly directory = mkdtempSync(join(tmpdir(), "laketon-page-"));
  readonly #processes = new Map<string, ChildProcess>();

  constructor(context: TestContext) {
    context.after(async () => {
      await Promise.all([...this.#processes.keys()].map((name) => this.stopProcess(name, "SIGTERM")));
      rmSync(this.directory, { recursive: true });
    });
  }

  /** Sets up and starts a member for each of names, and returns the API URL of the first. */
  startMembers(names: string[]): string {
    const addresses = Array.from({ length: 2 * names.length }, () => `${HOST}:${nextPort++}`);
    for (const [index, name] of names.entries()) {
      this.runCommand("keygen", "--dir", name, "--name", name, "--api-listen", addresses[2 * index]!, "--address", addresses[2 * index + 1]!);
    }
    for (const name of names) this.runCommand("genesis", "--start-time", "1970-01-01T00:00:00Z", "--out", join(name, "genesis.json"), ...names.map((other) => join(other, "member.json")));
    for (const name of names) this.startMember(name);
    return `http://${addresses[0]}`;
  }

  /** Starts a node that waits to join the network of memberName, and returns its API URL. */
  startApplicant(memberName: string): string {
    const address = `${HOST}:${nextPort++}`;
    this.runCommand("keygen", "--join", "--dir", "applicant", "--name", "Applicant", "--api-listen", address, "--address", `${HOST}:${nextPort++}`);
    copyFileSync(join(this.directory, memberName, "genesis.json"), join(this.directory, "applicant/genesis.json"));
    this.startMember("applicant");
    return `http://${address}`;
  }

  /** Starts pagenode. publishBatch makes it publish its next batch. */
  async startLargeNetwork(): Promise<{ url: string; publishBatch: () => void }> {
    const child = this.#startProcess("pagenode", "pagenode", join(this.directory, "archive"));
    const [url] = await once(child.stdout, "data");
    return { url: String(url).trim(), publishBatch: () => child.stdin.write("\n") };
  }

  runCommand(...parameters: string[]): string {
    return execFileSync("laketon", parameters, { cwd: this.directory, encoding: "utf8", stdio: "pipe" });
  }

  startMember(name: string): void {
    this.#startProcess(name, "laketon", "run", "--config", join(this.directory, name, "config.toml"));
  }

  /** Starts a laboratory scenario and returns the API URL of each member. */
  async startScenario(file: string): Promise<string[]> {
    const outputDirectory = join(this.directory, "lab");
    this.#startProcess("lab", "laketon-lab", "run", file, "--out", outputDirectory);
    const manifest = await retryUntilSuccess(async () => JSON.parse(readFileSync(join(outputDirectory, "devnet.json"), "utf8")));
    return manifest.members.map((member: { api_url: string }) => member.api_url);
  }

  async stopProcess(name: string, signal: NodeJS.Signals): Promise<void> {
    const child = this.#processes.get(name)!;
    if (child.kill(signal)) await once(child, "exit");
  }

  /** Stops the process with SIGSTOP while check runs. */
  async freezeProcess(name: string, check: () => Promise<void>): Promise<void> {
    const child = this.#processes.get(name)!;
    child.kill("SIGSTOP");
    await check().finally(() => child.kill("SIGCONT"));
  }

  #startProcess(name: string, command: string, ...parameters: string[]) {
    const child = spawn(command, parameters, { stdio: ["pipe", "pipe", "inherit"] });
    child.stdout.resume();
    this.#processes.set(name, child);
    return child;
  }
}

export interface FaultProxy {
  url: string;
  /** The method of each request so far. */
  methods: Set<string>;
  /** By path: answer 503, or forward the response header and no further data. */
  faults: Map<string, "unavailable" | "silent">;
  /** By path: returns the keys to replace in the node's JSON answer. */
  edits: Map<string, (answer: never) => object>;
}

/** Serves the node at nodeURL under a path prefix. */
export async function startFaultProxy(context: TestContext, nodeURL: string): Promise<FaultProxy> {
  const proxy: FaultProxy = { url: "", methods: new Set(), faults: new Map(), edits: new Map() };
  const server = createServer((request, response) => {
    proxy.methods.add(request.method!);
    if (!request.url!.startsWith("/prefix/")) return response.writeHead(404).end();
    const url = new URL(nodeURL + request.url!.slice("/prefix".length));
    if (proxy.faults.get(url.pathname) === "unavailable") return response.writeHead(503).end();
    const upstream = get(url, (answer) => {
      const editAnswer = proxy.edits.get(url.pathname);
      if (editAnswer) return void json(answer).then((body) => response.end(JSON.stringify({ ...(body as object), ...editAnswer(body as never) }))).catch(() => response.destroy());
      response.writeHead(answer.statusCode!, answer.headers).flushHeaders();
      pipeline(answer.filter(() => !proxy.faults.has(url.pathname)), response, () => {});
    });
    upstream.on("error", () => response.destroy());
    return response.on("close", () => upstream.destroy());
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  proxy.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}/prefix/`;
  return proxy;
}

function findCommand(...names: string[]): string {
  return execFileSync("sh", ["-c", names.map((name) => `command -v ${name}`).join(" || ")], { encoding: "utf8" }).trim();
}

const BROWSER_LAUNCHERS = {
  Chromium: () => chromium.launch({ executablePath: findCommand("chromium"), args: ["--disable-gpu", "--disable-quic"] }),
  // This channel drives an unmodified Firefox over WebDriver BiDi. Playwright 1.66 sends a command that Firefox ESR 153 lacks.
  Firefox: () => firefox.launch({
    channel: "moz-firefox",
    executablePath: findCommand("firefox-esr", "firefox"),
    // Without DNS, its background services reach no server. The download panel would take the focus.
    firefoxUserPrefs: { "network.dns.disabled": true, "browser.download.alwaysOpenPanel": false },
  }),
};

/** Clicks link, and returns the content of the file that the browser saves. */
export async function readDownload(link: Locator): Promise<string> {
  const [download] = await Promise.all([link.page().waitForEvent("download"), link.click()]);
  const path = await download.path();
  // Firefox keeps the file's own name.
  return readFileSync(existsSync(path) ? path : join(dirname(path), download.suggestedFilename()), "utf8");
}

/** Runs checkPage in each browser. An uncaught error of the page fails it. */
export function testInBrowsers(name: string, checkPage: (context: TestContext, page: Page) => Promise<void>): void {
  describe(name, { concurrency: true }, () => {
    for (const [browserName, launchBrowser] of Object.entries(BROWSER_LAUNCHERS)) {
      test(browserName, { concurrency: 1 }, async (context) => {
        const browser = await launchBrowser();
        context.after(() => browser.close());
        const page = await browser.newPage({ viewport: { width: 1280, height: 1100 } });
        page.setDefaultTimeout(TIMEOUT_MS);
        const errors: string[] = [];
        // Firefox reports a failed event stream in this way too.
        page.on("pageerror", ({ message }) => message.includes("/v1/events") || errors.push(message));
        await checkPage(context, page);
        assert.deepEqual(errors, []);
      });
    }
  });
}
