import { equalBytes } from '@noble/curves/utils.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { decodeTrustedBlsKey } from '../crypto/bls.js';
import { readHandover } from '../protocol/handover.js';
import { MAX_TIME, MIN_TIME } from '../protocol/header.js';
import { hashMemberSet, readMemberSet, validateMemberSet } from '../protocol/member-set.js';
import { decodeExactly } from '../protocol/reader.js';
import { computeNetworkId, type TrustStore } from '../protocol/trust-store.js';
import { quoteText, requireCondition, requireEqual, requireRange } from '../refusal.js';
import type { Conclusion } from './conclusion.js';
import type { Fields } from './fields.js';

/** Checks that the parts of a checkpoint agree with each other, which does not show that it is authentic. */
export function loadCheckpointDocument(fields: Fields, knownStore: TrustStore | undefined): Conclusion & { store: TrustStore } {
  fields.requireValues({ type: 'checkpoint' });
  const { networkId, startTime, set, start } = decodeExactly(fields.readHex('encoded'), (reader) => {
    reader.readPrefix('checkpoint');
    return { networkId: reader.readHash(), startTime: reader.readI64(), set: readMemberSet(reader), start: reader.readBool() ? readHandover(reader) : undefined };
  });
  validateMemberSet(set);
  const [hash, namedBy] = [hashMemberSet(set), start?.certificate.header];
  requireEqual('member set number', set.number, start ? Math.max(start.update.number, 1) : 0);
  if (namedBy) {
    requireRange('time', namedBy.time, MIN_TIME, MAX_TIME);
    requireEqual('hash of the member set', bytesToHex(hash), bytesToHex(namedBy.nextMemberSetHash));
    // No header covers the start time. Only the network id does.
    if (fields.hasKey('genesis_member_set')) {
      requireEqual('network_id', bytesToHex(networkId), bytesToHex(computeNetworkId(startTime, decodeExactly(fields.readHex('genesis_member_set'), readMemberSet))));
    } else {
      requireCondition(knownStore && equalBytes(knownStore.networkId, networkId), 'the key "genesis_member_set" is missing: supply the genesis too, or write the file again with laketon checkpoint');
      requireEqual('start_time', startTime, knownStore.startTime);
    }
  } else {
    requireEqual('network_id', bytesToHex(networkId), bytesToHex(computeNetworkId(startTime, set)));
  }
  const [lastBatch, headerHash] = [namedBy?.batch ?? 0n, namedBy?.hash ?? networkId];
  fields.requireValues({ network_id: networkId, member_set_number: set.number, member_set_hash: hash, last_batch: lastBatch, header_hash: headerHash });
  const members = set.members.map((member) => {
    const votePoint = decodeTrustedBlsKey(member.voteKey);
    requireCondition(votePoint, `member ${quoteText(member.name)}: vote_key is not a curve point`);
    return { ...member, votePoint };
  });
  return {
    store: { networkId, startTime, sets: [{ ...set, members, hash, ...(namedBy && { namedBy }) }] },
    summary: `Member set ${set.number} of network ${bytesToHex(networkId)} took office after batch ${lastBatch}.\n`
      + `The checkpoint is trusted, not proved: compare its header hash ${bytesToHex(headerHash)} with a source that you trust.`,
  };
}
