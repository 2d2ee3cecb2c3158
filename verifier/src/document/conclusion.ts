import type { VerifiedEvidence } from '../protocol/evidence.js';
import type { Header } from '../protocol/header.js';
import type { TrustStore } from '../protocol/trust-store.js';

/** What a valid document proves. */
export interface Conclusion {
  /** Plain text. It contains member names, so a page must not insert it as HTML. */
  readonly summary: string;
  /** The digests that the document stamps or seals. */
  readonly digests?: readonly Uint8Array[];
  /** The batch whose outcome a seal or an entry proof shows. */
  readonly batch?: bigint;
  /** The certified headers inside the document. */
  readonly headers?: readonly Header[];
  /** The evidence inside the document. */
  readonly proofs?: readonly VerifiedEvidence[];
  /** The store that has accepted the document's handovers. */
  readonly store?: TrustStore;
}

export function describeMember({ id, name }: { id: number; name: string }): string {
  return `member ${id} (${JSON.stringify(name)})`;
}
