import { buildParameters, type Parameters } from '../protocol/parameters.js';
import type { Fields } from './fields.js';

export function readParameterFields(fields: Fields): Parameters {
  return buildParameters(fields.hasKey('version') ? 2 : 1, (key) => fields.readU32(key));
}
