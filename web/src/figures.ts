import type { Certificate, Overview, Status } from "./api.ts";
import { createName, getElement, setContent } from "./dom.ts";
import { formatDuration, formatInteger, formatSign, formatTimeOfDay } from "./format.ts";
import { computePercentile, type SlotWait } from "./waits.ts";

const REASON_DESCRIPTIONS: Record<string, string> = {
  catching_up: "The node has not yet heard from a quorum, or lacks their certificates.",
  awaiting_horizon: "The node waits out the rounds in which it may have voted before a restart or pause.",
  vote_log_lost: "The vote log is missing, damaged or out of date, so the node needs a quorum of other voting members.",
  not_a_member: "The node's keys are not in the current member set.",
  keys_missing: "The member has rotated its keys, and the node's key file lacks the new ones.",
  vote_log_full: "The archive cannot be written, so the vote log has no room for another vote.",
  vote_log_slow: "A write of the vote log takes longer than a slot.",
  clock_offset: "The node's clock differs from the other members' by more than the time bound.",
  clock_step: "The node's clock has stepped forward, and no certified time confirms the step yet.",
  network_delay: "The proposal arrived too late for the time bound.",
  not_started: "The node's clock has not reached the network's start time.",
  future_time: "The node's clock has not reached the latest certified time.",
  no_quorum: "Too few members are linked or voting. No batch is certified until a quorum returns.",
  clock_disagreement: "No quorum of clocks agrees within the time bound.",
  coordinator_down: "The round's coordinator is not linked.",
  invalid_proposal: "The coordinator proposed an invalid header.",
  timeout: "The round is late.",
  second_process: "Another process runs with this member's keys.",
  disk_failure: "A write or sync of the vote log failed.",
  fork: "Two certified headers contradict each other. The node serves no certificates.",
};

export function renderState(label: string, notice: string, isStale: boolean): void {
  setContent("node-state", label);
  setContent("notice", notice);
  getElement("node-state").className = label === "Voting" ? "voting" : "warning";
  document.body.classList.toggle("stale", isStale);
}

export function renderStatus(status: Status, overview: Overview): void {
  const findName = (id: number) => overview.members.find((member) => member.id === id)?.name ?? `member ${id}`;
  const label = status.state.charAt(0).toUpperCase() + status.state.slice(1);
  renderState(label, status.state === "voting" ? "" : `${REASON_DESCRIPTIONS[status.reason] ?? ""} Reason: ${status.reason}.`, false);
  document.title = `${label} · ${findName(status.member)} · Laketon`;
  setContent("node-name", createName(findName(status.member)), ` · network ${status.network_id.slice(0, 8)}`);
  setContent("round-note", `Round ${formatInteger(status.round)} is coordinated by `, createName(findName(status.coordinator)));
}

function renderFigure(id: string, value: string, isWarning: boolean, ...note: (Node | string)[]): void {
  setContent(id, value);
  setContent(`${id}-note`, ...note);
  getElement(id).classList.toggle("warning", isWarning);
}

export function renderFigures(status: Status, overview: Overview, slots: SlotWait[], latest?: Certificate): void {
  const { period_ms: periodMs, max_time_error_ms: maxTimeErrorMs } = overview.parameters;
  if (latest) {
    renderFigure("batch", formatInteger(latest.batch), false, "led by ", createName(latest.leader_name));
    renderFigure("time", formatTimeOfDay(latest.time), false, `${latest.time.slice(0, 10)} · bound ±${formatDuration(latest.max_time_error_ms)}`);
  }

  const [medianMs, tailMs] = [computePercentile(slots, 50), computePercentile(slots, 99)];
  if (medianMs === undefined || tailMs === undefined) renderFigure("wait", "–", false, "no slot timed");
  else renderFigure("wait", formatDuration(medianMs), medianMs > periodMs, `p99 ${formatDuration(tailMs)} · period ${formatDuration(periodMs)}`);

  const voterCount = overview.members.filter((member) => member.can_vote).length;
  const margin = voterCount - overview.quorum_size;
  renderFigure("margin", formatSign(margin) + Math.abs(margin), margin <= 0,
    `${voterCount} of ${overview.members.length} can vote · ${overview.quorum_size} needed`);

  const offsetMs = Math.abs(status.clock_offset_ms);
  const relation = offsetMs === 0 ? "from" : status.clock_offset_ms > 0 ? "ahead of" : "behind";
  renderFigure("offset", formatSign(status.clock_offset_ms) + formatDuration(offsetMs), offsetMs > maxTimeErrorMs / 4, `${relation} the peers' median`);
}
