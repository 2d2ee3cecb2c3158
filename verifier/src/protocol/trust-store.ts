import { bytesToHex, utf8ToBytes } from '@noble/hashes/utils.js';
import { requireCondition, requireEqual } from '../refusal.js';
import { computeDigest, encodeInteger64 } from './encoding.js';
import type { Header } from './header.js';
import { encodeMemberSet, hashMemberSet, type MemberSet, validateMemberSet } from './member-set.js';
import type { Parameters } from './parameters.js';
import { type Member, type VerifiedMember, verifyMembers } from './member.js';

export interface TrustedSet extends MemberSet<VerifiedMember> {
  readonly hash: Uint8Array;
  /** The header of the handover that named this set. The genesis set has none. */
  readonly namedBy?: Header;
  /** The header of the handover that retired this set. */
  readonly retiredBy?: Header;
}

/** A verified genesis or a checkpoint, and the handovers accepted since. It is immutable: accepting a handover yields a new store. */
export interface TrustStore {
  readonly networkId: Uint8Array;
  readonly startTime: bigint;
  /** Consecutive, from the set of the genesis or the checkpoint. */
  readonly sets: readonly TrustedSet[];
}

export interface Genesis {
  readonly networkId: Uint8Array;
  readonly startTime: bigint;
  readonly parameters: Parameters;
  readonly members: readonly Member[];
}

export const UNKNOWN_SET_REASON = 'the document belongs to another network, or handovers are missing';

export function getTrustedSet(store: TrustStore, hash: Uint8Array): TrustedSet {
  const set = store.sets.find((candidate) => candidate.hash.every((byte, index) => byte === hash[index]));
  requireCondition(set, `${UNKNOWN_SET_REASON}: member_set_hash=${bytesToHex(hash)} names no trusted set${store.sets[0]?.namedBy ? ' since the checkpoint' : ''}`);
  return set;
}

export function findTrustedSet({ sets }: TrustStore, number: number): TrustedSet | undefined {
  return sets[number - (sets[0] as TrustedSet).number];
}

/** Returns a store in which no handover retires the member sets from firstNumber on. */
export function openTerms(store: TrustStore, firstNumber: number): TrustStore {
  const omitRetirement = ({ retiredBy: _, ...set }: TrustedSet) => set;
  return { ...store, sets: store.sets.map((set) => (set.number < firstNumber ? set : omitRetirement(set))) };
}

/** Returns store as it was before it accepted a member set after lastNumber. */
export function truncateStore(store: TrustStore, lastNumber: number): TrustStore {
  return openTerms({ ...store, sets: store.sets.filter(({ number }) => number <= lastNumber) }, lastNumber);
}

export function computeNetworkId(startTime: bigint, genesisSet: MemberSet): Uint8Array {
  return computeDigest('genesis', encodeInteger64(startTime), encodeMemberSet(genesisSet));
}

export function createTrustStore({ networkId, startTime, parameters, members }: Genesis): TrustStore {
  const set = { number: 0, previousHash: new Uint8Array(32), changeCounter: 0, nextMemberId: members.length, parameters, members, reinstated: [] };
  // Ascending ids below nextMemberId are exactly 0 to n - 1.
  validateMemberSet(set);
  // Hex strings sort as their bytes do. The names themselves would sort by UTF-16 code units.
  const hexNames = members.map(({ name }) => bytesToHex(utf8ToBytes(name)));
  requireCondition(hexNames.every((name, index) => name >= (hexNames[index - 1] ?? '')), "members are not in ascending order of their names' bytes");
  requireEqual('network_id', bytesToHex(networkId), bytesToHex(computeNetworkId(startTime, set)));
  return { networkId, startTime, sets: [{ ...set, members: verifyMembers(members), hash: hashMemberSet(set) }] };
}
