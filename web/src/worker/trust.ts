import { Client, type ClientOptions } from "../../../verifier/src/client/index.ts";
import { loadCheckpoint, MAX_DOCUMENT_SIZE, type TrustStore, type Verdict, verifyGenesis } from "../../../verifier/src/index.ts";
import { fetchBody } from "../api.ts";

export interface GenesisInUse {
  /** It is empty if the genesis was refused. */
  fingerprint: string;
  /** It is absent if the genesis came from the node. */
  fileName?: string;
  /** The member set of the checkpoint that stands for the genesis, or 0. */
  firstSetNumber?: number;
}

/** Reads one byte past the limit, so that the verifier refuses a larger file and memory stays bounded. */
export async function readContent(blob: Blob): Promise<Uint8Array> {
  return new Uint8Array(await blob.slice(0, MAX_DOCUMENT_SIZE + 1).arrayBuffer());
}

/** The genesis in use, and the handovers that have verified against it. */
export class Trust {
  store?: TrustStore;
  #fileName?: string;

  /** After a refusal no genesis is in use, because the user has asked not to rely on the node's. */
  replaceGenesis(fileName: string, content: Uint8Array, isCheckpoint: boolean): Verdict {
    const verdict = isCheckpoint ? loadCheckpoint(content, this.store) : verifyGenesis(content);
    [this.store, this.#fileName] = [verdict.isValid ? verdict.store : undefined, fileName];
    return verdict;
  }

  async loadStore(): Promise<TrustStore> {
    if (this.store) return this.store;
    if (this.#fileName !== undefined) throw new Error("Your genesis was refused. Drop a valid one, or reload the page to use the node's.");
    const verdict = verifyGenesis(await readContent(await fetchBody("../v1/genesis")));
    if (!verdict.isValid) throw new Error(`The node's genesis is invalid: ${verdict.reason}`);
    return (this.store = verdict.store);
  }

  /** Calls askNode with a client of the page's node, and keeps the handovers that it has verified. */
  async useClient<Result>(options: ClientOptions, askNode: (client: Client) => Promise<Result>): Promise<Result> {
    const client = new Client(await this.loadStore(), [new URL("..", location.href).href], options);
    return askNode(client).finally(() => (this.store = client.getTrustStore()));
  }

  describeGenesis(): GenesisInUse | undefined {
    const fingerprint = Array.from(this.store?.networkId ?? [], (byte) => byte.toString(16).padStart(2, "0")).join("");
    return this.store || this.#fileName !== undefined ? { fingerprint, fileName: this.#fileName, firstSetNumber: this.store?.sets[0]?.number } : undefined;
  }
}
