import { type Certificate, fetchJSON, fetchStatus, NO_MEMBER, type Overview, type Status } from "./api.ts";
import { createName, getElement, setContent } from "./dom.ts";
import { EvidenceList } from "./evidence.ts";
import { renderBatch, renderFigures } from "./figures.ts";
import { formatAge, formatError } from "./format.ts";
import { listenForExplanations, updateLateBatches } from "./late.ts";
import { LookupPanel } from "./lookup.ts";
import { MemberGrid } from "./members.ts";
import { PLOTTED_SLOT_COUNT, renderPlot } from "./plot.ts";
import { RoundTable } from "./rounds.ts";
import { describeStatus, renderAttention, StateBanner } from "./state.ts";
import { VerificationPanel } from "./verification.ts";
import { Verifier } from "./verifier.ts";
import { computeSlotWaits } from "./waits.ts";

// Each certificate triggers an update, but the pause between two updates stays within these limits.
const MIN_PAUSE_MS = 250;
const MAX_PAUSE_MS = 1000;
/** An update that takes longer counts as unanswered until it completes. */
const MAX_UPDATE_DURATION_MS = 2000;
/** A browser has six connections to a node for all its pages. An update that takes longer frees that of this page's stream. */
const STREAM_RELEASE_DELAY_MS = 1000;

let requestUpdate = () => {};
let pausedAt: number | undefined;
let answeredAt = performance.now();
let networkID: string | undefined;
let fetchedCertificate: Certificate | undefined;

const banner = new StateBanner();
const verifier = new Verifier();
const verification = new VerificationPanel(verifier);
const members = new MemberGrid();
const rounds = new RoundTable(() => requestUpdate());
const evidence = new EvidenceList((file) => void verification.verifyFiles([file]));
new LookupPanel(verifier);
listenForExplanations(getElement("late-batches"), getElement<HTMLFormElement>("explain"));

function reportUnreachable(cause: string): void {
  verifier.isNodeReachable = false;
  document.body.classList.add("stale", "unreachable");
  banner.setCondition({ label: "Unreachable", startedAt: answeredAt, notice: `The node does not answer (${cause}). The values below are out of date; the page keeps trying.` });
}

/** Returns a certificate no older than status, without relying on the stream, or undefined if the node serves none. */
async function findLatestCertificate(status: Status): Promise<Certificate | undefined> {
  const known = [rounds.latestCertificate, fetchedCertificate].find((certificate) => certificate && certificate.batch >= status.batch);
  if (known || status.batch === 0) return known;
  return (fetchedCertificate = await fetchJSON<Certificate>(`v1/batches/${status.batch}`, MAX_PAUSE_MS).catch(() => undefined));
}

/** The members do not link to a node outside their set, so its view of who can vote says nothing about the network. */
function discardMemberView(status: Status, overview: Overview): void {
  status.member = status.coordinator = NO_MEMBER;
  overview.isolated = false;
  for (const member of overview.members) member.can_vote = true;
}

function renderOverview(status: Status, overview: Overview, hasLeft: boolean): void {
  const periodMs = overview.parameters.period_ms;
  const slots = computeSlotWaits(overview.waits, hasLeft ? Infinity : status.batch, overview.now_unix_ms, periodMs, PLOTTED_SLOT_COUNT);
  rounds.updateRounds(status, overview, hasLeft);
  members.renderMembers(overview.members, status);
  renderFigures(status, overview, slots);
  renderPlot(slots, overview.now_unix_ms, periodMs);
  void evidence.updateProofs(overview.members);
  getElement("late-section").hidden = status.member === NO_MEMBER;
  if (status.member !== NO_MEMBER) void updateLateBatches();
}

async function updatePage(): Promise<void> {
  const timer = setTimeout(() => reportUnreachable("a request is pending"), MAX_UPDATE_DURATION_MS);
  const releaseTimer = setTimeout(() => rounds.closeStream(), STREAM_RELEASE_DELAY_MS);
  let overviewFailure = "";
  const [status, overview] = await Promise.all([
    fetchStatus(),
    document.hidden ? undefined : fetchJSON<Overview>("v1/overview").catch((error) => void (overviewFailure = formatError(error))),
  ]).finally(() => [timer, releaseTimer].forEach((id) => clearTimeout(id)));
  answeredAt = performance.now();
  networkID ??= status.network_id;
  if (networkID !== status.network_id) return location.reload();
  const latest = overview && (await findLatestCertificate(status));
  const hasLeft = overview !== undefined && status.member !== NO_MEMBER && !overview.members.some(({ id }) => id === status.member);
  if (hasLeft) discardMemberView(status, overview);

  verifier.reportNode(status.network_id);
  banner.nodeName = overview?.members.find(({ id }) => id === status.member)?.name ?? banner.nodeName;
  banner.setCondition(describeStatus(status, overview, overview && latest && overview.now_unix_ms - latest.time_unix_ms));
  setContent("node-name", createName(banner.nodeName), `${banner.nodeName && " · "}network ${status.network_id.slice(0, 8)}`);
  setContent("overview-failure", overviewFailure && `The node serves no overview (${overviewFailure}), so the values below are not live.`);
  if (overview) renderAttention(status, overview);
  const isLive = overview !== undefined && pausedAt === undefined;
  document.body.classList.toggle("stale", !isLive);
  document.body.classList.toggle("unreachable", !overview);
  if (!isLive) return rounds.closeStream();
  renderBatch(status, latest);
  renderOverview(status, overview, hasLeft);
}

function sleepFor(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** A paused or hidden page holds no stream, but keeps its state and title current. */
async function runUpdates(): Promise<never> {
  for (;;) {
    const updateRequested = new Promise<void>((resolve) => (requestUpdate = resolve));
    await updatePage().catch((error) => {
      rounds.closeStream();
      reportUnreachable(formatError(error));
    });
    await Promise.all([sleepFor(MIN_PAUSE_MS), Promise.race([updateRequested, sleepFor(MAX_PAUSE_MS)])]);
  }
}

function renderDurations(): void {
  banner.renderState();
  setContent("pause-note", pausedAt === undefined ? "" : `Display paused for ${formatAge(performance.now() - pausedAt)}`);
}

getElement("pause").addEventListener("click", () => {
  pausedAt = pausedAt === undefined ? performance.now() : undefined;
  setContent("pause", pausedAt === undefined ? "Pause" : "Resume");
  document.body.classList.add("stale");
  renderDurations();
  requestUpdate();
});
document.addEventListener("visibilitychange", () => requestUpdate());
setInterval(renderDurations, MAX_PAUSE_MS);
void runUpdates();
