// Verifies every recorded document with the TypeScript verifier, on worker threads.

import { once } from 'node:events';
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads';
import { type TrustStore, verifyDocument, verifyGenesis } from '../src/index.js';
import { type Document, groupBy } from './record.js';

interface Trust { genesis: string; handovers: string }

if (!isMainThread) {
  const { genesis, handovers } = workerData as Trust;
  const root = verifyGenesis(Buffer.from(genesis));
  if (!root.isValid) throw new Error(`genesis: ${root.reason}`);
  const extended = verifyDocument(root.store, Buffer.from(handovers));
  const store: TrustStore = extended.isValid ? extended.store : root.store;
  parentPort!.on('message', (body: string) => {
    const verdict = verifyDocument(store, Buffer.from(body));
    parentPort!.postMessage(verdict.isValid ? '' : `${verdict.reason}: ${body.slice(0, 160)}`);
  });
}

/** These answers are a node's own claims. */
function isUnsigned(document: Document): boolean {
  return document.type === 'genesis' || document.type === 'evidence_list' || (document.type === 'round' && !document.final)
    || (document.type === 'seal' && !document.final && document.digest === null);
}

/** Lists what to verify. Receipts of one batch form one list, so that the verifier checks their certificate once. */
function listJobs(bodies: Iterable<string>): string[] {
  const jobs: string[] = [];
  const receipts: Document[] = [];
  for (const body of bodies) {
    const document: Document = JSON.parse(body);
    if (document.type === 'receipt') receipts.push(document);
    else if (document.type === 'receipts') receipts.push(...document.receipts);
    else if (!isUnsigned(document)) jobs.push(body);
  }
  for (const group of groupBy(receipts, ({ batch }) => batch).values()) {
    while (group.length > 0) jobs.push(JSON.stringify({ type: 'receipts', receipts: group.splice(0, 1024) }));
  }
  return jobs;
}

export class VerifierPool {
  private readonly workers: Worker[];

  constructor(trust: Trust, threadCount: number) {
    this.workers = Array.from({ length: threadCount }, () => new Worker(new URL(import.meta.url), { workerData: trust }));
  }

  async listRefusals(bodies: Iterable<string>): Promise<string[]> {
    const jobs = listJobs(bodies);
    const refusals: string[] = [];
    await Promise.all(this.workers.map(async (worker) => {
      for (let job = jobs.pop(); job !== undefined; job = jobs.pop()) {
        worker.postMessage(job);
        const [refusal] = await once(worker, 'message');
        if (refusal) refusals.push(refusal);
      }
    }));
    return refusals;
  }

  async stopWorkers(): Promise<void> {
    await Promise.all(this.workers.map((worker) => worker.terminate()));
  }
}
