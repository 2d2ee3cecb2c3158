// Every string enters the document as a text node or an attribute value, never as markup.

export type Child = Node | string;
type Attributes = Record<string, string | number>;

export function getElement<Result extends Element = HTMLElement>(id: string): Result {
  return document.querySelector<Result>(`#${id}`)!;
}

function fillElement<Result extends Element>(element: Result, attributes: Attributes, children: Child[]): Result {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

export function createElement<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, attributes: Attributes, ...children: Child[]) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag: keyof SVGElementTagNameMap, attributes: Attributes, ...children: Child[]) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Isolates name, so that right-to-left text does not reorder its surroundings. */
export function createName(name: string): HTMLElement {
  return createElement("bdi", {}, name);
}

/** The number of words at the end of a name that stay visible. Long names tend to share their beginning. */
const KEPT_WORD_COUNT = 2;

/** Returns a label of one line, so that a long name moves nothing. It shortens the middle of name, and never id. */
export function createMemberLabel(name: string, id: number): HTMLElement {
  const words = name.split(/(?= )/);
  const parts = [words.slice(0, -KEPT_WORD_COUNT), words.slice(-KEPT_WORD_COUNT)].map((part) => createElement("span", {}, part.join("")));
  return createElement("span", { class: "member-label", title: name }, createElement("bdi", {}, ...parts), createElement("span", { class: "note" }, ` #${id}`));
}

export function createDownloadLink(fileName: string, content: string): HTMLElement {
  return createElement("a", { href: `data:application/json,${encodeURIComponent(content)}`, download: fileName }, "Download");
}

export function joinNames(names: string[]): Child[] {
  return names.flatMap((name) => [", ", createName(name)]).slice(1);
}

/** Leaves equal content in place, which preserves a selection and does not repeat a screen reader's announcement. */
export function setContent(target: Element | string, ...children: Child[]): void {
  const element = typeof target === "string" ? getElement(target) : target;
  const updated = fillElement(element.cloneNode() as Element, {}, children.filter((child) => child !== ""));
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}
