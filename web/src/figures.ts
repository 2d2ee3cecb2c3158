import { NO_MEMBER, type Certificate, type Overview, type Status } from "./api.ts";
import { createMemberLabel, getElement, setContent } from "./dom.ts";
import { formatDuration, formatInteger, formatSign, formatTimeOfDay } from "./format.ts";
import { computeMargin } from "./state.ts";
import { computePercentile, type SlotWait } from "./waits.ts";

function renderFigure(id: string, value: string, isWarning: boolean, ...note: (Node | string)[]): void {
  setContent(id, value);
  setContent(`${id}-note`, ...note);
  getElement(id).classList.toggle("warning", isWarning);
}

export function renderBatch(status: Status, latest: Certificate | undefined): void {
  if (latest) {
    renderFigure("batch", formatInteger(latest.batch), status.isStale, `${status.isStale ? "stale · " : ""}led by\u00a0`, createMemberLabel(latest.leader_name, latest.leader));
    renderFigure("time", formatTimeOfDay(latest.time), status.isStale, `${latest.time.slice(0, 10)} · ±${formatDuration(latest.max_time_error_ms)}`);
  } else {
    renderFigure("batch", status.batch > 0 ? formatInteger(status.batch) : "–", false, status.batch > 0 ? "certificate not served" : "none yet");
    renderFigure("time", "–", false);
  }
}

export function renderFigures(status: Status, overview: Overview, slots: SlotWait[]): void {
  const { period_ms: periodMs, max_time_error_ms: maxTimeErrorMs } = overview.parameters;
  const [medianMs, tailMs] = [computePercentile(slots, 50), computePercentile(slots, 99)];
  if (medianMs === undefined || tailMs === undefined) renderFigure("wait", "–", false, "no slot timed");
  else renderFigure("wait", formatDuration(medianMs), medianMs > periodMs, `p99 ${formatDuration(tailMs)} · period ${formatDuration(periodMs)}`);

  const voterCount = overview.members.filter((member) => member.can_vote).length;
  const margin = computeMargin(status, overview);
  if (status.member === NO_MEMBER) renderFigure("margin", "–", false, "only a member can tell");
  else if (margin === undefined) renderFigure("margin", "–", true, "the node is asking its peers");
  else renderFigure("margin", formatSign(margin) + Math.abs(margin), margin <= 0,
    `${voterCount} can vote · ${overview.quorum_size} needed`);

  if (status.peer_count === 0) return renderFigure("offset", "–", false, "no peer to compare with");
  const offsetMs = Math.abs(status.clock_offset_ms);
  const relation = offsetMs === 0 ? "from" : status.clock_offset_ms > 0 ? "ahead of" : "behind";
  renderFigure("offset", formatSign(status.clock_offset_ms) + formatDuration(offsetMs), offsetMs > maxTimeErrorMs / 4, `${relation} the peers' median`);
}
