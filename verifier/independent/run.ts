// Derives from a record what happened: the chain of headers, and the state of each process, link and clock.

import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { decodeCertificate } from '../src/protocol/certificate.js';
import type { Header } from '../src/protocol/header.js';
import { type Document, type Entry, findLatest, groupBy, type Plan, type RunRecord } from './record.js';

export interface Batch {
  batch: number; round: number; parentRound: number; time: number; leader: number; hash: string; parentHash: string; header: Header;
  /** When a client first held this header. */
  firstSeenAt: number;
}

/** A document that a client received, in a response or an event. */
export interface Answer { node: number; begin: number; at: number; document: Document; request?: Entry<'request'> }

export type Request = Entry<'request'> & { begin: number };

interface ProcessState { at: number; isResponsive: boolean }

export class Run {
  readonly entries: RunRecord['entries'];
  readonly plan: Plan;
  readonly start: number;
  readonly stopAt: number;
  readonly parameters: Document['parameters'];
  readonly quorumSize: number;
  readonly liars: Set<number>;
  readonly honestNodes: number[];
  readonly requests: Request[];
  readonly statuses: Map<number, Request[]>;
  readonly answers: Answer[];
  /** Every distinct header, in the order of first receipt. */
  readonly headers: Batch[] = [];
  readonly chain = new Map<number, Batch>();
  /** The highest batch that any client has held, over time. */
  readonly progress: { at: number; batch: number }[] = [];
  readonly handovers: Document[];
  /** Bounds the difference of two reference clocks, plus the sampling interval of the wall clock. */
  readonly toleranceMillis: number;
  /** The intervals in which a running host did not receive from another running host. */
  readonly partitions: { from: number; to: number; hasQuorum: boolean }[] = [];
  private readonly documents = new Map<string, Document>();
  private readonly processStates: Map<number, ProcessState[]>;
  private readonly processEvents: Map<number, Entry<'process'>[]>;
  private readonly clocks: Map<number, Entry<'clock'>[]>;

  constructor(private readonly record: RunRecord) {
    const entries = this.entries = record.entries;
    ({ plan: this.plan, start: this.start } = entries.driver[0]!);
    this.stopAt = entries.stop[0]?.at ?? entries.request.at(-1)!.at;
    this.parameters = this.getDocument(entries.genesis[0]!.document).parameters;
    const { memberCount, hostOfNode, liars } = this.plan;
    this.quorumSize = Math.floor((memberCount + Math.floor((memberCount - 1) / 3)) / 2) + 1;
    this.liars = new Set(liars);
    this.honestNodes = [...hostOfNode.keys()].filter((node) => !this.liars.has(node));
    this.requests = entries.request.map((request) => ({ ...request, begin: request.at - request.elapsed }));
    this.statuses = groupBy(this.requests.filter(({ state }) => state !== undefined), ({ node }) => node);
    this.answers = [
      ...this.requests.filter(({ document }) => document).map((request) => ({ node: request.node, begin: request.begin, at: request.at, document: this.getDocument(request.document!), request })),
      ...entries.event.map(({ node, at, document }) => ({ node, begin: at, at, document: this.getDocument(document) })),
    ].sort((first, second) => first.at - second.at);
    this.handovers = this.answers.reduce<Document[]>((longest, { document }) => (document.handovers?.length ?? 0) > longest.length ? document.handovers! : longest, []);
    this.clocks = groupBy(entries.clock, ({ host }) => host);
    const lossEvents = entries.power_loss.flatMap((loss) => this.listNodesOfHost(loss.host).map((node): Entry<'process'> => ({ ...loss, node, event: 'stop', detail: 'power loss' })));
    this.processEvents = groupBy([...entries.process, ...lossEvents].sort((first, second) => first.at - second.at), ({ node }) => node);
    this.processStates = new Map([...this.processEvents].map(([node, events]) => [node, this.deriveProcessStates(node, events)]));
    // A heartbeat's apparent delay is its real one, which is positive, plus the difference of the two reference clocks.
    this.toleranceMillis = 50 + Math.max(0, ...entries.delay.map(({ millis }) => -millis));
    this.deriveChain();
    this.derivePartitions();
  }

