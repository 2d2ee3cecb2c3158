import { fetchJSON } from "./api.ts";
import { type Child, createElement, getElement, setContent } from "./dom.ts";
import { formatDuration, formatError, formatInteger } from "./format.ts";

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
/** Its explanation is fetched again, because that of a stall changes. */
let explainedBatch: number | undefined;

/** Returns the node's unsigned explanation of batch. */
async function createExplanation(batch: number): Promise<Child> {
  try {
    const trace = await fetchJSON<{ explanation: { label: string; text: string }[] }>(`v1/traces/${batch}`, REQUEST_TIMEOUT_MS);
    const rows = trace.explanation.flatMap(({ label, text }) => [createElement("dt", {}, label), createElement("dd", {}, text)]);
    return rows.length > 0 ? createElement("dl", { class: "facts" }, ...rows) : `This node lacks the batch before ${batch}.`;
  } catch (error) {
    if (error instanceof Error && error.cause instanceof Response && error.cause.status === 404) return `This node serves no trace of batch ${batch}.`;
    return `No explanation of batch ${batch}: ${formatError(error)}`;
  }
}

async function showExplanation(batch: number): Promise<void> {
  explainedBatch = batch;
  const explanation = await createExplanation(batch);
  if (batch === explainedBatch) setContent("explanation", explanation);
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
  if (explainedBatch !== undefined) void showExplanation(explainedBatch);
  const answer = await fetchJSON<{ late_batches: LateBatch[] }>("v1/traces", REQUEST_TIMEOUT_MS).catch(() => undefined);
  // Replacing the rows would take the keyboard focus away.
  if (!answer || getElement("late-batches").querySelector(":focus-visible")) return;
  setContent("late-batches", ...answer.late_batches.slice(0, ROW_COUNT).map((late) => {
    const dueTime = new Date(late.due_unix_ms).toISOString().slice(0, 19).replace("T", " ");
    const text = ` ${dueTime} UTC, ${late.delivered ? formatDuration(late.wait_ms) : "stalled"}, late step: ${late.late_step?.step ?? "unknown"}`;
    return createElement("p", {}, createElement("button", { type: "button", value: late.batch }, formatInteger(late.batch)), text);
  }));
}
