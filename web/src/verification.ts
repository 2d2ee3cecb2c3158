import { createElement, createName, getElement, setContent } from "./dom.ts";
import { formatCount, formatError } from "./format.ts";
import type { Verifier } from "./verifier.ts";
import type { FileVerdict } from "./worker/files.ts";

const MAX_FILE_COUNT = 100;
/** Verdicts are listed in this order. */
export const OUTCOME_LABELS = { refused: "✗ Refused", mismatched: "✗ Not the original", failed: "Not checked", loaded: "Genesis loaded", valid: "✓ Valid", matched: "✓ Original" };

/** Shows the verdicts on the files of the latest drop. */
export class VerificationPanel {
  #latestFiles?: File[];

  constructor(private readonly verifier: Verifier) {
    const input = getElement<HTMLInputElement>("files");
    input.addEventListener("change", () => {
      void this.verifyFiles([...(input.files ?? [])]);
      input.value = "";
    });
    for (const eventName of ["dragover", "dragleave", "drop"] as const) {
      document.addEventListener(eventName, (event) => {
        event.preventDefault();
        document.body.classList.toggle("dragging", eventName === "dragover");
        if (eventName === "drop") void this.verifyFiles([...(event.dataTransfer?.files ?? [])]);
      });
    }
  }

  async verifyFiles(files: File[]): Promise<void> {
    if (files.length === 0) return;
    this.#latestFiles = files;
    setContent("verdicts");
    setContent("verdict-summary", this.verifier.describeProgress());
    getElement("verdict-summary").scrollIntoView({ block: "center" });
    try {
      if (files.length > MAX_FILE_COUNT) throw new Error(`${files.length} files, expected at most ${MAX_FILE_COUNT}. Use "laketon verify" for more.`);
      const { verdicts, caveat } = await this.verifier.runJob({ kind: "files", files });
      if (files === this.#latestFiles) this.#renderVerdicts(verdicts, caveat);
    } catch (error) {
      if (files === this.#latestFiles) setContent("verdict-summary", `${OUTCOME_LABELS.failed}: ${formatError(error)}`);
    }
  }

  #renderVerdicts(verdicts: FileVerdict[], caveat: string): void {
    const groups = Object.entries(OUTCOME_LABELS)
      .map(([outcome, label]) => ({ outcome, label, listed: verdicts.filter((verdict) => verdict.outcome === outcome) }))
      .filter(({ listed }) => listed.length > 0);
    setContent("verdict-summary", `${formatCount(verdicts.length, "file")}: `,
      ...groups.flatMap(({ outcome, label, listed }) => [createElement("strong", { "data-verdict": outcome }, `${label} ${listed.length}`), " · "]),
      createElement("span", { class: "note" }, `${this.verifier.describeBasis()} ${caveat}`));
    setContent("verdicts", ...groups.flatMap(({ outcome, label, listed }) => listed.map(({ fileName, text }) =>
      createElement("li", { "data-verdict": outcome }, createElement("strong", {}, label), " ", createName(fileName), createElement("p", {}, text)))));
    getElement("verdicts").scrollTop = 0;
  }
}