  getDocument(id: string): Document {
    if (!this.documents.has(id)) this.documents.set(id, JSON.parse(this.record.bodies.get(id)!));
    return this.documents.get(id)!;
  }

  formatTime(instant: number): string {
    return `${((instant - this.start) / 1000).toFixed(2)}s`;
  }

  listNodesOfHost(host: number): number[] {
    return [...this.plan.hostOfNode.keys()].filter((node) => this.plan.hostOfNode[node] === host);
  }

  /** An honest process is responsive from its first status answer, and a liar from its start. */
  private deriveProcessStates(node: number, events: Entry<'process'>[]): ProcessState[] {
    return events.flatMap(({ at, event }, index) => {
      if (event !== 'start' || this.liars.has(node)) return [{ at, isResponsive: event === 'start' || event === 'resume' }];
      const answeredAt = this.statuses.get(node)?.find((status) => status.at >= at)?.at ?? Infinity;
      return answeredAt < (events[index + 1]?.at ?? Infinity) ? [{ at, isResponsive: false }, { at: answeredAt, isResponsive: true }] : [{ at, isResponsive: false }];
    });
  }

  /** Reports whether one process of the node ran without a pause throughout the interval. */
  isResponsive(node: number, from: number, to: number): boolean {
    const state = findLatest(this.processStates.get(node), to);
    return state !== undefined && state.isResponsive && state.at <= from;
  }

  hasProcessEvent(node: number, event: Entry<'process'>['event'], from: number, to: number): boolean {
    return this.processEvents.get(node)?.some((entry) => entry.event === event && entry.at >= from && entry.at <= to) ?? false;
  }

  /** Reports whether the node is in the member set throughout the interval. */
  isMember(node: number, from: number, to: number): boolean {
    const change = this.handovers.find(({ left }) => left.length > 0);
    const changedAt = (change && this.chain.get(change.last_batch)?.firstSeenAt) ?? Infinity;
    return this.plan.leaving.includes(node) ? to < changedAt : !this.plan.joining.includes(node) || from >= changedAt;
  }

  isConnected(from: number, to: number): boolean {
    return !this.partitions.some((partition) => partition.from <= to && partition.to >= from);
  }

  /** Returns the lowest and highest offset from the reference clock that the honest members' median clock has in the interval. */
  computeMedianOffsets(from: number, to: number): [number, number] {
    const medians = this.listClockInstants(from, to).flatMap((instant) => {
      const offsets = this.honestNodes.filter((node) => this.isMember(node, instant, instant))
        .map((node) => this.getClockOffset(this.plan.hostOfNode[node]!, instant)).sort((first, second) => first - second);
      return [offsets[(offsets.length - 1) >> 1]!, offsets[offsets.length >> 1]!];
    });
    return [Math.min(...medians), Math.max(...medians)];
  }

  /** Returns the largest difference between two wall clock offsets in the interval. */
  computeClockSpread(from: number, to: number): number {
    const offsets = this.listClockInstants(from, to).flatMap((instant) => [...this.clocks.keys()].map((host) => this.getClockOffset(host, instant)));
    return Math.max(...offsets) - Math.min(...offsets);
  }

  private listClockInstants(from: number, to: number): number[] {
    return [from, ...this.entries.clock.filter(({ at }) => at > from && at <= to).map(({ at }) => at)];
  }

  private getClockOffset(host: number, instant: number): number {
    return findLatest(this.clocks.get(host), instant)?.offset ?? 0;
  }

