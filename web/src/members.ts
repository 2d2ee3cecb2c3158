import { NO_MEMBER, type Member, type Status } from "./api.ts";
import { createElement, createName, getElement, joinNames, setContent } from "./dom.ts";

const STATE_LABELS = { signing: "Signing", reserve: "In reserve", absent: "Absent", accused: "Accused", convicted: "Convicted" };
type MemberState = keyof typeof STATE_LABELS;
const EXPLANATION =
  "A certificate needs only a quorum's votes; the other members are in reserve. An absent member has no link to this node, does not answer or cannot vote. This node is outlined.";
/** The grid shows names while it has at most this many cells. */
const MAX_NAMED_COUNT = 32;

function classifyMember(member: Member): MemberState {
  if (member.convicted) return "convicted";
  if (member.accused) return "accused";
  if (!member.can_vote) return "absent";
  return member.signed ? "signing" : "reserve";
}

function describeMember(member: Member, status: Status): string {
  const facts = [
    STATE_LABELS[classifyMember(member)],
    ...(status.member === NO_MEMBER ? [] : [member.id === status.member ? "this node" : member.linked ? "linked to this node" : "no link to this node"]),
    ...(member.can_vote ? [] : ["cannot vote"]),
    member.signed ? "signed the latest certificate" : "not in the latest certificate",
    ...(member.id === status.coordinator ? ["coordinator"] : []),
  ];
  return `(member ${member.id}): ${facts.join(" · ")}`;
}

function createSymbol(): HTMLElement {
  return createElement("span", { class: "symbol", "aria-hidden": "true" });
}

export class MemberGrid {
  readonly #grid = getElement("members");
  readonly #filter = getElement<HTMLInputElement>("member-filter");
  #latest?: { members: Member[]; status: Status };
  #hoveredCell: Element | null = null;

  constructor() {
    this.#filter.addEventListener("input", () => this.#renderSelection());
    document.addEventListener("pointerover", (event) => {
      this.#hoveredCell = (event.target as Element).closest("#members li");
      this.#renderSelection();
    });
  }

  renderMembers(members: Member[], status: Status): void {
    if (members.length !== this.#grid.childElementCount) {
      this.#grid.replaceChildren(...members.map(() => createElement("li", {}, createSymbol(), createName(""))));
    }
    this.#latest = { members, status };
    for (const [index, member] of members.entries()) {
      const cell = this.#grid.children[index] as HTMLElement;
      cell.dataset.state = classifyMember(member);
      cell.classList.toggle("self", member.id === status.member);
      cell.ariaLabel = `${member.name} ${describeMember(member, status)}`;
      if (cell.textContent !== member.name) cell.lastChild!.textContent = member.name;
    }
    const groups = Object.entries(STATE_LABELS).map(([state, label]) => ({
      state,
      label,
      // An accused or convicted member still votes, so it can be absent too.
      names: members.filter((member) => (state === "absent" ? !member.can_vote : classifyMember(member) === state)).map((member) => member.name),
    }));
    setContent("legend", ...groups.map(({ state, label, names }) =>
      createElement("li", { "data-state": state }, createSymbol(), label, createElement("strong", {}, String(names.length)))));
    const exceptions = groups.filter(({ state, names }) => state !== "signing" && state !== "reserve" && names.length > 0);
    setContent("member-exceptions", ...exceptions.flatMap(({ label, names }) =>
      [createElement("dt", {}, label), createElement("dd", {}, ...joinNames(names))]));
    this.#renderSelection();
  }

  /** Applies the filter, and describes the hovered member or else the filter's best match. */
  #renderSelection(): void {
    if (!this.#latest) return;
    const { members, status } = this.#latest;
    const query = this.#filter.value.trim().toLowerCase();
    const cells = [...this.#grid.children] as HTMLElement[];
    const matches = members.filter((member, index) => {
      const isMatch = String(member.id) === query || member.name.toLowerCase().includes(query);
      cells[index]!.hidden = !isMatch;
      return isMatch;
    });
    this.#grid.classList.toggle("named", matches.length <= MAX_NAMED_COUNT);
    const bestMatch = query ? (matches.find((member) => String(member.id) === query) ?? matches[0]) : undefined;
    const selected = members.find((_, index) => cells[index] === this.#hoveredCell) ?? bestMatch;
    if (selected) setContent("member-detail", createName(selected.name), ` ${describeMember(selected, status)}`);
    else setContent("member-detail", query ? "No member matches." : EXPLANATION);
  }
}
