// The parts of the node's answers that the page reads; docs/reference/http-api.md describes them.

export type { Certificate, Seal } from "../../verifier/src/client/documents.ts";

/** The member and the coordinator in the status of a node that runs as no member. */
export const NO_MEMBER = 2 ** 32 - 1;

export interface Status {
  state: "voting" | "following" | "recovering" | "stalled" | "halted";
  reason: string;
  member: number;
  round: number;
  batch: number;
  coordinator: number;
  peer_count: number;
  clock_offset_ms: number;
  datagram_blocked_peer_count: number;
  missing_batch_count: number;
  network_id: string;
  /** From the response header: batches after batch may exist. */
  isStale: boolean;
}

export interface Member {
  id: number;
  name: string;
  linked: boolean;
  can_vote: boolean;
  signed: boolean;
  accused: boolean;
  convicted: boolean;
}

export interface BatchWait {
  batch: number;
  slot_start_unix_ms: number;
  wait_ms: number;
}

export interface Overview {
  now_unix_ms: number;
  parameters: { period_ms: number; max_time_error_ms: number };
  quorum_size: number;
  isolated: boolean;
  members: Member[];
  waits: BatchWait[];
}

export interface LeaderlessRound {
  round: number;
  final: boolean;
  reason: string;
}

export interface Statement {
  type: string;
  round: number | null;
  batch: number | null;
}

export interface Evidence {
  accused: number[];
  accused_names: string[];
  first: Statement;
  second: Statement;
}

const REQUEST_TIMEOUT_MS = 10_000;

/** Returns a successful response. A relative url also works behind a proxy that adds a path prefix. */
async function fetchResponse(url: string, timeoutMs: number): Promise<Response> {
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(`GET ${url}: status ${response.status}, expected 200`, { cause: response });
  return response;
}

export async function fetchBody(url: string, timeoutMs = REQUEST_TIMEOUT_MS): Promise<Blob> {
  return (await fetchResponse(url, timeoutMs)).blob();
}

export async function fetchStatus(): Promise<Status> {
  const response = await fetchResponse("v1/status", REQUEST_TIMEOUT_MS);
  return { ...(await response.json()), isStale: response.headers.get("Laketon-Current") === "false" };
}

export async function fetchJSON<Answer>(url: string, timeoutMs = REQUEST_TIMEOUT_MS): Promise<Answer> {
  return JSON.parse(await (await fetchBody(url, timeoutMs)).text());
}
