import { NO_MEMBER, type BatchWait, type Certificate, type LeaderlessRound, type Overview, type Seal, type Status } from "./api.ts";
import { createElement, createMemberLabel, getElement, setContent } from "./dom.ts";
import { formatAge, formatDuration, formatInteger, formatTimeOfDay } from "./format.ts";
import { describeReason } from "./reasons.ts";

const ROW_COUNT = 16;
/** A stream that lacks a batch for this long after the status has reported it is out of date, and is opened again. */
const MAX_STREAM_LAG_MS = 1500;
const MIN_STREAM_LIFETIME_MS = 4000;

type CertifiedRound = Certificate & { sealStatus?: string };
type Round = CertifiedRound | LeaderlessRound;

/** Follows the event stream, and keeps its latest ROW_COUNT rounds. */
export class RoundTable {
  latestCertificate?: Certificate;
  #rounds: Round[] = [];
  /** A row stays the same element while its round is shown. */
  readonly #rows = new WeakMap<Round, HTMLTableRowElement>();
  readonly #body = getElement<HTMLTableSectionElement>("rounds");
  #stream?: { source: EventSource; openedAt: number };
  /** A batch that the status has reported and the stream has not delivered. */
  #awaited?: { batch: number; reportedAt: number };
  /** A touched element matches :hover until the next touch. */
  #isTouched = false;

  constructor(private readonly onCertificate: () => void) {
    this.#body.addEventListener("pointerdown", ({ pointerType }) => (this.#isTouched = pointerType === "touch"));
    this.#body.addEventListener("pointermove", ({ pointerType }) => (this.#isTouched = pointerType === "touch"));
  }

  /** hasLeft is set if the node's member has left the network, so that the node cannot tell whether a round is leaderless. */
  updateRounds(status: Status, { waits, members }: Overview, hasLeft: boolean): void {
    if (hasLeft) this.#rounds = this.#rounds.filter((round) => "batch" in round || round.final);
    const now = performance.now();
    const deliveredBatch = this.latestCertificate?.batch ?? 0;
    if (deliveredBatch >= (this.#awaited?.batch ?? 0)) this.#awaited = status.batch > deliveredBatch ? { batch: status.batch, reportedAt: now } : undefined;
    const lagMs = now - (this.#awaited?.reportedAt ?? now);
    const isBehind = lagMs > MAX_STREAM_LAG_MS;
    if (isBehind && now - (this.#stream?.openedAt ?? now) > MIN_STREAM_LIFETIME_MS) this.closeStream();
    this.#stream ??= { source: this.#openStream(waits.find(({ batch }) => batch > status.batch - ROW_COUNT)?.batch ?? status.batch), openedAt: now };

    // Rows must not move between aiming at a link and activating it.
    const isHeld = this.#body.matches(":has(:focus-visible)") || (!this.#isTouched && this.#body.matches(":hover"));
    if (!isHeld) this.#renderRows(status, waits);
    this.#body.classList.toggle("outdated", isBehind);
    getElement("round-note").classList.toggle("warning", isBehind || isHeld);
    const coordinator = members.find(({ id }) => id === status.coordinator)?.name ?? "";
    if (isBehind) setContent("round-note", `Out of date: no event for ${formatAge(lagMs)}`);
    else if (isHeld) setContent("round-note", "Held while the pointer or focus is in the table");
    else if (status.coordinator === NO_MEMBER) setContent("round-note", `Round ${formatInteger(status.round)}`);
    else setContent("round-note", `Round ${formatInteger(status.round)}, coordinator\u00a0`, createMemberLabel(coordinator, status.coordinator));
  }

  closeStream(): void {
    this.#stream?.source.close();
    this.#stream = undefined;
  }

  #openStream(fromBatch: number): EventSource {
    const source = new EventSource(`v1/events?from_batch=${fromBatch}`);
    // The browser's own reconnection would replay every batch of an outage.
    source.addEventListener("error", () => this.closeStream());
    source.addEventListener("leaderless", (event) => this.#addRound(JSON.parse(event.data)));
    source.addEventListener("certificate", (event) => {
      const certificate: Certificate = JSON.parse(event.data);
      if (certificate.batch <= (this.latestCertificate?.batch ?? 0)) return;
      // The table has no gap: after missed batches it starts again.
      if (this.latestCertificate && certificate.batch > this.latestCertificate.batch + 1) this.#rounds = [];
      this.latestCertificate = certificate;
      this.#addRound(certificate);
      this.onCertificate();
    });
    const handleSeal = (event: MessageEvent) => {
      const seal: Seal = JSON.parse(event.data);
      for (const round of this.#rounds) if ("batch" in round && round.batch === seal.batch) round.sealStatus = seal.status;
    };
    for (const name of ["seal", "early_seal"]) source.addEventListener(name, handleSeal);
    return source;
  }

  #renderRows(status: Status, waits: BatchWait[]): void {
    const rows = this.#rounds.map((round) => {
      const row = this.#rows.get(round) ?? createRow(round);
      this.#rows.set(round, row);
      if ("batch" in round) {
        const wait = waits.find(({ batch }) => batch === round.batch);
        setContent(row.querySelector(".wait")!, wait ? formatDuration(wait.wait_ms) : "–");
        setContent(row.querySelector(".seal")!, round.sealStatus ?? "–");
      } else if (!round.final) {
        // The event has the reason at the start of a stall, and the status has the present one.
        setContent(row.querySelector(".leaderless")!, `No leader so far. ${describeReason(status.state === "stalled" ? status.reason : round.reason)}`);
      }
      return row;
    });
    for (const row of [...this.#body.rows]) if (!rows.includes(row)) row.remove();
    for (const [index, row] of rows.entries()) if (this.#body.rows[index] !== row) this.#body.insertBefore(row, this.#body.rows[index] ?? null);
  }

  #addRound(added: Round): void {
    const others = this.#rounds.filter(({ round }) => round !== added.round);
    this.#rounds = [added, ...others].sort((a, b) => b.round - a.round).slice(0, ROW_COUNT);
  }
}

function createRow(round: Round): HTMLTableRowElement {
  const number = createElement("td", { class: "round" }, formatInteger(round.round));
  if (!("batch" in round)) {
    const text = round.final ? "Leaderless, proven by the next certificate" : "";
    return createElement("tr", {}, number, createElement("td", { colspan: 6, class: "leaderless warning" }, text));
  }
  const contents = {
    batch: createElement("a", { href: `v1/batches/${round.batch}`, download: `batch-${round.batch}.json` }, formatInteger(round.batch)),
    leader: createMemberLabel(round.leader_name, round.leader),
    time: formatTimeOfDay(round.time),
    signers: formatInteger(round.signer_count),
    wait: "",
    seal: "",
  };
  return createElement("tr", {}, number, ...Object.entries(contents).map(([name, content]) => createElement("td", { class: name }, content)));
}
