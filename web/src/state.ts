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

function describeMargin(margin: number): string {
  if (margin < 0) return `Rounds resume once ${formatInteger(-margin)} of them can.`;
  return margin === 0 ? "One more failure stops the rounds." : `Rounds survive ${formatCount(margin, "more failure")}.`;
}

export function renderAttention(status: Status, { members, quorum_size: quorumSize, isolated: isIsolated }: Overview): void {
  const items: [string, ...Child[]][] = [];
  const listNames = (listed: Member[]) => createElement("strong", {}, ...joinNames(listed.map(({ name }) => name)));
  const absent = members.filter((member) => !member.can_vote);
  if (absent.length > 0) {
    const margin = describeMargin(members.length - absent.length - quorumSize);
    items.push(isIsolated ? ["Not reached", listNames(absent)] : ["Whom to call", listNames(absent), ` cannot vote, as far as this node sees. ${margin}`]);
  }
  const self = members.find(({ id }) => id === status.member);
  if (self?.accused || self?.convicted) items.push(["Own keys", "This member's keys signed conflicting statements. Stop any second process, and rotate the keys."]);
  if (status.datagram_blocked_peer_count > 0) {
    items.push(["Datagrams", `UDP does not reach ${formatCount(status.datagram_blocked_peer_count, "linked peer")}, so votes use TCP, which is slower after packet loss. Open the peer port for UDP at both ends.`]);
  }
  if (status.missing_batch_count > 0) {
    items.push(["History", `The archive lacks ${formatInteger(status.missing_batch_count)} of its batches, which the node asks its peers for. If that number does not fall, restore an archive from a backup.`]);
  }
  setContent("attention", ...items.flatMap(([term, ...description]) => [createElement("dt", {}, term), createElement("dd", {}, ...description)]));
}
