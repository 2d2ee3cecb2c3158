import { fetchJSON } from "./api.ts";
import { type Child, createElement, setContent } from "./dom.ts";
import { formatDuration, formatInteger } from "./format.ts";

const ROW_COUNT = 8;
const UPDATE_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 2000;

interface LateBatch {
  batch: number;
  due_unix_ms: number;
  wait_ms: number;
  delivered: boolean;
  late_step?: { step: string };
}

let updatedAt = -Infinity;

/** Returns the node's unsigned explanation of batch, or nothing if it has no trace. */
async function createExplanation(batch: number): Promise<Child[]> {
  const trace = await fetchJSON<{ explanation: { label: string; text: string }[] }>(`v1/traces/${batch}`, REQUEST_TIMEOUT_MS).catch(() => undefined);
  const rows = trace?.explanation.flatMap(({ label, text }) => [createElement("dt", {}, label), createElement("dd", {}, text)]);
  return rows?.length ? [createElement("dl", { class: "facts" }, ...rows)] : [];
}

async function showExplanation(batch: number): Promise<void> {
  const explanation = await createExplanation(batch);
  setContent("explanation", ...(explanation.length ? explanation : [`This node serves no trace of batch ${batch}.`]));
}

export function listenForExplanations(list: HTMLElement, form: HTMLFormElement): void {
  list.addEventListener("click", ({ target }) => {
    if (target instanceof HTMLButtonElement) void showExplanation(Number(target.value));
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    void showExplanation(form.querySelector("input")!.valueAsNumber);
  });
}

export async function updateLateBatches(): Promise<void> {
  if (performance.now() < updatedAt + UPDATE_INTERVAL_MS) return;
  updatedAt = performance.now();
  const answer = await fetchJSON<{ late_batches: LateBatch[] }>("v1/traces", REQUEST_TIMEOUT_MS).catch(() => undefined);
  if (!answer) return;
  setContent("late-batches", ...answer.late_batches.slice(0, ROW_COUNT).map((late) => {
    const dueTime = new Date(late.due_unix_ms).toISOString().slice(0, 19).replace("T", " ");
    const text = ` ${dueTime} UTC, ${late.delivered ? formatDuration(late.wait_ms) : "stalled"}, late step: ${late.late_step?.step ?? "unknown"}`;
    return createElement("p", {}, createElement("button", { type: "button", value: late.batch }, formatInteger(late.batch)), text);
  }));
}
