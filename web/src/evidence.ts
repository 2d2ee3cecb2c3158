import { type Evidence, fetchJSON, type Member, type Statement } from "./api.ts";
import { createDownloadLink, createElement, getElement, joinNames, setContent } from "./dom.ts";
import { formatCount, formatError, formatInteger } from "./format.ts";

const MAX_LISTED_NAME_COUNT = 5;

function describeConflict(first: Statement, second: Statement): string {
  const [firstNoun, secondNoun] = [first, second].map(({ type }) => (type === "proposal" || type === "seal" ? type : `${type} vote`));
  const statements = firstNoun === secondNoun ? `two conflicting ${firstNoun}s` : `a ${firstNoun} and a conflicting ${secondNoun}`;
  const position = first.round === null ? `for batch ${formatInteger(first.batch ?? 0)}` : `in round ${formatInteger(first.round)}`;
  return ` signed ${statements} ${position}.`;
}

/** Lists the node's proofs. It does not use the event stream, which a node ends after a fork. */
export class EvidenceList {
  #renderedIDs?: string;
  #isFetching = false;

  constructor(private readonly verifyFile: (file: File) => void) {}

  /** Fetches the proofs if the accused among members have changed. */
  async updateProofs(members: Member[]): Promise<void> {
    const ids = members.filter((member) => member.accused).map((member) => member.id).join();
    if (ids === this.#renderedIDs || this.#isFetching) return;
    this.#isFetching = true;
    try {
      await this.#renderProofs();
      this.#renderedIDs = ids;
    } catch (error) {
      this.#renderedIDs = undefined;
      setContent("evidence-summary", createElement("span", { class: "warning" }, `Out of date: ${formatError(error)}`));
    }
    this.#isFetching = false;
  }

  async #renderProofs(): Promise<void> {
    const { accused, proofs } = await fetchJSON<{ accused: number[]; proofs: Evidence[] }>("v1/evidence");
    const summary = `${formatCount(proofs.length, "proof")} against ${formatCount(accused.length, "member")}`;
    setContent("evidence-summary", proofs.length > 0 ? summary : "This node holds no proof against any member");
    getElement("evidence").replaceChildren(...proofs.map((proof) => this.#createItem(proof)));
  }

  #createItem(proof: Evidence): HTMLElement {
    const file = new File([JSON.stringify(proof)], `proof-member-${proof.accused[0]}.json`, { type: "application/json" });
    const omittedCount = proof.accused_names.length - MAX_LISTED_NAME_COUNT;
    const description = createElement("p", {},
      ...joinNames(proof.accused_names.slice(0, MAX_LISTED_NAME_COUNT)),
      omittedCount > 0 ? ` and ${formatCount(omittedCount, "other")}` : "",
      describeConflict(proof.first, proof.second));
    const link = createDownloadLink(file.name, JSON.stringify(proof));
    const button = createElement("button", { type: "button" }, "Verify");
    button.addEventListener("click", () => this.verifyFile(file));
    return createElement("li", {}, description, link, button);
  }
}
