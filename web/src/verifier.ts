import { createElement, createName, setContent } from "./dom.ts";
import type { GenesisInUse, Job, Reply, Results } from "./worker.ts";

/** The page's policy admits a worker's URL only from this Trusted Types policy, in browsers that have them. */
const workerPolicy = window.trustedTypes?.createPolicy("verifier-worker", { createScriptURL: (url) => url });

/** Runs jobs in the worker, one at a time, and shows which genesis it uses. */
export class Verifier {
  isNodeReachable = true;
  genesis?: GenesisInUse;
  #nodeFingerprint = "";
  readonly #pending: ((reply: Reply) => void)[] = [];
  /** It is loaded with the page, so that files can be verified after the node has stopped. */
  #worker?: Worker = this.#startWorker();

  reportNode(fingerprint: string): void {
    this.isNodeReachable = true;
    this.#nodeFingerprint = fingerprint;
    this.#renderGenesis();
  }

  async runJob<Kind extends Job["kind"]>(job: Job & { kind: Kind }): Promise<Results[Kind]> {
    (this.#worker ??= this.#startWorker()).postMessage({ job, isNodeReachable: this.isNodeReachable });
    const reply = await new Promise<Reply>((resolve) => this.#pending.push(resolve));
    this.genesis = reply.genesis;
    this.#renderGenesis();
    if (reply.failure !== undefined) throw new Error(reply.failure);
    return reply.result as Results[Kind];
  }

  describeBasis(): string {
    return this.genesis ? `with ${this.genesis.fileName === undefined ? "this node's" : "your"} ${this.genesis.firstSetNumber ? "checkpoint of network" : "genesis"} ${this.genesis.fingerprint.slice(0, 8)}` : "";
  }

  describeProgress(): string {
    return this.genesis ? "Checking…" : "Checking… A large genesis takes several seconds, once.";
  }

  #startWorker(): Worker {
    const url = "page/worker.js";
    const worker = new Worker((workerPolicy?.createScriptURL(url) ?? url) as string, { type: "module" });
    worker.addEventListener("message", (event: MessageEvent<Reply>) => this.#pending.shift()?.(event.data));
    worker.addEventListener("error", () => {
      worker.terminate();
      this.#worker = undefined;
      for (const resolve of this.#pending.splice(0)) resolve({ failure: "The verifier did not load. Try again." });
    });
    return worker;
  }

  #renderGenesis(): void {
    const { fingerprint, fileName } = this.genesis ?? { fingerprint: this.#nodeFingerprint };
    const source = fileName === undefined
      ? ["The genesis comes from this node. Compare its fingerprint with a copy that you trust, or drop your own genesis.json."]
      : [this.genesis?.firstSetNumber ? "The genesis is replaced by your checkpoint " : "The genesis is your file ", createName(fileName), ", until you drop another or reload the page."];
    const warning = createElement("strong", { class: "warning" }, fingerprint ? "This node reports a different network." : "It was refused.");
    setContent("genesis-source", ...source, " ", fingerprint === this.#nodeFingerprint ? "" : warning);
    setContent("fingerprint", fingerprint);
  }
}
