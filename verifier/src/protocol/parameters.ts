import { concatBytes } from '@noble/hashes/utils.js';
import { requireCondition, requireEqual, requireRange } from '../refusal.js';
import { encodeU32 } from './encoding.js';
import type { Reader } from './reader.js';

const MAX_DURATION_MILLIS = 3_600_000;
export const MAX_SEAL_LAG = 8;

export interface Parameters {
  /** The format version of the member set and its headers. */
  readonly version: number;
  readonly periodMillis: number;
  readonly maxTimeErrorMillis: number;
  readonly epochLength: number;
  readonly sealLag: number;
  /** This and the next two are 0 in version 1. */
  readonly maxRoundTripMillis: number;
  readonly roundLeadMillis: number;
  readonly maxBatchMiB: number;
  /** 0 before version 3. */
  readonly maxRoundLeadMillis: number;
}

/** The JSON key of each parameter, in the order of the encoding of version 3. */
const KEYS = [
  ['version', 'version'], ['period_ms', 'periodMillis'], ['max_time_error_ms', 'maxTimeErrorMillis'], ['epoch_length', 'epochLength'], ['seal_lag', 'sealLag'],
  ['max_round_trip_ms', 'maxRoundTripMillis'], ['round_lead_ms', 'roundLeadMillis'], ['max_batch_mib', 'maxBatchMiB'],
  ['max_round_lead_ms', 'maxRoundLeadMillis'],
] as const;

function listKeys(version: number) {
  return version === 1 ? KEYS.slice(1, 5) : KEYS.slice(0, version === 2 ? -1 : undefined);
}

/** Calls readValue with each JSON key of version, in the order of the encoding. */
export function buildParameters(version: number, readValue: (key: string) => number): Parameters {
  const parameters = {
    version, periodMillis: 0, maxTimeErrorMillis: 0, epochLength: 0, sealLag: 0,
    maxRoundTripMillis: 0, roundLeadMillis: 0, maxBatchMiB: 0, maxRoundLeadMillis: 0,
  };
  for (const [key, property] of listKeys(version)) parameters[property] = readValue(key);
  requireEqual('version', parameters.version, version);
  return parameters;
}

/** Returns parameters by the JSON keys of version. */
export function deriveParameterFields(parameters: Parameters, version = parameters.version): Record<string, number> {
  return Object.fromEntries(listKeys(version).map(([key, property]) => [key, parameters[property]]));
}

export function readParameters(reader: Reader): Parameters {
  // Version 1 starts with the period, which is never 2 or 3.
  const first = reader.readU32();
  const unconsumed = [first];
  return buildParameters(first === 2 || first === 3 ? first : 1, () => unconsumed.pop() ?? reader.readU32());
}

export function encodeParameters(parameters: Parameters): Uint8Array {
  return concatBytes(...Object.values(deriveParameterFields(parameters)).map(encodeU32));
}

export function validateParameters(parameters: Parameters): void {
  requireRange('period_ms', parameters.periodMillis, 20, MAX_DURATION_MILLIS);
  requireRange('max_time_error_ms', parameters.maxTimeErrorMillis, 1, MAX_DURATION_MILLIS);
  requireRange('epoch_length', parameters.epochLength, 4, 2 ** 32 - 1);
  requireRange('seal_lag', parameters.sealLag, 1, Math.min(MAX_SEAL_LAG, parameters.epochLength));
  if (parameters.version === 1) return;
  requireRange('max_round_trip_ms', parameters.maxRoundTripMillis, 1, 60_000);
  requireRange('round_lead_ms', parameters.roundLeadMillis, 0, parameters.periodMillis - 1);
  requireRange('max_batch_mib', parameters.maxBatchMiB, 0, 64);
  if (parameters.version === 2) return;
  requireRange('max_round_lead_ms', parameters.maxRoundLeadMillis, parameters.roundLeadMillis, 2 * parameters.periodMillis - 1);
}

/** Returns how many early seals a header may have. */
export function countEarlySeals({ version, sealLag }: Parameters): number {
  return version >= 3 || (version === 2 && sealLag === 2) ? sealLag - 1 : 0;
}

/** Returns the milliseconds from the start of a batch's slot until members may anchor the header that voids it. */
export function computeSealDeadline({ sealLag, periodMillis, roundLeadMillis, maxRoundLeadMillis }: Parameters): number {
  const extraLeadMillis = sealLag > 2 ? Math.min(Math.max(0, maxRoundLeadMillis - roundLeadMillis), periodMillis) : 0;
  return sealLag * periodMillis - roundLeadMillis - extraLeadMillis;
}

export function validateParameterChange(previous: Parameters, next: Parameters): void {
  requireRange('seal_lag', next.sealLag, previous.sealLag, previous.sealLag + (next.version >= 3 ? 1 : 0));
  requireCondition(next.version >= previous.version, `version=${next.version}, expected at least ${previous.version}`);
  requireCondition(next.maxBatchMiB > 0 || previous.maxBatchMiB === 0, `max_batch_mib=0, expected at least 1 after ${previous.maxBatchMiB}`);
}
