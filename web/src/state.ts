// The node's state and what needs an operator's attention. A pause does not stop these.

import type { Member, Overview, Status } from "./api.ts";
import { type Child, createElement, getElement, joinNames, setContent } from "./dom.ts";
import { formatAge, formatCount, formatInteger } from "./format.ts";
import { describeReason } from "./reasons.ts";

export interface Condition {
  label: string;
  notice: string;
  /** The performance.now() at which it began, if that is known. */
  startedAt?: number;
}

export function describeStatus(status: Status, overview: Overview | undefined, batchAgeMs: number | undefined): Condition {
  const label = status.state.charAt(0).toUpperCase() + status.state.slice(1);
  if (status.state === "voting" || status.state === "following") return { label, notice: "" };
  const notice = describeReason(status.reason);
  if (status.state !== "stalled") return { label, notice };
  const startedAt = batchAgeMs === undefined ? undefined : performance.now() - Math.max(0, batchAgeMs);
  const isolation = "The node hears from so few members that the others may be going on without it. Check this node's network first.";
  return { label, startedAt, notice: overview?.isolated ? `${isolation} ${notice}` : notice };
}

export class StateBanner {
  nodeName = "";
  #condition: Condition = { label: "Connecting", notice: "" };
  #observedAt = performance.now();

  setCondition(condition: Condition): void {
    if (condition.label !== this.#condition.label) this.#observedAt = performance.now();
    this.#condition = condition;
    this.renderState();
  }

  renderState(): void {
    const { label, notice, startedAt } = this.#condition;
    const isReady = label === "Voting" || label === "Following";
    const duration = isReady ? "" : ` for ${startedAt === undefined ? "at least " : ""}${formatAge(performance.now() - (startedAt ?? this.#observedAt))}`;
    setContent("node-state", label);
    // The duration is outside the live regions, so that a screen reader does not announce each second.
    setContent("state-duration", duration);
    setContent("notice", notice);
    getElement("state-badge").className = isReady ? "voting" : "warning";
    document.title = [label + duration, this.nodeName, "Laketon"].filter(Boolean).join(" · ");
  }
}

/** Returns undefined while the node's survey of the members and its state contradict each other, because either can be the older one. */
export function computeMargin(status: Status, { members, quorum_size: quorumSize }: Overview): number | undefined {
  const margin = members.filter((member) => member.can_vote).length - quorumSize;
  return margin < 0 && status.state === "voting" ? undefined : margin;
}

/** How long after a peer was linked but unable to vote its unanswered datagrams are attributed to that. */
const SILENT_PEER_RETENTION_MS = 60_000;
/** The performance.now() at which each member id was last in that state. */
const silentPeerTimes = new Map<number, number>();

/** Returns a lower bound on the peers that answer over TCP but not over UDP. The node's count includes frozen peers. */
function countBlockedPeers(status: Status, members: Member[]): number {
  const now = performance.now();
  for (const { id, linked, can_vote: canVote } of members) if (linked && !canVote && id !== status.member) silentPeerTimes.set(id, now);
  return status.datagram_blocked_peer_count - [...silentPeerTimes.values()].filter((time) => now - time < SILENT_PEER_RETENTION_MS).length;
}

function describeMargin(margin: number | undefined): string {
  if (margin === undefined) return "";
  if (margin < 0) return `Rounds resume once ${formatInteger(-margin)} of them can.`;
  return margin === 0 ? "One more failure stops the rounds." : `Rounds survive ${formatCount(margin, "more failure")}.`;
}

export function renderAttention(status: Status, overview: Overview): void {
  const { members, isolated: isIsolated } = overview;
  const items: [string, ...Child[]][] = [];
  const listNames = (listed: Member[]) => createElement("strong", {}, ...joinNames(listed.map(({ name }) => name)));
  const absent = members.filter((member) => !member.can_vote);
  if (absent.length > 0) {
    const margin = describeMargin(computeMargin(status, overview));
    items.push(isIsolated ? ["Not reached", listNames(absent)] : ["Whom to call", listNames(absent), ` cannot vote, as far as this node sees. ${margin}`]);
  }
  const self = members.find(({ id }) => id === status.member);
  if (self?.accused || self?.convicted) items.push(["Own keys", "This member's keys signed conflicting statements. Stop any second process, and rotate the keys."]);
  const blockedPeerCount = countBlockedPeers(status, members);
  if (blockedPeerCount > 0) {
    items.push(["Datagrams", `UDP does not reach ${formatCount(blockedPeerCount, "linked peer")}, so votes use TCP, which is slower after packet loss. Open the peer port for UDP at both ends.`]);
  }
  if (status.missing_batch_count > 0) {
    items.push(["History", `The archive lacks ${formatInteger(status.missing_batch_count)} of its batches, which the node asks its peers for. If that number does not fall, restore an archive from a backup.`]);
  }
  setContent("attention", ...items.flatMap(([term, ...description]) => [createElement("dt", {}, term), createElement("dd", {}, ...description)]));
}
