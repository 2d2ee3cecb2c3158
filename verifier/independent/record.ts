// The record that independent/driver writes. Times are milliseconds on a host's reference clock, which never steps.

import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { constants, gunzipSync } from 'node:zlib';

export interface Plan {
  seed: string;
  memberCount: number;
  hostCount: number;
  hostOfNode: number[];
  liars: number[];
  joining: number[];
  leaving: number[];
  rotations: { node: number }[];
  splits: { liar: number; second: number; localReceiver: number }[];
  sweepSecond: number;
  endSecond: number;
}

interface Details {
  driver: { start: number; plan: Plan };
  genesis: { document: string };
  clock: { offset: number };
  lag: { millis: number };
  link: { peer: number; isUp: boolean };
  delay: { peer: number; millis: number };
  process: { node: number; event: 'start' | 'stop' | 'exit' | 'pause' | 'resume' | 'disk'; detail: string };
  conflict: { node: number; type: number; round: number; hash: string; receivers: number[] };
  /** One half of a conflict, sent to one receiver. The two halves of one liar's attempt conflict. */
  split: { node: number; attemptIndex: number; halfIndex: number; receiver: number; type: number; isRetired: boolean };
  request: {
    node: number; method: string; path: string; elapsed: number; status: number; cause?: string; document?: string;
    sent?: { digest?: string; digests?: string[] }; state?: string; reason?: string; batch?: number; round?: number;
  };
  stream: { node: number; stream: number; from: number; status: number };
  event: { node: number; stream: number; name: string; id: string; document: string };
  operator: { detail: string };
  audit: { node: number; error: string; batchCount?: number; digest?: string; accused?: number[] };
  stop: object;
  end: object;
  /** Added on loading: the last moment of a driver that did not end by itself. */
  power_loss: object;
}

export type Kind = keyof Details;
/** `file` numbers the starts of all drivers. */
export type Entry<K extends Kind> = Details[K] & { at: number; host: number; file: number };

/** The union of the fields that the checker reads from the API's documents. */
export interface Document {
  type: string; batch: number; round: number; status: string; final: boolean; reason: string; leader: number | null; leader_name: string;
  time: string; time_unix_ms: number; header_hash: string; encoded: string; nonce?: string; digest?: string | null;
  certificate: Document | null; receipts: Document[]; accused: number[] | null; handovers: Document[] | null;
  member_set_number: number; member_set_hash: string; last_batch: number; left: number[]; joined: number[]; rotated: number[];
  network_id: string; parameters: { period_ms: number; max_time_error_ms: number; seal_lag: number };
}

export interface RunRecord {
  /** Each list ascends by time. */
  entries: { [K in Kind]: Entry<K>[] };
  bodies: Map<string, string>;
}

export function sortEntries({ entries }: RunRecord): void {
  for (const list of Object.values(entries)) list.sort((first, second) => first.at - second.at);
}

export function loadRecord(directories: readonly string[]): RunRecord {
  const record: RunRecord = {
    bodies: new Map(),
    entries: { driver: [], genesis: [], clock: [], lag: [], link: [], delay: [], process: [], conflict: [], split: [], request: [], stream: [], event: [], operator: [], audit: [], stop: [], end: [], power_loss: [] },
  };
  const paths = directories.flatMap((directory) => readdirSync(directory).filter((name) => name.endsWith('.jsonl.gz')).map((name) => join(directory, name)));
  for (const [file, path] of paths.entries()) {
    // The last line is empty, or was cut off by a power loss.
    const lines = gunzipSync(readFileSync(path), { finishFlush: constants.Z_SYNC_FLUSH }).toString().split('\n').slice(0, -1);
    let [host, lastAt, hasStopped] = [-1, 0, false];
    for (const line of lines) {
      const entry = JSON.parse(line);
      if (entry.kind === 'document') {
        record.bodies.set(entry.id, entry.body);
        continue;
      }
      if (entry.kind === 'driver') host = entry.host;
      hasStopped ||= entry.kind === 'stop';
      lastAt = Math.max(lastAt, entry.at);
      record.entries[entry.kind as Kind].push(Object.assign(entry, { host, file }));
    }
    if (host >= 0 && !hasStopped) record.entries.power_loss.push({ at: lastAt, host, file });
  }
  // A power loss may kill a node just before its driver, which then records the exit.
  record.entries.process = record.entries.process.filter(({ event, detail, file, at }) =>
    event !== 'exit' || detail !== 'signal: killed' || !record.entries.power_loss.some((loss) => loss.file === file && loss.at - at < 1000));
  sortEntries(record);
  return record;
}

export function groupBy<T, K>(values: Iterable<T>, getKey: (value: T) => K): Map<K, T[]> {
  const groups = new Map<K, T[]>();
  for (const value of values) {
    const key = getKey(value);
    if (groups.get(key)?.push(value) === undefined) groups.set(key, [value]);
  }
  return groups;
}

/** Returns the last of the ascending entries at or before the instant. */
export function findLatest<T extends { at: number }>(entries: readonly T[] | undefined, instant: number): T | undefined {
  let [low, high] = [0, entries?.length ?? 0];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (entries![middle]!.at <= instant) low = middle + 1;
    else high = middle;
  }
  return entries?.[low - 1];
}
