import { bytesToHex, concatBytes } from '@noble/hashes/utils.js';
import { quoteText, requireAscending, requireCondition, requireEqual, requireRange } from '../refusal.js';
import { computeDigest, encodeList, encodeU32 } from './encoding.js';
import { encodeMembers, type Member, readMembers } from './member.js';
import { encodeParameters, type Parameters, readParameters, validateParameters } from './parameters.js';
import { MAX_MEMBER_COUNT, type Reader } from './reader.js';

export interface MemberSet<M extends Member = Member> {
  readonly number: number;
  readonly previousHash: Uint8Array;
  readonly changeCounter: number;
  readonly nextMemberId: number;
  readonly parameters: Parameters;
  readonly members: readonly M[];
  readonly reinstated: readonly number[];
}

export function readMemberSet(reader: Reader): MemberSet {
  const version = reader.readU8();
  const prefix = {
    number: reader.readU32(),
    previousHash: reader.readHash(),
    changeCounter: reader.readU32(),
    nextMemberId: reader.readU32(),
    parameters: readParameters(reader),
  };
  requireEqual('version', version, prefix.parameters.version);
  return { ...prefix, members: readMembers(reader, version), reinstated: reader.readList(MAX_MEMBER_COUNT, () => reader.readU32()) };
}

export function encodeMemberSet(set: MemberSet): Uint8Array {
  return concatBytes(
    Uint8Array.of(set.parameters.version), encodeU32(set.number), set.previousHash, encodeU32(set.changeCounter), encodeU32(set.nextMemberId),
    encodeParameters(set.parameters), encodeMembers(set.members, set.parameters.version), encodeList(set.reinstated.map(encodeU32)),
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
  validateParameters(parameters);

  const names = new Set<string>();
  const keys = new Set<string>();
  for (const { id, name, site, ownerKey, identityKey, ticketKey, voteKey } of members) {
    requireRange('member id', id, 0, nextMemberId - 1);
    requireCondition(!names.has(name), `name=${quoteText(name)} occurs twice`);
    names.add(name);
    requireCondition(/^[a-z0-9-]{0,32}$/.test(site), `site=${quoteText(site)}, expected at most 32 lower-case ASCII letters, digits and hyphens`);
    for (const key of [ownerKey, identityKey, ticketKey, voteKey].map((bytes) => bytesToHex(bytes))) {
      requireCondition(!keys.has(key), `key=${key} occurs twice`);
      keys.add(key);
    }
  }
}
