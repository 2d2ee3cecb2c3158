import type { Certificate } from "./api.ts";
import { type Child, createDownloadLink, createElement, createName, getElement, setContent } from "./dom.ts";
import { formatDuration, formatError, formatInteger } from "./format.ts";
import { OUTCOME_LABELS } from "./verification.ts";
import type { Verifier } from "./verifier.ts";
import type { Finding, Query } from "./worker/lookup.ts";

const FINDING_LABELS = { ...OUTCOME_LABELS, failed: "No answer", malformed: "Input error" };
const PLACEHOLDERS = { batch: "8412", round: "8420", time: "2027-01-01 09:30:00 UTC" };

function describeSeal({ seal, sealFailure }: Finding): Child[] {
  if (!seal) return [sealFailure ? `Unknown: ${sealFailure}` : "Open: this node presents no final outcome yet."];
  const recorded = `Batch ${formatInteger(seal.certificate_batch)} recorded that.`;
  return seal.status === "void" ? [`Void. ${recorded}`] : [`Sealed. ${recorded} `, createElement("code", {}, seal.digest)];
}

function listFacts(certificate: Certificate, finding: Finding): Record<string, Child[]> {
  return {
    Batch: [`${formatInteger(certificate.batch)}, in round ${formatInteger(certificate.round)}, with ${certificate.signer_count} signers`],
    Leader: [createName(certificate.leader_name), ` (member ${certificate.leader})`],
    Time: [`${certificate.time} ±${formatDuration(certificate.max_time_error_ms)}`],
    Seal: describeSeal(finding),
  };
}

/** Finds a past batch. The query is in the URL's fragment, so that a link repeats it. */
export class LookupPanel {
  readonly #key = getElement<HTMLSelectElement>("lookup-key");
  readonly #text = getElement<HTMLInputElement>("lookup-text");
  #latestQuery?: Query;

  constructor(private readonly verifier: Verifier) {
    this.#key.addEventListener("change", () => this.#updatePlaceholder());
    getElement("lookup").addEventListener("submit", (event) => {
      event.preventDefault();
      history.replaceState(null, "", `#${new URLSearchParams({ [this.#key.value]: this.#text.value })}`);
      void this.#runQuery();
    });
    addEventListener("hashchange", () => this.#readFragment());
    this.#readFragment();
  }

  #updatePlaceholder(): void {
    this.#text.placeholder = PLACEHOLDERS[this.#key.value as Query["key"]];
  }

  #readFragment(): void {
    const [[key, text] = ["", ""]] = new URLSearchParams(location.hash.slice(1));
    if (Object.hasOwn(PLACEHOLDERS, key)) {
      [this.#key.value, this.#text.value] = [key, text];
      void this.#runQuery();
    }
    this.#updatePlaceholder();
  }

  async #runQuery(): Promise<void> {
    const query = { key: this.#key.value as Query["key"], text: this.#text.value };
    this.#latestQuery = query;
    setContent("lookup-result", this.verifier.describeProgress());
    const finding = await this.verifier.runJob({ kind: "lookup", query }).catch((error): Finding => ({ outcome: "failed", text: formatError(error) }));
    if (query !== this.#latestQuery) return;
    const { outcome, text, certificate, proof } = finding;
    const facts = {
      ...(certificate && listFacts(certificate, finding)),
      ...(proof && { Proof: [createDownloadLink(`${query.key}-${query.text.replace(/\W/g, "")}.json`, proof)] }),
    };
    setContent("lookup-result",
      createElement("p", { "data-verdict": outcome }, createElement("strong", {}, FINDING_LABELS[outcome]), " ",
        createElement("span", { class: "note" }, outcome === "failed" || outcome === "malformed" ? "" : this.verifier.describeBasis())),
      createElement("p", {}, text),
      createElement("dl", { class: "facts" }, ...Object.entries(facts).flatMap(([term, description]) => [createElement("dt", {}, term), createElement("dd", {}, ...description)])));
  }
}
