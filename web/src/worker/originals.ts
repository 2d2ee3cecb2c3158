import { computeFileDigest } from "../../../verifier/src/index.ts";
import { formatError } from "../format.ts";
import type { FileVerdict } from "./files.ts";

const CHUNK_SIZE = 4 << 20;

export interface CheckedFile {
  file: File;
  verdict: FileVerdict;
  /** The documents of a valid file that stamp or seal digests. */
  claims: readonly { digests: readonly Uint8Array[]; summary: string }[];
  isDocument: boolean;
  /** The file only encloses documents. */
  isContainer?: boolean;
}

async function* readChunks(file: File): AsyncIterable<Uint8Array> {
  for (let offset = 0; offset < file.size; offset += CHUNK_SIZE) yield new Uint8Array(await file.slice(offset, offset + CHUNK_SIZE).arrayBuffer());
}

/** Compares each file with the digests of the others, and updates the verdicts of both. A document keeps its outcome, because anyone can stamp a forged one. */
export async function compareOriginals(files: CheckedFile[]): Promise<void> {
  const proofs = files.filter(({ claims }) => claims.length > 0);
  const unmatchedProofs = new Set(proofs);
  let hasUnreadableFile = false;
  for (const { file, verdict, isDocument, isContainer } of proofs.length > 0 ? files : []) {
    const actual = await computeFileDigest(readChunks(file)).catch((error) => {
      [verdict.outcome, verdict.text, hasUnreadableFile] = ["failed", formatError(error), true];
    });
    if (!actual) continue;
    const findClaim = ({ claims }: CheckedFile) => claims.find(({ digests }) => digests.some((digest) => digest.every((byte, index) => byte === actual[index])));
    const matches = proofs.filter(findClaim);
    for (const proof of matches) {
      proof.verdict.text += `\nIt is for the dropped file ${JSON.stringify(file.name)}${proof.claims.length > 1 ? `, by this document: ${findClaim(proof)!.summary}` : "."}`;
      unmatchedProofs.delete(proof);
    }
    const matchText = `It is the original of ${matches.map((proof) => JSON.stringify(proof.file.name)).join(", ")}.`;
    if (isContainer && verdict.outcome === "refused" && matches.length > 0) [verdict.outcome, verdict.text] = ["failed", `${matchText} The Laketon documents inside it are not checked: drop them as files of their own.`];
    else if (isDocument || verdict.outcome === "valid") verdict.text += matches.length > 0 ? `\n${matchText}` : "";
    else if (matches.length > 0) [verdict.outcome, verdict.text] = ["matched", `${matchText} It is no Laketon document, so its content is not verified.`];
    else [verdict.outcome, verdict.text] = ["mismatched", "It is no Laketon document, and no dropped receipt, seal or entry proof has its SHA-256 digest."];
  }
  for (const { verdict } of hasUnreadableFile ? [] : unmatchedProofs) {
    verdict.text += `\nNo original matches it${files.length > 1 ? ": it is for none of the dropped files." : ". Drop the two files together to compare them."}`;
  }
}
