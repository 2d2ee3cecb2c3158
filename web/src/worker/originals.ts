import { computeFileDigest } from "../../../verifier/src/index.ts";
import type { FileVerdict } from "./files.ts";

const CHUNK_SIZE = 4 << 20;

interface CheckedFile {
  file: File;
  verdict: FileVerdict;
  /** Those that the file stamps or seals, if it is valid. */
  digests: readonly Uint8Array[];
  isDocument: boolean;
}

async function* readChunks(file: File): AsyncIterable<Uint8Array> {
  for (let offset = 0; offset < file.size; offset += CHUNK_SIZE) yield new Uint8Array(await file.slice(offset, offset + CHUNK_SIZE).arrayBuffer());
}

/** Compares each file with the digests of the others, and updates the verdicts of both. A document keeps its outcome, because anyone can stamp a forged one. */
export async function compareOriginals(files: CheckedFile[]): Promise<void> {
  const proofs = files.filter(({ digests }) => digests.length > 0);
  const unmatchedProofs = new Set(proofs);
  for (const { file, verdict, isDocument } of proofs.length > 0 ? files : []) {
    const actual = await computeFileDigest(readChunks(file));
    const matches = proofs.filter(({ digests }) => digests.some((digest) => digest.every((byte, index) => byte === actual[index])));
    for (const proof of matches) {
      proof.verdict.text += `\nIt is for the dropped file ${JSON.stringify(file.name)}.`;
      unmatchedProofs.delete(proof);
    }
    const matchText = `It is the original of ${matches.map((proof) => JSON.stringify(proof.file.name)).join(", ")}.`;
    if (isDocument || verdict.outcome === "valid") verdict.text += matches.length > 0 ? `\n${matchText}` : "";
    else if (matches.length > 0) [verdict.outcome, verdict.text] = ["matched", `${matchText} It is no Laketon document, so its content is not verified.`];
    else [verdict.outcome, verdict.text] = ["mismatched", "It is no Laketon document, and no dropped receipt, seal or entry proof has its SHA-256 digest."];
  }
  for (const { verdict } of unmatchedProofs) verdict.text += "\nNo original matches it. Drop the two files together to compare them.";
}
