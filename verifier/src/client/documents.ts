// Verified answers, with the keys of docs/reference/http-api.md. JSON.stringify gives a file that `laketon verify` accepts.

interface BatchFields {
  readonly batch: number;
  readonly time: string;
  readonly time_unix_ms: number;
  readonly max_time_error_ms: number;
  readonly header_hash: string;
  readonly encoded: string;
}

export interface Certificate extends BatchFields {
  readonly type: 'certificate';
  readonly round: number;
  readonly leader: number;
  readonly leader_name: string;
  readonly slot_start_unix_ms: number;
  readonly signer_count: number;
}

export interface Receipt extends BatchFields {
  readonly type: 'receipt';
  readonly digest?: string;
  readonly nonce?: string;
}

/** The final outcome of a batch. */
export type Outcome = { readonly batch: number } & ({ readonly status: 'sealed'; readonly digest: string } | { readonly status: 'void'; readonly digest: null });

export type Seal = Outcome & { readonly type: 'seal'; readonly final: true; readonly certificate_batch: number; readonly encoded: string };

export interface EntryProof {
  readonly type: 'entry_proof';
  readonly batch: number;
  readonly index: number;
  readonly time: string;
  readonly member: number;
  readonly sequence: number;
  readonly key: string;
  readonly data: string;
  readonly encoded: string;
}

export interface Round {
  readonly type: 'round';
  readonly round: number;
  readonly status: 'certified' | 'leaderless';
  readonly final: true;
  readonly leader: number | null;
  /** The round's own certificate, or the next one. */
  readonly certificate: Certificate;
}

interface Handover {
  readonly member_set_number: number;
  readonly left: readonly number[];
  readonly reinstated: readonly number[];
  readonly encoded: string;
}

export interface Documents {
  certificate: Certificate;
  receipt: Receipt;
  receipts: { readonly receipts: readonly Receipt[] };
  seal: Seal;
  entry_proof: EntryProof;
  round: Round;
  handovers: { readonly handovers: readonly Handover[] | null; readonly has_more: boolean };
}
