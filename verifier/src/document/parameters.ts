import { buildParameters, type Parameters } from '../protocol/parameters.js';
import type { Fields } from './fields.js';

export function readParameterFields(fields: Fields): Parameters {
  const version = fields.hasKey('max_round_lead_ms') ? 3 : 2;
  return buildParameters(fields.hasKey('version') ? version : 1, (key) => fields.readU32(key));
}
