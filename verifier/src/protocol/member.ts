import { equalBytes } from '@noble/curves/utils.js';
import { concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import { type BlsKey, decodeBlsKey, decodeBlsSignature, findInvalidClaim, POSSESSION_TAG } from '../crypto/bls.js';
import { isValidEdwardsKey, verifyEd25519 } from '../crypto/edwards.js';
import { quoteText, requireCondition, requireRange, runInContext } from '../refusal.js';
import { buildMessage, encodeList, encodeString, encodeU32 } from './encoding.js';
import { hasOnlyNameCharacters } from './name-characters.js';
import { MAX_MEMBER_COUNT, type Reader } from './reader.js';

const MAX_NAME_LENGTH = 128;
const MAX_SITE_LENGTH = 32;

export interface MemberRecord {
  readonly name: string;
  readonly ownerKey: Uint8Array;
  readonly keySequence: number;
  readonly identityKey: Uint8Array;
  readonly ticketKey: Uint8Array;
  readonly voteKey: Uint8Array;
  readonly possession: Uint8Array;
  readonly ownerSignature: Uint8Array;
}

export interface Member extends MemberRecord {
  readonly id: number;
  /** A label that nearby members share, or empty. */
  readonly site: string;
}

/** Only verifyMembers and a trusted checkpoint create this type, so votePoint always has a verified possession proof. */
export interface VerifiedMember extends Member {
  readonly votePoint: BlsKey;
}

export function readMember(reader: Reader): Member {
  return {
    id: reader.readU32(),
    name: decodeName(reader.readString(MAX_NAME_LENGTH)),
    ownerKey: reader.readBytes(32),
    keySequence: reader.readU32(),
    identityKey: reader.readBytes(32),
    ticketKey: reader.readBytes(32),
    voteKey: reader.readBytes(96),
    possession: reader.readBytes(48),
    ownerSignature: reader.readBytes(64),
    site: '',
  };
}

/** Reads a list of members and, from version 2 on, the site of each. */
export function readMembers(reader: Reader, version: number): Member[] {
  const members = reader.readList(MAX_MEMBER_COUNT, () => readMember(reader));
  return version === 1 ? members : members.map((member) => ({ ...member, site: String.fromCharCode(...reader.readString(MAX_SITE_LENGTH)) }));
}

function decodeName(encoded: Uint8Array): string {
  const name = new TextDecoder('utf-8', { ignoreBOM: true }).decode(encoded);
  requireCondition(equalBytes(utf8ToBytes(name), encoded), `name=${quoteText(name)} is not valid UTF-8`);
  return name;
}

/** Returns the UTF-8 bytes of a valid name, and refuses any other. */
export function encodeName(name: string): Uint8Array {
  const encoded = utf8ToBytes(name);
  requireRange('name length', encoded.length, 1, MAX_NAME_LENGTH);
  requireCondition(hasOnlyNameCharacters(name), `name=${quoteText(name)} has a character outside categories L, M, N, P and S of Unicode 15.0`);
  requireCondition(!name.startsWith(' ') && !name.endsWith(' '), `name=${quoteText(name)} starts or ends with a space`);
  return encoded;
}

function encodeUnsignedRecord(record: MemberRecord): Uint8Array {
  const { name, ownerKey, keySequence, identityKey, ticketKey, voteKey, possession } = record;
  return concatBytes(encodeString(encodeName(name)), ownerKey, encodeU32(keySequence), identityKey, ticketKey, voteKey, possession);
}

export function encodeMember(member: Member): Uint8Array {
  return concatBytes(encodeU32(member.id), encodeUnsignedRecord(member), member.ownerSignature);
}

export function encodeMembers(members: readonly Member[], version: number): Uint8Array {
  return concatBytes(encodeList(members.map(encodeMember)), ...(version === 1 ? [] : members.map(({ site }) => encodeString(utf8ToBytes(site)))));
}

/** Verifies each member record, with the possession proofs in batches. */
export function verifyMembers(members: readonly Member[]): VerifiedMember[] {
  const claims = members.map((member) => runInContext(`member ${quoteText(member.name)}`, () => {
    requireCondition(isValidEdwardsKey(member.ownerKey), 'owner_key is not a valid key');
    const signedRecord = buildMessage('member', encodeUnsignedRecord(member));
    requireCondition(verifyEd25519(member.ownerKey, signedRecord, member.ownerSignature), 'owner_signature does not verify');
    requireCondition(isValidEdwardsKey(member.identityKey), 'identity_key is not a valid key');
    requireCondition(isValidEdwardsKey(member.ticketKey), 'ticket_key is not a valid key');
    const key = decodeBlsKey(member.voteKey);
    requireCondition(key, 'vote_key is not a valid key');
    const signature = decodeBlsSignature(member.possession);
    requireCondition(signature, 'possession is not a valid signature');
    return { member, key, signature, message: buildMessage('possession', member.ownerKey, member.voteKey) };
  }));
  const invalidMember = members[findInvalidClaim(claims, POSSESSION_TAG)];
  requireCondition(invalidMember === undefined, `member ${quoteText(invalidMember?.name ?? '')}: possession does not verify`);
  return claims.map(({ member, key }) => ({ ...member, votePoint: key }));
}
