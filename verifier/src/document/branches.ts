import { equalBytes } from '@noble/curves/utils.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import type { Verdict } from '../index.js';
import { findTrustedSet, openTerms, truncateStore, type TrustedSet, type TrustStore, UNKNOWN_SET_REASON } from '../protocol/trust-store.js';
import { RefusalError } from '../refusal.js';
import { summarizeEvidence } from './evidence.js';
import { Fields } from './fields.js';
import { parseJson } from './json.js';
import { decodeText } from './text.js';

/** Returns the member set that the first handover in content claims to name, or 0 if it has no well-formed handover. */
function readFirstSetNumber(content: Uint8Array): number {
  try {
    const fields = new Fields(parseJson(decodeText(content)));
    const type = fields.readText('type');
    const [first] = type === 'handovers' ? fields.readList('handovers', (value) => new Fields(value)) : type === 'handover' ? [fields] : [];
    return first?.readU32('member_set_number') ?? 0;
  } catch (error) {
    if (error instanceof RefusalError) return 0;
    throw error;
  }
}

/** Returns the first valid verdict with the index of its branch, or else the refusal of a branch that has the document's member set. */
function findVerdict(branches: readonly TrustStore[], verify: (branch: TrustStore) => Verdict): { verdict: Verdict; branchIndex: number } {
  let refusal: Verdict | undefined;
  for (const [branchIndex, branch] of branches.entries()) {
    const verdict = verify(branch);
    if (verdict.isValid) return { verdict, branchIndex };
    if (!refusal || !verdict.reason.includes(UNKNOWN_SET_REASON)) refusal = verdict;
  }
  return { verdict: refusal as Verdict, branchIndex: -1 };
}

/** Returns the member set with hash from a branch that retires it. */
function findRetiredSet(branches: readonly TrustStore[], { number, hash }: TrustedSet): TrustedSet | undefined {
  return branches.map((branch) => findTrustedSet(branch, number)).find((set) => set?.retiredBy && equalBytes(set.hash, hash));
}

/**
 * Accepts each of contents that is valid in some branch, a succession of member sets that their handovers add to store.
 * Their order has no effect, and none invalidates another: the caller checks them against each other.
 */
export function verifyInAnyOrder(store: TrustStore, contents: readonly Uint8Array[], verify: (store: TrustStore, content: Uint8Array) => Verdict): Verdict[] {
  const [branches, trustedNumber] = [[store], (store.sets.at(-1) as TrustedSet).number];
  const handovers = contents.map((content) => ({ content, number: readFirstSetNumber(content) })).filter(({ number }) => number > 0)
    .map((handover) => ({ ...handover, digest: bytesToHex(sha256(handover.content)) }))
    .sort((first, second) => first.number - second.number || first.digest.localeCompare(second.digest));
  const handoverVerdicts = new Map(handovers.map(({ content, number }) => {
    const extension = findVerdict(branches, (branch) => verify(branch, content));
    const { verdict } = extension.verdict.isValid ? extension : findVerdict(branches, (branch) => verify(truncateStore(branch, Math.max(number - 1, trustedNumber)), content));
    if (verdict.isValid) branches[extension.verdict.isValid ? extension.branchIndex : branches.length] = verdict.store;
    return [content, verdict];
  }));
  const openBranches = branches.map((branch) => openTerms(branch, trustedNumber));
  return contents.map((content) => {
    const handoverVerdict = handoverVerdicts.get(content);
    if (handoverVerdict) return handoverVerdict;
    const { verdict, branchIndex } = findVerdict(openBranches, (branch) => verify(branch, content));
    if (!verdict.isValid) return verdict;
    const branch = branches[branchIndex] as TrustStore;
    const proofs = verdict.proofs?.map((proof) => ({ ...proof, set: findRetiredSet(branches, proof.set) ?? proof.set }));
    return { ...verdict, store: branch, summary: proofs ? summarizeEvidence(branch, proofs, verdict.type === 'evidence_list') : verdict.summary };
  });
}
