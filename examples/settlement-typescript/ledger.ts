import { isUtf8 } from 'node:buffer';
import { createHash } from 'node:crypto';
import { createReadStream, openSync } from 'node:fs';
import { link, mkdir, open, readdir, readFile, realpath, rename, rm, writeFile } from 'node:fs/promises';
import { dirname, join } from 'node:path';
import { setTimeout } from 'node:timers/promises';
import { flockSync } from 'fs-ext-extra-prebuilt';
import { type Certificate, type Client, NodesError, type Seal } from 'laketon-verifier/client';

// A batch ends at either limit, so that it is sealed in time whatever the backlog.
const MAX_BATCH_ENTRY_COUNT = 20_000;
const MAX_BATCH_BYTE_COUNT = 2 << 20;
/** Bounds Ledger.#voidCount, so the limits stay at least 312 entries and 32 KiB. */
const MAX_VOID_COUNT = 7;

/** One line of the firm's append-only entries file. */
interface Entry {
  line_number: number;
  text: string;
}

async function syncPath(path: string): Promise<void> {
  const handle = await open(path);
  await handle.sync().finally(() => handle.close());
}

/** Only a user who may list the directory can sync it. If the file's name is lost, the comparison with the ledger fails. */
async function syncEntriesDirectory(entriesPath: string): Promise<void> {
  await syncPath(dirname(await realpath(entriesPath))).catch((error: NodeJS.ErrnoException) => {
    if (error.code !== 'EACCES') throw error;
  });
}

/** Yields the lines at path from offset on, in groups and in latin1, which preserves every byte. A line without its line feed is still being written. */
async function* readLines(path: string, offset: number): AsyncGenerator<string[]> {
  let rest = '';
  for await (const chunk of createReadStream(path, { start: offset, encoding: 'latin1' })) {
    const lines = `${rest}${chunk}`.split('\n');
    rest = lines.pop() ?? '';
    yield lines;
  }
}

/** Returns whether either example could have stored the line bytes as text. Their languages define white space differently, and a ledger may hold U+FFFD for bytes that are not UTF-8. */
function matchesEntryText(bytes: Buffer, text: string): boolean {
  if (!isUtf8(bytes)) return text.includes('\ufffd');
  const trimSpace = (value: string) => value.replace(/^[\s\x85]+|[\s\x85]+$/g, '');
  return bytes.toString().trim() === text || trimSpace(bytes.toString()) === trimSpace(text);
}

/** Takes the lock of the Go example. The kernel holds it until the process exits, so it does not expire during a pause. */
function lockDirectory(directory: string): void {
  const descriptor = openSync(join(directory, 'lock'), 'a', 0o600);
  try {
    flockSync(descriptor, 'exnb');
  } catch (error) {
    throw new Error(`lock ledger ${directory}: expected no other process to use it: ${error}`);
  }
}

/** Durably creates path with the JSON of value, and returns its bytes. It fails if path exists. */
async function createFile(path: string, value: object): Promise<Buffer> {
  const [content, temporaryPath] = [Buffer.from(`${JSON.stringify(value, null, 2)}\n`), `${path}.tmp`];
  await rm(temporaryPath, { force: true });
  await writeFile(temporaryPath, content, { mode: 0o600, flush: true });
  await link(temporaryPath, path).finally(() => rm(temporaryPath));
  await syncPath(dirname(path));
  return content;
}

/** Waits for a node if content does not verify without its handovers. */
async function verifyStoredSeal(nodes: Client, content: Uint8Array): Promise<Seal> {
  return nodes.verifySeal(content).catch(async () => {
    for (;;) {
      try {
        await nodes.followHandovers();
        return nodes.verifySeal(content);
      } catch (error) {
        if (!(error instanceof NodesError)) throw error;
        console.warn(`no handovers for a stored seal: ${error.message}`);
        await setTimeout(1000);
      }
    }
  });
}

/**
 * Keeps batch-N.json from before its digest is sealed, and batch-N.seal.json once the outcome is final. An entry is in
 * at most one batch that is open or sealed, so a crash at any point settles none twice and loses none.
 */
export class Ledger {
  /** The batches that are cut and have no final seal, in ascending order. */
  readonly openBatches = new Map<number, { entries: Entry[]; digest: Buffer }>();
  /** The number of open and sealed batches that hold each line. */
  readonly #holderCounts = new Map<number, number>();
  /** The text with which each line from #scanStart on was last cut. */
  readonly #takenTexts = new Map<number, string>();
  /** The last line up to which the entries file is settled, and has been compared with the ledger. */
  #scanStart = { offset: 0, lineNumber: 1 };
  #latestBatch = 0;
  /** Rises with each void batch and falls with each sealed one. Each step above 1 halves the limits of a batch. */
  #voidCount = 0;

  private constructor(private readonly directory: string) {}

  /** Locks directory until the process exits, and derives the state from its files. nodes verifies the stored seals. */
  static async openDirectory(directory: string, nodes: Client): Promise<Ledger> {
    await mkdir(directory, { recursive: true, mode: 0o700 });
    await syncPath(dirname(directory));
    lockDirectory(directory);
    const ledger = new Ledger(directory);
    // The names sort by batch, so a void batch releases its entries before a later one takes them.
    for (const name of (await readdir(directory)).sort()) {
      if (/^batch-\d+\.json$/.test(name)) ledger.#takeEntries(await readFile(join(directory, name)));
      if (/^batch-\d+\.seal\.json$/.test(name)) ledger.#applySeal(await verifyStoredSeal(nodes, await readFile(join(directory, name))));
    }
    return ledger;
  }

