import { Client, type ClientOptions } from "../../../verifier/src/client/index.ts";
import { loadCheckpoint, MAX_DOCUMENT_SIZE, type TrustStore, type Verdict, verifyGenesis } from "../../../verifier/src/index.ts";
import { fetchBody } from "../api.ts";
import { formatError } from "../format.ts";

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

interface TrustFile {
  name: string;
  content: Uint8Array;
}

function formatHex(bytes: Uint8Array | undefined): string {
  return Array.from(bytes ?? [], (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Refuses all valid verdicts if they start different histories, so that the order of files selects none. */
function requireAgreement(type: string, verdicts: Verdict[]): Verdict[] {
  const formatRoot = ({ networkId, sets: [first] }: TrustStore) => formatHex(networkId) + formatHex(first?.namedBy?.hash);
  const rootCount = new Set(verdicts.flatMap((verdict) => (verdict.isValid ? formatRoot(verdict.store) : []))).size;
  return verdicts.map((verdict) => (verdict.isValid && rootCount > 1 ? { isValid: false, reason: `${rootCount} different ${type} files, expected one` } : verdict));
}

/** The genesis in use, and the handovers that have verified against it. */
export class Trust {
  store?: TrustStore;
  #fileName?: string;
  /** The last valid genesis that the user dropped. A checkpoint must belong to its network. */
  #userGenesis?: TrustStore;

  /**
   * Loads the genesis and checkpoint files of one drop, and returns their verdicts in that order.
   * After any refusal no genesis is in use, because the user has asked not to rely on the node's.
   */
  replaceGenesis(genesisFiles: TrustFile[], checkpointFiles: TrustFile[]): Verdict[] {
    const geneses = requireAgreement("genesis", genesisFiles.map(({ content }) => verifyGenesis(content)));
    if (geneses[0]?.isValid) this.#userGenesis = geneses[0].store;
    const checkpoints = requireAgreement("checkpoint", checkpointFiles.map(({ content }) => this.#loadCheckpoint(content)));
    const verdicts = [...geneses, ...checkpoints];
    const last = verdicts.at(-1);
    if (last) {
      this.store = last.isValid && verdicts.every(({ isValid }) => isValid) ? last.store : undefined;
      this.#fileName = [...genesisFiles, ...checkpointFiles].at(-1)?.name;
    }
    return verdicts;
  }

  #loadCheckpoint(content: Uint8Array): Verdict {
    const verdict = loadCheckpoint(content, this.#userGenesis ?? this.store);
    const isForeign = verdict.isValid && this.#userGenesis && formatHex(verdict.store.networkId) !== formatHex(this.#userGenesis.networkId);
    return isForeign ? { isValid: false, reason: "the checkpoint belongs to another network's genesis" } : verdict;
  }

  async loadStore(): Promise<TrustStore> {
    if (this.store) return this.store;
    if (this.#fileName !== undefined) throw new Error("Your genesis or checkpoint was refused. Drop a valid one, or reload the page to use the node's.");
    const body = await fetchBody("../v1/genesis").catch((error) => {
      throw new Error(`The node does not supply its genesis (${formatError(error)}). Drop your own genesis.json to verify files without the node.`);
    });
    const verdict = verifyGenesis(await readContent(body));
    if (!verdict.isValid) throw new Error(`The node's genesis is invalid: ${verdict.reason}`);
    return (this.store = verdict.store);
  }

  /** Calls askNode with a client of the page's node, and keeps the handovers that it has verified. */
  async useClient<Result>(options: ClientOptions, askNode: (client: Client) => Promise<Result>): Promise<Result> {
    const client = new Client(await this.loadStore(), [new URL("..", location.href).href], options);
    return askNode(client).finally(() => (this.store = client.getTrustStore()));
  }

  describeGenesis(): GenesisInUse | undefined {
    const fingerprint = formatHex(this.store?.networkId);
    return this.store || this.#fileName !== undefined ? { fingerprint, fileName: this.#fileName, firstSetNumber: this.store?.sets[0]?.number } : undefined;
  }
}
