import { verifyHandover } from '../protocol/handover.js';
import { deriveParameterFields } from '../protocol/parameters.js';
import { getTrustedSet, type TrustedSet, type TrustStore } from '../protocol/trust-store.js';
import type { Conclusion } from './conclusion.js';
import { convertObject, convertU32, type Fields } from './fields.js';
import { readParameterFields } from './parameters.js';
import { formatTime } from './time.js';

export function verifyHandoverDocument(fields: Fields, previousStore: TrustStore): Conclusion & { store: TrustStore } {
  fields.requireValues({ type: 'handover' });
  const { store, header, set, joined, left, rotated, sites } = verifyHandover(previousStore, fields.readHex('encoded'));
  const parameters = deriveParameterFields(set.parameters);
  const changes = { joined, left, rotated, reinstated: set.reinstated };
  fields.requireValues({
    ...changes,
    ...(sites.length > 0 && { sites }),
    member_set_number: set.number,
    member_set_hash: set.hash,
    member_count: set.members.length,
    parameters,
    last_batch: header.batch,
    time: formatTime(header.time),
  });
  const details = Object.entries(changes).filter(([, ids]) => ids.length > 0).map(([change, ids]) => `; ${change}: ${ids.join(', ')}`);
  for (const [name, oldValue] of Object.entries(deriveParameterFields(getTrustedSet(store, header.memberSetHash).parameters, set.parameters.version))) {
    if (oldValue !== parameters[name]) details.push(`; ${name} from ${oldValue} to ${parameters[name]}`);
  }
  details.push(...sites.map(({ member, site }) => `; member ${member} at site "${site}"`));
  return {
    store,
    headers: [header],
    summary: `Member set ${set.number} takes over after batch ${header.batch} (${formatTime(header.time)}) with ${set.members.length} members${details.join('')}.`,
  };
}

/** Like verifyHandoverDocument, but passes over a handover that the checkpoint file of store stands for. */
export function verifyUncoveredHandover(fields: Fields, store: TrustStore): Conclusion & { store: TrustStore } {
  const [number, root] = [fields.readU32('member_set_number'), store.sets[0] as TrustedSet];
  if (number === 0 || number > root.number) return verifyHandoverDocument(fields, store);
  fields.readText('type');
  fields.readText('time');
  fields.readHex('member_set_hash', 32);
  fields.readHex('encoded');
  fields.readU32('member_count');
  fields.readU64('last_batch');
  fields.readObject('parameters', readParameterFields);
  if (fields.hasKey('sites')) fields.readList('sites', (value) => convertObject(value, (nested) => [nested.readU32('member'), nested.readText('site')]));
  for (const key of ['joined', 'left', 'rotated', 'reinstated']) fields.readList(key, convertU32);
  return { store, summary: `The checkpoint file stands for the handover to member set ${number}.` };
}

export function verifyHandoverList(fields: Fields, previousStore: TrustStore, verifyElement = verifyHandoverDocument): Conclusion {
  const hasMore = fields.readBool('has_more');
  let store = previousStore;
  const conclusions = fields.readList('handovers', (value) => {
    const conclusion = convertObject(value, (nested) => verifyElement(nested, store));
    store = conclusion.store;
    return conclusion;
  });
  const lines = conclusions.map(({ summary }) => summary);
  if (lines.length === 0) lines.push('The list is empty. This does not prove that no handover exists.');
  if (hasMore) lines.push('The sender claims to have more handovers.');
  return { store, headers: conclusions.flatMap(({ headers }) => headers ?? []), summary: lines.join('\n') };
}
