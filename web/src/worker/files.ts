import { isBundle } from "../../../verifier/src/bundle/records.ts";
import { decodeText } from "../../../verifier/src/document/text.ts";
import { MAX_DOCUMENT_SIZE, type TrustStore, type Verdict, verifyBundle, verifyFiles as verifyDocumentFiles, verifySameHistory } from "../../../verifier/src/index.ts";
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
  return 0;
}

async function readDroppedFile(file: File): Promise<Uint8Array> {
  const content = await readContent(file);
  if (isBundle(content) && file.size > MAX_BUNDLE_SIZE) throw new Error('This audit bundle is too large for a browser. Check it with "laketon audit".');
  // content is only the start of a larger file. Without line feeds it is one document, which the verifier refuses for its size.
  return file.size > MAX_DOCUMENT_SIZE ? content.fill(0x20) : content;
}

/** Returns the verdicts on each of contents. trust keeps their handovers only if all are valid. */
function verifyContents(trust: Trust, initialStore: TrustStore, contents: Uint8Array[]): Verdict[][] {
  const selectLongestStore = (verdicts: Verdict[]) =>
    verdicts.reduce((store, verdict) => (verdict.isValid && verdict.store.sets.length > store.sets.length ? verdict.store : store), initialStore);
  const bundles = contents.filter(isBundle).map((content) => verifyBundle(initialStore, content));
  const documents = verifyDocumentFiles(selectLongestStore(bundles), contents.filter((content) => !isBundle(content)));
  const files = contents.map((content) => (isBundle(content) ? bundles.splice(0, 1) : (documents.shift() ?? []).map(({ verdict }) => verdict)));
  const verdicts = verifySameHistory(initialStore, files.flat());
  if (verdicts.every(({ isValid }) => isValid)) trust.store = selectLongestStore(verdicts);
  return files.map(({ length }) => verdicts.splice(0, length));
}

function summarizeFile(fileName: string, verdicts: Verdict[], success: FileVerdict["outcome"]): FileVerdict {
  const reasons = verdicts.flatMap((verdict) => (verdict.isValid ? [] : verdict.reason));
  const lines = reasons.length > 0 ? reasons : verdicts.flatMap((verdict) => (verdict.isValid ? verdict.summary.split("\n") : []));
  const omitted = lines.splice(MAX_LINE_COUNT);
  return { fileName, outcome: reasons.length > 0 ? "refused" : success, text: lines.join("\n") + (omitted.length > 0 ? `\n… and ${omitted.length} more` : "") };
}

/** Verifies the files of one drop: a genesis first, then a checkpoint, then the rest, which must fit one history. */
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
  const contents = new Map<File, Uint8Array>();
  for (const file of ranks.keys()) await readDroppedFile(file).then((content) => contents.set(file, content), (error) => reportFailure(file, error));
  const checked = verifyContents(trust, await trust.loadStore(), [...contents.values()]);
  for (const file of contents.keys()) verdicts.push(summarizeFile(file.name, checked.shift() ?? [], "valid"));
  return { verdicts, caveat: hasHandovers ? "" : "(the node supplied no handovers, so keys that were retired since would still count)" };
}
