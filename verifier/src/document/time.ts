import { MAX_TIME, MIN_TIME } from '../protocol/header.js';
import { quoteText, requireCondition, requireRange } from '../refusal.js';

const TIME_SYNTAX = /^[ \t\r\n]*(\d{4}-\d\d-\d\d)[Tt ](\d\d:\d\d)(?::(\d\d)(?:[.,](\d+))?)? ?(?:[Zz]|UTC|([+-](?:[01]\d|2[0-3]))(?::?([0-5]\d))?)[ \t\r\n]*$/;

export function formatTime(unixMillis: bigint): string {
  requireRange('time', unixMillis, MIN_TIME, MAX_TIME);
  return new Date(Number(unixMillis)).toISOString();
}

/** Parses a time with a zone and without a leap second, rounded down to Unix milliseconds. */
export function parseTime(text: string): bigint {
  const [, day = '', hourAndMinute = '', second = '00', fraction = '', offsetHour = '+00', offsetMinute = '00'] = TIME_SYNTAX.exec(text) ?? [];
  const localTime = `${day}T${hourAndMinute}:${second}`;
  // The round trip refuses February 30 and 24:00:00, which Date may carry into the next day.
  const date = new Date(`${localTime}Z`);
  requireCondition(
    !Number.isNaN(date.getTime()) && date.toISOString().startsWith(`${localTime}.`),
    `time=${quoteText(text)}, expected RFC 3339 with a zone, such as 2027-01-01T00:00:00Z`,
  );
  const unixMillis = Date.parse(`${localTime}.${fraction.padEnd(3, '0').slice(0, 3)}${offsetHour}:${offsetMinute}`);
  requireRange('time', unixMillis, MIN_TIME, MAX_TIME);
  return BigInt(unixMillis);
}
