import { bytesToHex, concatBytes } from '@noble/hashes/utils.js';
import { quoteText, requireAscending, requireCondition, requireRange } from '../refusal.js';
import { computeDigest, encodeList, encodeU32 } from './encoding.js';
import { encodeMember, type Member, readMember } from './member.js';
import { MAX_MEMBER_COUNT, type Reader } from './reader.js';

const MAX_DURATION_MILLIS = 3_600_000;

export interface Parameters {
  readonly periodMillis: number;
  readonly maxTimeErrorMillis: number;
  readonly epochLength: number;
  readonly sealLag: number;
}

export interface MemberSet<M extends Member = Member> {
  readonly number: number;
  readonly previousHash: Uint8Array;
  readonly changeCounter: number;
  readonly nextMemberId: number;
  readonly parameters: Parameters;
  readonly members: readonly M[];
  readonly reinstated: readonly number[];
}

export function readParameters(reader: Reader): Parameters {
  return { periodMillis: reader.readU32(), maxTimeErrorMillis: reader.readU32(), epochLength: reader.readU32(), sealLag: reader.readU32() };
}

export function encodeParameters({ periodMillis, maxTimeErrorMillis, epochLength, sealLag }: Parameters): Uint8Array {
  return concatBytes(...[periodMillis, maxTimeErrorMillis, epochLength, sealLag].map(encodeU32));
}

export function readMemberSet(reader: Reader): MemberSet {
  reader.readVersion();
  return {
    number: reader.readU32(),
    previousHash: reader.readHash(),
    changeCounter: reader.readU32(),
    nextMemberId: reader.readU32(),
    parameters: readParameters(reader),
    members: reader.readList(MAX_MEMBER_COUNT, () => readMember(reader)),
    reinstated: reader.readList(MAX_MEMBER_COUNT, () => reader.readU32()),
  };
}

export function encodeMemberSet(set: MemberSet): Uint8Array {
  return concatBytes(
    Uint8Array.of(1), encodeU32(set.number), set.previousHash, encodeU32(set.changeCounter), encodeU32(set.nextMemberId),
    encodeParameters(set.parameters), encodeList(set.members.map(encodeMember)), encodeList(set.reinstated.map(encodeU32)),
  );
}

export function hashMemberSet(set: MemberSet): Uint8Array {
  return computeDigest('member-set', encodeMemberSet(set));
}

export function computeQuorum(memberCount: number): number {
  const faultyCount = Math.floor((memberCount - 1) / 3);
  return Math.floor((memberCount + faultyCount) / 2) + 1;
}

/** Checks every rule of a member set except the validity of its member records. */
export function validateMemberSet({ members, nextMemberId, parameters }: MemberSet): void {
  requireRange('member count', members.length, 4, MAX_MEMBER_COUNT);
  requireAscending('members', members.map(({ id }) => id));
  requireRange('period_ms', parameters.periodMillis, 20, MAX_DURATION_MILLIS);
  requireRange('max_time_error_ms', parameters.maxTimeErrorMillis, 1, MAX_DURATION_MILLIS);
  requireRange('epoch_length', parameters.epochLength, 4, 2 ** 32 - 1);
  requireRange('seal_lag', parameters.sealLag, 1, Math.min(8, parameters.epochLength));

  const names = new Set<string>();
  const keys = new Set<string>();
  for (const { id, name, ownerKey, identityKey, ticketKey, voteKey } of members) {
    requireRange('member id', id, 0, nextMemberId - 1);
    requireCondition(!names.has(name), `name=${quoteText(name)} occurs twice`);
    names.add(name);
    for (const key of [ownerKey, identityKey, ticketKey, voteKey].map((bytes) => bytesToHex(bytes))) {
      requireCondition(!keys.has(key), `key=${key} occurs twice`);
      keys.add(key);
    }
  }
}
