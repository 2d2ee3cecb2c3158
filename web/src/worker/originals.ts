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

/** Compares each file that is no valid document with the digests of the others, and updates the verdicts of both. */
export async function compareOriginals(files: CheckedFile[]): Promise<void> {
  const proofs = files.filter(({ digests }) => digests.length > 0);
  const unmatchedProofs = new Set(proofs);
  for (const { file, verdict, isDocument } of files) {
    if (proofs.length === 0 || verdict.outcome === "valid") continue;
    const actual = await computeFileDigest(readChunks(file));
    const matches = proofs.filter(({ digests }) => digests.some((digest) => digest.every((byte, index) => byte === actual[index])));
    for (const proof of matches) {
      proof.verdict.text += `\nIt is for the dropped file ${JSON.stringify(file.name)}.`;
      unmatchedProofs.delete(proof);
    }
    if (matches.length > 0) [verdict.outcome, verdict.text] = ["matched", `It is the original of ${matches.map((proof) => JSON.stringify(proof.file.name)).join(", ")}.`];
    else if (!isDocument) [verdict.outcome, verdict.text] = ["mismatched", "It is no Laketon document, and no dropped receipt, seal or entry proof has its SHA-256 digest."];
  }
  for (const { verdict } of unmatchedProofs) verdict.text += "\nNo original matches it. Drop the two files together to compare them.";
}
