import { isBundle } from "../../../verifier/src/bundle/records.ts";
import { decodeText } from "../../../verifier/src/document/text.ts";
import { MAX_DOCUMENT_SIZE, type TrustStore, type Verdict, verifyBundle, verifyFiles as verifyDocumentFiles, verifySameHistory } from "../../../verifier/src/index.ts";
import { formatError } from "../format.ts";
import { type CheckedFile, compareOriginals } from "./originals.ts";
import { readContent, type Trust } from "./trust.ts";

export interface FileVerdict {
  fileName: string;
  /** "loaded" is a genesis or checkpoint that is now in use. "failed" says nothing about the document. The last two are for an original file. */
  outcome: "valid" | "refused" | "loaded" | "failed" | "matched" | "mismatched";
  text: string;
}

/** It holds about 1,900 certificates, which take a browser most of a minute. */
const MAX_BUNDLE_SIZE = 1 << 20;
const HANDOVERS_TIMEOUT_MS = 2000;
const MAX_LINE_COUNT = 20;
const TRUST_FILE_KINDS = new Map<string, Kind>([["genesis.json", "genesis"], ["checkpoint.json", "checkpoint"]]);

/** A container, such as a mail, a tar file or a report, encloses a document but is none. */
type Kind = "genesis" | "checkpoint" | "document" | "container" | "token" | "other";

const DOCUMENT_TYPE_PATTERN = /"type"\s*:\s*"(certificate|round|receipts?|seal|entry_proof|evidence|evidence_list|handovers?)"/i;
/** The DER object identifier id-ct-TSTInfo of RFC 3161, which follows a token's first few fields. */
const TOKEN_CONTENT_TYPE = "\x06\x0b\x2a\x86\x48\x86\xf7\x0d\x01\x09\x10\x01\x04";

function isJSONObject(text: string): boolean {
  try {
    return Object.keys(JSON.parse(text)).length > 0;
  } catch {
    return false;
  }
}

function isContainer(text: string): boolean {
  try {
    return !DOCUMENT_TYPE_PATTERN.test(JSON.stringify({ type: JSON.parse(text).type }));
  } catch {
    return !text.trimStart().startsWith("{");
  }
}

