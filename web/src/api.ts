// The parts of the node's answers that the page reads; docs/http-api.md describes them.

export interface Status {
  state: "voting" | "recovering" | "stalled" | "halted";
  reason: string;
  member: number;
  round: number;
  batch: number;
  coordinator: number;
  clock_offset_ms: number;
  network_id: string;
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
  members: Member[];
  waits: BatchWait[];
}

export interface Certificate {
  batch: number;
  round: number;
  leader_name: string;
  time: string;
  max_time_error_ms: number;
  signer_count: number;
}

export interface LeaderlessRound {
  round: number;
  final: boolean;
  reason: string;
}

export interface Seal {
  batch: number;
  status: string;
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

/** Returns the body of a successful answer. A relative url also works behind a proxy that adds a path prefix. */
export async function fetchBody(url: string): Promise<Blob> {
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`GET ${url}: status ${response.status}, expected 200`);
  return response.blob();
}

export async function fetchJSON<Answer>(url: string): Promise<Answer> {
  return JSON.parse(await (await fetchBody(url)).text());
}
