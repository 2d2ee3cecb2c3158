import { isBundle } from "../../../verifier/src/bundle/records.ts";
import { decodeText } from "../../../verifier/src/document/text.ts";
import { MAX_DOCUMENT_SIZE, type Verdict, verifyBundle, verifyDocuments, verifySameHistory } from "../../../verifier/src/index.ts";
import { formatError } from "../format.ts";
import { readContent, type Trust } from "./trust.ts";

export interface FileVerdict {
  fileName: string;
  /** "loaded" is a genesis or checkpoint that is now in use. "failed" says nothing about the document. */
  outcome: "valid" | "refused" | "loaded" | "failed";
  text: string;
}

/** It holds about 1,900 certificates, which take a browser most of a minute. */
const MAX_BUNDLE_SIZE = 1 << 20;
const HANDOVERS_TIMEOUT_MS = 2000;
const MAX_LINE_COUNT = 20;
const GENESIS_RANK = -2;
const CHECKPOINT_RANK = -1;

/** Only selects the order and the function of verification; the verifier parses the file again, strictly. */
async function computeRank(file: File): Promise<number> {
  const text = decodeText((await readContent(file).catch(() => new Uint8Array())).subarray(0, MAX_DOCUMENT_SIZE));
  const type = /"type"\s*:\s*"(\w+)"/.exec(text)?.[1];
  if (type === "checkpoint") return CHECKPOINT_RANK;
  if (type === "genesis" || (!text.includes('"encoded"') && /genesis/i.test(file.name))) return GENESIS_RANK;
  return Number(/"member_set_number"\s*:\s*(\d{1,10})/.exec(text)?.[1] ?? Number.MAX_SAFE_INTEGER);
}

async function verifyFile(trust: Trust, file: File): Promise<Verdict[]> {
  const [content, store] = [await readContent(file), await trust.loadStore()];
  if (isBundle(content) && file.size > MAX_BUNDLE_SIZE) throw new Error('This audit bundle is too large for a browser. Check it with "laketon audit".');
  const verdicts = isBundle(content) ? [verifyBundle(store, content)] : verifyDocuments(store, content).map(({ verdict }) => verdict);
  for (const verdict of verdicts) if (verdict.isValid) trust.store = verdict.store;
  return verdicts;
}

function summarizeFile(fileName: string, verdicts: Verdict[], success: FileVerdict["outcome"]): FileVerdict {
  const reasons = verdicts.flatMap((verdict) => (verdict.isValid ? [] : verdict.reason));
  const lines = reasons.length > 0 ? reasons : verdicts.flatMap((verdict) => (verdict.isValid ? verdict.summary.split("\n") : []));
  const omitted = lines.splice(MAX_LINE_COUNT);
  return { fileName, outcome: reasons.length > 0 ? "refused" : success, text: lines.join("\n") + (omitted.length > 0 ? `\n… and ${omitted.length} more` : "") };
}

/** Verifies the files of one drop: a genesis first, then a checkpoint, then handovers in their order, then the rest, and last that all fit one history. */
export async function verifyFiles(trust: Trust, files: File[], isNodeReachable: boolean): Promise<{ verdicts: FileVerdict[]; caveat: string }> {
  const verdicts: FileVerdict[] = [];
  const ranks = new Map<File, number>();
  for (const file of files) ranks.set(file, await computeRank(file));
  for (const [file, rank] of [...ranks].filter(([, rank]) => rank < 0).sort(([, first], [, second]) => first - second)) {
    verdicts.push(summarizeFile(file.name, [trust.replaceGenesis(file.name, await readContent(file), rank === CHECKPOINT_RANK)], "loaded"));
    ranks.delete(file);
  }
  const reportFailure = (file: File, error: unknown) => verdicts.push({ fileName: file.name, outcome: "failed", text: formatError(error) });
  await trust.loadStore().catch((error) => ranks.forEach((_, file) => reportFailure(file, error)));
  if (!trust.store || ranks.size === 0) return { verdicts, caveat: "" };

  const hasHandovers = isNodeReachable
    && (await trust.useClient({ requestTimeoutMillis: HANDOVERS_TIMEOUT_MS }, (client) => client.followHandovers()).then(() => true, () => false));
  const checked = new Map<File, Verdict[]>();
  for (const [file] of [...ranks].sort(([, first], [, second]) => first - second)) {
    await verifyFile(trust, file).then((results) => checked.set(file, results), (error) => reportFailure(file, error));
  }
  const remaining = verifySameHistory(trust.store, [...checked.values()].flat());
  for (const [file, { length }] of checked) verdicts.push(summarizeFile(file.name, remaining.splice(0, length), "valid"));
  return { verdicts, caveat: hasHandovers ? "" : "(the node supplied no handovers, so keys that were retired since would still count)" };
}
