import { bytesToHex } from '@noble/hashes/utils.js';
import { type AddressRecord, verifyAddressRecord } from '../protocol/address.js';
import { computeQuorum } from '../protocol/member-set.js';
import { type Member, type VerifiedMember } from '../protocol/member.js';
import { createTrustStore, type TrustStore } from '../protocol/trust-store.js';
import { quoteText, requireCondition, requireRange, runInContext } from '../refusal.js';
import type { Conclusion } from './conclusion.js';
import { convertObject, convertText, type Fields } from './fields.js';
import { readParameterFields } from './parameters.js';
import { parseTime } from './time.js';

interface Entry {
  readonly member: Member;
  readonly addressRecord: AddressRecord;
}

function readEntry(fields: Fields, version: number): Entry {
  const site = version > 1 && fields.hasKey('site') ? fields.readText('site') : undefined;
  requireCondition(site !== '', 'site is empty, expected no such key');
  return {
    member: {
      id: fields.readU32('id'),
      name: fields.readText('name'),
      ownerKey: fields.readHex('owner_key', 32),
      keySequence: fields.readU32('key_sequence'),
      identityKey: fields.readHex('identity_key', 32),
      ticketKey: fields.readHex('ticket_key', 32),
      voteKey: fields.readHex('vote_key', 96),
      possession: fields.readHex('possession', 48),
      ownerSignature: fields.readHex('owner_signature', 64),
      site: site ?? '',
    },
    addressRecord: fields.readObject('address_record', (record) => ({
      identityKey: record.readHex('identity_key', 32),
      sequence: record.readU64('sequence'),
      address: record.readText('address'),
      signature: record.readHex('signature', 64),
    })),
  };
}

/** members[i] is the verified form of entries[i].member. */
function verifyAddressRecords(entries: readonly Entry[], members: readonly VerifiedMember[]): void {
  entries.forEach(({ addressRecord }, index) => {
    const member = members[index] as VerifiedMember;
    runInContext(`member ${quoteText(member.name)}`, () => verifyAddressRecord(addressRecord, member));
  });
}

export function verifyGenesisDocument(fields: Fields): Conclusion & { store: TrustStore } {
  fields.requireValues({ type: 'genesis' });
  requireRange('version', fields.readU32('version'), 1, 3);
  const networkId = fields.readHex('network_id', 32);
  const startTime = fields.readValue('start_time', (value) => parseTime(convertText(value)));
  const parameters = fields.readObject('parameters', readParameterFields);
  fields.requireValues({ version: parameters.version });
  const entries = fields.readList('members', (value) => convertObject(value, (entry) => readEntry(entry, parameters.version)));
  // Refuse an unknown key before the signatures, which take seconds in a large genesis.
  fields.requireEnd();
  const store = createTrustStore({ networkId, startTime, parameters, members: entries.map(({ member }) => member) });
  verifyAddressRecords(entries, store.sets.flatMap(({ members }) => members));
  return {
    store,
    summary: `Network ${bytesToHex(networkId)} starts at ${new Date(Number(startTime)).toISOString()} with ${entries.length} members, `
      + `a quorum of ${computeQuorum(entries.length)} and a period of ${parameters.periodMillis} ms.`,
  };
}