  private deriveChain(): void {
    const decoded = new Set<Document>();
    const hashes = new Set<string>();
    for (const { document, at } of this.answers) {
      if (decoded.has(document)) continue;
      decoded.add(document);
      // A final seal is three bytes and a certificate.
      const encoded = document.type === 'certificate' ? document.encoded : document.type === 'seal' && document.final ? document.encoded.slice(6) : document.certificate?.encoded;
      const header = encoded === undefined ? undefined : decodeCertificate(hexToBytes(encoded)).header;
      if (!header || hashes.has(bytesToHex(header.hash))) continue;
      const batch: Batch = {
        batch: Number(header.batch), round: Number(header.round), parentRound: Number(header.parentRound), time: Number(header.time), leader: header.leader,
        hash: bytesToHex(header.hash), parentHash: bytesToHex(header.parentHash), header, firstSeenAt: at,
      };
      hashes.add(batch.hash);
      this.headers.push(batch);
      if (!this.chain.has(batch.batch)) this.chain.set(batch.batch, batch);
      if (batch.batch > (this.progress.at(-1)?.batch ?? 0)) this.progress.push({ at, batch: batch.batch });
    }
  }

  private derivePartitions(): void {
    const stepMillis = 50;
    const { driver, power_loss: losses, link } = this.entries;
    const links = groupBy(link, ({ file, peer }) => `${file} ${peer}`);
    for (let instant = this.start; instant < this.stopAt; instant += stepMillis) {
      // A driver prepares for a moment before its first heartbeat.
      const running = driver.filter(({ at, file }) => at + 500 <= instant && !losses.some((loss) => loss.file === file && loss.at - 200 <= instant));
      const heardHosts = running.map(({ host, file }) => running.map((peer) => peer.host).filter((peer) => peer === host || findLatest(links.get(`${file} ${peer}`), instant)?.isUp));
      if (heardHosts.every((hosts) => hosts.length === running.length)) continue;
      const hasQuorum = heardHosts.some((hosts) => hosts.flatMap((host) => this.listNodesOfHost(host)).length >= this.quorumSize);
      const latest = this.partitions.at(-1);
      if (latest?.to === instant && latest.hasQuorum === hasQuorum) latest.to += stepMillis;
      else this.partitions.push({ from: instant, to: instant + stepMillis, hasQuorum });
    }
  }

  /** Lists the member ids of a header's member set, by index. */
  listMemberIds(batch: number): number[] {
    return this.handovers.filter(({ last_batch: lastBatch }) => lastBatch < batch)
      .reduce((ids, { left, joined }) => [...ids.filter((id) => !left.includes(id)), ...joined], [...Array(this.plan.memberCount).keys()]);
  }

  /** Lists the intervals without a new batch at any client that are longer than minimumMillis. */
  listStalls(minimumMillis: number): { from: number; to: number }[] {
    return this.progress.map(({ at }, index) => ({ from: at, to: this.progress[index + 1]?.at ?? this.stopAt })).filter(({ from, to }) => to - from > minimumMillis);
  }
}

/** Collects the violations, and counts how often each rule applied. */
export class Findings {
  readonly checkCounts = new Map<string, number>();
  readonly violations = new Map<string, string[]>();

  requireRule(rule: string, isSatisfied: unknown, describeViolation: () => string): void {
    this.checkCounts.set(rule, (this.checkCounts.get(rule) ?? 0) + 1);
    if (!isSatisfied && this.violations.get(rule)?.push(describeViolation()) === undefined) this.violations.set(rule, [describeViolation()]);
  }
}

export function describeRequest(run: Run, { node, method, path, begin, at, status, cause }: Request): string {
  return `node ${node} ${method} ${path} from ${run.formatTime(begin)} to ${run.formatTime(at)}: ${status} ${cause ?? ''}`;
}

/** Returns the number in a path that matches pattern, or undefined. */
export function matchNumber(path: string, pattern: RegExp): number | undefined {
  const match = pattern.exec(path);
  return match ? Number(match[1]) : undefined;
}

export const BATCH_PATH = /^\/v1\/batches\/(\d+)(\?|$)/;
export const ROUND_PATH = /^\/v1\/rounds\/(\d+)/;
export const SEAL_PATH = /^\/v1\/batches\/(\d+)\/seal/;
