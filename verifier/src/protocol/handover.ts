import { equalBytes } from '@noble/curves/utils.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { requireAscending, requireCondition, requireEqual } from '../refusal.js';
import { type Certificate, readCertificate, verifyCertificate } from './certificate.js';
import type { Header } from './header.js';
import { hashMemberSet, type MemberSet, validateMemberSet } from './member-set.js';
import { encodeMember, type Member, readMembers, verifyMembers } from './member.js';
import { encodeParameters, readParameters, validateParameterChange } from './parameters.js';
import { decodeExactly, MAX_MEMBER_COUNT, type Reader } from './reader.js';
import { findTrustedSet, type TrustedSet, type TrustStore } from './trust-store.js';

type SetUpdate = ReturnType<typeof readSetUpdate>;
type SiteAssignment = { readonly member: number; readonly site: string };

export interface VerifiedHandover {
  /** The store that has accepted the handover. */
  readonly store: TrustStore;
  readonly header: Header;
  readonly set: TrustedSet;
  readonly joined: readonly number[];
  readonly left: readonly number[];
  readonly rotated: readonly number[];
  /** The members whose site changes, and those that join with one. */
  readonly sites: readonly SiteAssignment[];
}

function readSetUpdate(reader: Reader) {
  const prefix = {
    number: reader.readU32(),
    changeCounter: reader.readU32(),
    nextMemberId: reader.readU32(),
    parameters: readParameters(reader),
  };
  return {
    ...prefix,
    removed: reader.readList(MAX_MEMBER_COUNT, () => reader.readU32()),
    updated: readMembers(reader, prefix.parameters.version),
    reinstated: reader.readList(MAX_MEMBER_COUNT, () => reader.readU32()),
  };
}

/** Checks that update is a permitted change of oldSet, and returns its effects on the members. */
function validateUpdate(oldSet: MemberSet, update: SetUpdate): Pick<VerifiedHandover, 'joined' | 'rotated' | 'sites'> {
  requireEqual('member set number', update.number, oldSet.number + 1);
  validateParameterChange(oldSet.parameters, update.parameters);
  requireAscending('removed', update.removed);
  requireAscending('updated', update.updated.map(({ id }) => id));
  requireAscending('reinstated', update.reinstated);

  const remainingMembers = new Map(oldSet.members.map((member) => [member.id, member]));
  for (const id of update.removed) requireCondition(remainingMembers.delete(id), `removed id=${id} is not a member`);
  for (const id of update.reinstated) requireCondition(remainingMembers.has(id), `reinstated id=${id} is not in both sets`);

  const joined: number[] = [];
  const rotated: number[] = [];
  const sites: SiteAssignment[] = [];
  for (const member of update.updated) {
    const { id, name, site, ownerKey, keySequence } = member;
    const previous = remainingMembers.get(id);
    if (site !== (previous?.site ?? '')) {
      sites.push({ member: id, site });
      if (previous && equalBytes(encodeMember(member), encodeMember(previous))) continue;
    }
    if (previous) {
      requireCondition(name === previous.name && equalBytes(ownerKey, previous.ownerKey), `member ${id} changes its name or owner_key`);
      requireCondition(keySequence > previous.keySequence, `member ${id} has key_sequence=${keySequence}, expected more than ${previous.keySequence}`);
      rotated.push(id);
    } else {
      // This also refuses a removed id, which is below nextMemberId.
      requireEqual('id of a joining member', id, oldSet.nextMemberId + joined.length);
      joined.push(id);
    }
  }
  requireEqual('next_member_id', update.nextMemberId, oldSet.nextMemberId + joined.length);

  const isChange = joined.length + update.removed.length + update.reinstated.length + sites.length > 0
    || !equalBytes(encodeParameters(update.parameters), encodeParameters(oldSet.parameters));
  requireEqual('change_counter', update.changeCounter, oldSet.changeCounter + Number(isChange));
  requireCondition(isChange || rotated.length > 0, 'the update changes nothing');
  return { joined, rotated, sites };
}

function applyUpdate<M extends Member>(oldMembers: readonly M[], oldHash: Uint8Array, update: SetUpdate, updated: readonly M[]): MemberSet<M> {
  const members = new Map([...oldMembers, ...updated].map((member) => [member.id, member]));
  for (const id of update.removed) members.delete(id);
  const { number, changeCounter, nextMemberId, parameters, reinstated } = update;
  // Joining ids exceed all others and a Map keeps the position of a replaced key, so the ids ascend.
  return { number, previousHash: oldHash, changeCounter, nextMemberId, parameters, reinstated, members: [...members.values()] };
}

export function readHandover(reader: Reader): { certificate: Certificate; update: SetUpdate } {
  reader.readPrefix('handover');
  return { certificate: readCertificate(reader), update: readSetUpdate(reader) };
}

export function verifyHandover(store: TrustStore, encoded: Uint8Array): VerifiedHandover {
  const { certificate, update } = decodeExactly(encoded, readHandover);
  const { header, set: oldSet } = verifyCertificate(store, certificate);
  requireEqual('batch of a handover', header.batch, header.epochStart + BigInt(oldSet.parameters.epochLength) - 1n);
  requireCondition(
    !oldSet.retiredBy || equalBytes(oldSet.retiredBy.hash, header.hash),
    `member set ${oldSet.number} was retired by another header, of batch ${oldSet.retiredBy?.batch}`,
  );
  const effects = validateUpdate(oldSet, update);
  const unverifiedSet = applyUpdate<Member>(oldSet.members, oldSet.hash, update, update.updated);
  validateMemberSet(unverifiedSet);
  const hash = hashMemberSet(unverifiedSet);
  requireEqual('hash of the new member set', bytesToHex(hash), bytesToHex(header.nextMemberSetHash));

  const changes = { ...effects, header, left: update.removed };
  // A repeated handover keeps the known set, which a later handover may have retired.
  const knownSet = findTrustedSet(store, update.number);
  if (knownSet) return { ...changes, store, set: knownSet };
  const set = { ...applyUpdate(oldSet.members, oldSet.hash, update, verifyMembers(update.updated)), hash, namedBy: header };
  return { ...changes, set, store: { ...store, sets: [...store.sets.slice(0, -1), { ...oldSet, retiredBy: header }, set] } };
}
