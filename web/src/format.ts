const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export function formatInteger(value: number): string {
  return integerFormat.format(value);
}

export function formatDuration(durationMs: number): string {
  return durationMs < 10_000 ? `${formatInteger(durationMs)} ms` : `${formatInteger(durationMs / 1000)} s`;
}

export function formatAge(ageMs: number): string {
  const seconds = Math.floor(ageMs / 1000);
  const minutes = Math.floor(seconds / 60);
  return minutes < 2 ? `${seconds} s` : minutes < 120 ? `${minutes} min` : `${formatInteger(Math.floor(minutes / 60))} h`;
}

export function formatSign(value: number): string {
  return value > 0 ? "+" : value < 0 ? "−" : "";
}

export function formatCount(count: number, noun: string): string {
  return `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns HH:MM:SS.mmm of an RFC 3339 time in UTC. */
export function formatTimeOfDay(time: string): string {
  return time.slice(11, 23);
}

export function formatError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