/** Only selects the function of verification; the verifier parses the file again, strictly. A malformed document must keep its kind, so this searches the text. */
async function classifyFile(file: File): Promise<{ kind: Kind; mayBeOriginal: boolean; hasDigest: boolean }> {
  const content = await readContent(file).catch(() => new Uint8Array());
  if (isBundle(content)) return { kind: "document", mayBeOriginal: false, hasDigest: false };
  if (content[0] === 0x30 && String.fromCharCode(...content.subarray(0, 256)).includes(TOKEN_CONTENT_TYPE)) return { kind: "token", mayBeOriginal: false, hasDigest: false };
  const rawText = decodeText(content.subarray(0, MAX_DOCUMENT_SIZE));
  const text = rawText.replace(/\\u(00[0-7][0-9a-f])/gi, (_, code: string) => String.fromCharCode(parseInt(code, 16)));
  const [type, hasEncoding] = [/"type"\s*:\s*"(\w+)"/.exec(text)?.[1], /"encoded"\s*:\s*"[0-9a-f]{32}/i.test(text)];
  if (type !== "checkpoint" && type !== "genesis" && (hasEncoding || /"header_hash"\s*:/.test(text)) && DOCUMENT_TYPE_PATTERN.test(text)) {
    return { kind: isContainer(rawText) ? "container" : "document", mayBeOriginal: false, hasDigest: /"type"\s*:\s*"(receipt|seal|entry_proof)"/.test(text) };
  }
  // The node's genesis must not stand in for an empty or damaged genesis or checkpoint of the user's.
  const namedKind = TRUST_FILE_KINDS.get(file.name);
  const kind = type === "checkpoint" || type === "genesis" ? type : namedKind ?? "other";
  const hasNetworkFields = hasEncoding || /"(network_id|identity_key)"\s*:\s*"[0-9a-f]{64}"/i.test(text);
  return { kind, mayBeOriginal: !hasNetworkFields && (!namedKind || isJSONObject(rawText)), hasDigest: false };
}

/** Beside a receipt, seal or entry proof, a "type" field or a name alone does not make an original file a genesis or a checkpoint. */
async function classifyFiles(files: File[], isNameDecisive: boolean): Promise<Map<File, Kind>> {
  const classified = [];
  for (const file of files) classified.push({ file, ...(await classifyFile(file)) });
  const mayHaveOriginal = classified.some(({ hasDigest }) => hasDigest);
  return new Map(classified.map(({ file, kind, mayBeOriginal }) => [file, mayHaveOriginal && mayBeOriginal && !(isNameDecisive && TRUST_FILE_KINDS.has(file.name)) ? "other" : kind]));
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
export async function verifyFiles(trust: Trust, files: File[], isNodeReachable: boolean, isNameDecisive = false): Promise<{ verdicts: FileVerdict[]; caveat: string }> {
  const kinds = await classifyFiles(files, isNameDecisive);
  const readFiles = (kind: string) => Promise.all(files.filter((file) => kinds.get(file) === kind).map(async (file) => ({ file, name: file.name, content: await readContent(file) })));
  const [genesisFiles, checkpointFiles] = [await readFiles("genesis"), await readFiles("checkpoint")];
  const loaded = trust.replaceGenesis(genesisFiles, checkpointFiles);
  const roots = [...genesisFiles, ...checkpointFiles].map(({ file }) => ({ file, verdict: summarizeFile(file.name, loaded.splice(0, 1), "loaded"), claims: [], isDocument: true }));
  const verdicts = roots.map(({ verdict }) => verdict);
  const remainingFiles = files.filter((file) => !roots.some((root) => root.file === file));
  const unreadFiles: CheckedFile[] = [];
  const reportFailure = (file: File, error: unknown) => {
    const verdict: FileVerdict = { fileName: file.name, outcome: "failed", text: formatError(error) };
    verdicts.push(verdict);
    unreadFiles.push({ file, verdict, claims: [], isDocument: true });
  };
  await trust.loadStore().catch((error) => remainingFiles.forEach((file) => reportFailure(file, error)));
  if (!trust.store || remainingFiles.length === 0) return { verdicts, caveat: "" };

  const hasHandovers = isNodeReachable
    && (await trust.useClient({ requestTimeoutMillis: HANDOVERS_TIMEOUT_MS }, (client) => client.followHandovers()).then(() => true, () => false));
  const contents = new Map<File, Uint8Array>();
  for (const file of remainingFiles) await readDroppedFile(file).then((content) => contents.set(file, content), (error) => reportFailure(file, error));
  const checked = verifyContents(trust, await trust.loadStore(), [...contents.values()]);
  const results = [...contents.keys()].map((file, index) => {
    const fileVerdicts = checked[index] ?? [];
    const verdict = summarizeFile(file.name, fileVerdicts, "valid");
    const claims = verdict.outcome === "valid" ? fileVerdicts.flatMap((valid) => (valid.isValid && valid.digests?.length ? [{ digests: valid.digests, summary: valid.summary }] : [])) : [];
    return { file, verdict, claims, isDocument: kinds.get(file) === "document" || kinds.get(file) === "container", isContainer: kinds.get(file) === "container" };
  });
  await compareOriginals([...roots, ...unreadFiles, ...results]);
  // A file of that name that is no original is the user's genesis or checkpoint, such as a failed download.
  if (results.some(({ file, verdict }) => TRUST_FILE_KINDS.has(file.name) && verdict.outcome !== "matched" && kinds.get(file) === "other")) return verifyFiles(trust, files, isNodeReachable, true);
  if ([...kinds.values()].includes("token")) {
    for (const { verdict } of results.filter(({ verdict, isDocument }) => !isDocument && (verdict.outcome === "refused" || verdict.outcome === "mismatched"))) {
      [verdict.outcome, verdict.text] = ["failed", 'This may be an RFC 3161 token or its original, which the page cannot check. Use "laketon verify --file".'];
    }
  }
  verdicts.push(...results.map(({ verdict }) => verdict));
  return { verdicts, caveat: hasHandovers ? "" : "(the node supplied no handovers of this network, so keys that were retired since would still count)" };
}