  /** Durably assigns the first unsettled entries at entriesPath to the batch of certificate, unless there are none or it is not the newest. */
  async cutBatch({ batch, header_hash }: Certificate, entriesPath: string): Promise<void> {
    const entries = await this.#scanEntries(entriesPath);
    // A power loss could otherwise give their line numbers to later entries.
    await Promise.all([syncPath(entriesPath), syncEntriesDirectory(entriesPath)]);
    if (entries.length > 0 && batch > this.#latestBatch) this.#takeEntries(await createFile(this.#buildPath(batch, '.json'), { batch, header_hash, entries }));
  }

  /** Durably copies an open batch to each of directories, under the name of its digest. They stand for stores that the other firms can read. */
  async publishBatch(batch: number, directories: readonly string[]): Promise<void> {
    const content = await readFile(this.#buildPath(batch, '.json'));
    await Promise.all(directories.map(async (directory) => {
      const path = join(directory, `${createHash('sha256').update(content).digest('hex')}.json`);
      await writeFile(`${path}.tmp`, content, { flush: true });
      await rename(`${path}.tmp`, path);
      await syncPath(directory);
    }));
  }

  /** Stores seal, the final one of an open batch, and applies it. */
  async recordSeal(seal: Seal): Promise<void> {
    await createFile(this.#buildPath(seal.batch, '.seal.json'), seal);
    this.#applySeal(seal);
  }

  /** Returns the first entries at path that no batch holds, and compares the lines that one holds with the ledger. */
  async #scanEntries(path: string): Promise<Entry[]> {
    const createChangeError = (lineNumber: number) =>
      new Error(`${path}: line ${lineNumber} is lost or changed, expected ${JSON.stringify(this.#takenTexts.get(lineNumber))} as in the ledger: restore the lines from the batch files`);
    const firstOpenLine = Math.min(...[...this.openBatches.values()].map(({ entries: [first] }) => first?.line_number ?? Infinity));
    const entries: Entry[] = [];
    const limitShift = Math.max(0, this.#voidCount - 1);
    let [{ offset, lineNumber }, byteCount] = [this.#scanStart, 0];
    for await (const lines of readLines(path, offset)) {
      for (const line of lines) {
        const bytes = Buffer.from(line, 'latin1');
        const text = bytes.toString().trim();
        if (this.#holderCounts.get(lineNumber)) {
          if (!matchesEntryText(bytes, this.#takenTexts.get(lineNumber) ?? '')) throw createChangeError(lineNumber);
          if (entries.length === 0 && lineNumber < firstOpenLine && lineNumber > this.#scanStart.lineNumber) {
            this.#takenTexts.delete(this.#scanStart.lineNumber);
            this.#scanStart = { offset, lineNumber };
          }
        } else if (!isUtf8(bytes)) {
          throw new Error(`${path}: line ${lineNumber} is not UTF-8`);
        } else if (text !== '') {
          entries.push({ line_number: lineNumber, text });
          byteCount += line.length + 1;
          if (entries.length >= MAX_BATCH_ENTRY_COUNT >> limitShift || byteCount >= MAX_BATCH_BYTE_COUNT >> limitShift) return entries;
        }
        [offset, lineNumber] = [offset + line.length + 1, lineNumber + 1];
      }
    }
    for (const heldLine of this.#takenTexts.keys()) if (heldLine >= lineNumber && this.#holderCounts.get(heldLine)) throw createChangeError(heldLine);
    return entries;
  }

  #buildPath(batch: number, suffix: string): string {
    return join(this.directory, `batch-${String(batch).padStart(12, '0')}${suffix}`);
  }

  #takeEntries(content: Buffer): void {
    const { batch, entries }: { batch: number; entries: Entry[] } = JSON.parse(content.toString());
    this.openBatches.set(batch, { entries, digest: createHash('sha256').update(content).digest() });
    this.#latestBatch = batch;
    this.#addHolderCounts(entries, 1);
    for (const { line_number, text } of entries) this.#takenTexts.set(line_number, text);
  }

  #addHolderCounts(entries: readonly Entry[], delta: number): void {
    for (const { line_number } of entries) this.#holderCounts.set(line_number, (this.#holderCounts.get(line_number) ?? 0) + delta);
  }

  /** Releases the entries of a void batch for the next cut. */
  #applySeal(seal: Seal): void {
    const cut = this.openBatches.get(seal.batch);
    if (!cut) throw new Error(`batch=${seal.batch} has a seal file, expected a batch file too`);
    if (seal.status === 'sealed' && seal.digest !== cut.digest.toString('hex')) {
      throw new Error(`batch=${seal.batch} is sealed with digest=${seal.digest}, expected ${cut.digest.toString('hex')}: the batch file is altered, or another application holds the token`);
    }
    this.openBatches.delete(seal.batch);
    if (seal.status === 'void') this.#addHolderCounts(cut.entries, -1);
    this.#voidCount = seal.status === 'void' ? Math.min(this.#voidCount + 1, MAX_VOID_COUNT) : Math.max(this.#voidCount - 1, 0);
  }
}
