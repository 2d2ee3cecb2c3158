import { type Certificate, type Client, InvalidAnswerError, NodesError, ProblemError, type Round, type Seal } from "../../../verifier/src/client/index.ts";
import { parseTime } from "../../../verifier/src/document/time.ts";
import { formatError } from "../format.ts";
import type { Trust } from "./trust.ts";

export interface Query {
  key: "batch" | "round" | "time";
  text: string;
}

export interface Finding {
  outcome: "valid" | "refused" | "failed" | "malformed";
  text: string;
  /** The batch of that number, round or slot, if there is one. */
  certificate?: Certificate;
  seal?: Seal;
  sealFailure?: string;
  /** A file for `laketon verify`. */
  proof?: string;
}

const PROBLEM_DESCRIPTIONS = new Map([
  ["batch-not-found", "This node knows no such batch."],
  ["batch-pruned", "This node no longer keeps that batch. Ask a node with a full archive."],
  ["catching-up", "This node does not hold that batch now. Try again, or ask another node."],
]);

function parseNumber(text: string): number {
  if (!/^(\d+|\d{1,3}([, _]\d{3})+)$/.test(text.trim())) throw new Error("Enter a whole number, such as 8412 or 8,412.");
  const value = Number(text.replace(/\D/g, ""));
  if (value < 1 || !Number.isSafeInteger(value)) throw new Error(`Enter a number from 1 to ${Number.MAX_SAFE_INTEGER}.`);
  return value;
}

async function resolveQuery(client: Client, key: Query["key"], value: number): Promise<{ text: string; certificate?: Certificate; documents: (Certificate | Round)[] }> {
  if (key === "batch") {
    const certificate = await client.getBatch(value);
    return { text: "", certificate, documents: [certificate] };
  }
  if (key === "round") {
    const answer = await client.getRound(value);
    if (!answer) throw new Error("That round is not decided yet, as far as this node knows.");
    const { round, certificate } = answer;
    if (answer.status === "certified") return { text: "", certificate, documents: [answer] };
    return { text: `Round ${round} had no batch and no leader. The next batch was ${certificate.batch}, in round ${certificate.round}.`, documents: [answer] };
  }
  const instantUnixMs = value;
  const { certificate, next, summary } = await client.getBatchAt(new Date(instantUnixMs));
  if (!next) return { text: summary, certificate, documents: [certificate] };
  return { text: summary, certificate: next.slot_start_unix_ms <= instantUnixMs ? next : undefined, documents: [certificate, next] };
}

export async function findBatch(trust: Trust, query: Query): Promise<Finding> {
  let value: number;
  try {
    value = query.key === "time" ? Number(parseTime(query.text)) : parseNumber(query.text);
  } catch (error) {
    return { outcome: "malformed", text: formatError(error) };
  }
  return trust.useClient({}, async (client): Promise<Finding> => {
    // Without the later handovers, a certificate that is forged with retired keys would verify.
    await client.followHandovers();
    const { text, certificate, documents } = await resolveQuery(client, query.key, value);
    let sealFailure;
    const seal = certificate && (await client.getSeal(certificate.batch).catch((error) => void (sealFailure = formatError(error))));
    return { outcome: "valid", text, certificate, seal, sealFailure, proof: await client.encodeWithHandovers([...documents, ...(seal ? [seal] : [])]) };
  }).catch((error) => {
    const cause: unknown = error instanceof NodesError ? error.errors[0] : error;
    const description = cause instanceof ProblemError && PROBLEM_DESCRIPTIONS.get(cause.code);
    return { outcome: cause instanceof InvalidAnswerError ? "refused" : "failed", text: (description ? `${description}\n` : "") + formatError(cause) };
  });
}
