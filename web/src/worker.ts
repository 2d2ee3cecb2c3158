// Runs the verifier off the page's thread, because a genesis of 300 members takes seconds.

import { formatError } from "./format.ts";
import { verifyFiles } from "./worker/files.ts";
import { findBatch, type Finding, type Query } from "./worker/lookup.ts";
import { type GenesisInUse, Trust } from "./worker/trust.ts";

export type { GenesisInUse };
export type Job = { kind: "files"; files: File[] } | { kind: "lookup"; query: Query };

export interface Results {
  files: Awaited<ReturnType<typeof verifyFiles>>;
  lookup: Finding;
}

export interface Reply {
  result?: Results[Job["kind"]];
  failure?: string;
  genesis?: GenesisInUse;
}

const trust = new Trust();

async function runJob(job: Job, isNodeReachable: boolean): Promise<void> {
  const reply: Reply = {};
  try {
    reply.result = await (job.kind === "files" ? verifyFiles(trust, job.files, isNodeReachable) : findBatch(trust, job.query));
  } catch (error) {
    reply.failure = formatError(error);
  }
  postMessage({ ...reply, genesis: trust.describeGenesis() });
}

let queue = Promise.resolve();
addEventListener("message", ({ data }: MessageEvent<{ job: Job; isNodeReachable: boolean }>) => {
  queue = queue.then(() => runJob(data.job, data.isNodeReachable));
});
