import { isUtf8 } from 'node:buffer';
import { createHash } from 'node:crypto';
import { openSync } from 'node:fs';
import { link, mkdir, open, readdir, readFile, realpath, rename, rm, writeFile } from 'node:fs/promises';
import { dirname, join } from 'node:path';
import { flockSync } from 'fs-ext-extra-prebuilt';
import type { Certificate, Client, Seal } from 'laketon-verifier/client';

/** One line of the firm's append-only entries file. */
interface Entry {
  line_number: number;
  text: string;
}

async function syncPath(path: string): Promise<void> {
  const handle = await open(path);
  await handle.sync().finally(() => handle.close());
}

/** Returns the complete lines at path in latin1, which preserves every byte. It syncs them, or a power loss could give their line numbers to later entries. */
async function readDurableLines(path: string): Promise<string[]> {
  const content = await readFile(path, 'latin1');
  await Promise.all([path, dirname(await realpath(path))].map(syncPath));
  // A line without its line feed is still being written.
  return content.split('\n').slice(0, -1);
}

/** Returns whether either example could have stored line as text. Their languages define white space differently, and a ledger may hold U+FFFD for bytes that are not UTF-8. */
function matchesEntryText(line: string, text: string): boolean {
  const bytes = Buffer.from(line, 'latin1');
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

/**
 * Keeps batch-N.json from before its digest is sealed, and batch-N.seal.json once the outcome is final. An entry is in
 * at most one batch that is open or sealed, so a crash at any point settles none twice and loses none.
 */
export class Ledger {
  /** The batches that are cut and have no final seal, in ascending order. */
  readonly openBatches = new Map<number, { entries: Entry[]; digest: Buffer }>();
  /** The number of open and sealed batches that hold each line. */
  readonly #holderCounts = new Map<number, number>();
  /** The text with which each line was last cut. */
  readonly #takenTexts = new Map<number, string>();
  #latestBatch = 0;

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
      if (/^batch-\d+\.seal\.json$/.test(name)) ledger.#applySeal(await nodes.verifySeal(await readFile(join(directory, name))));
    }
    return ledger;
  }

  /** Durably assigns the unsettled entries at entriesPath to the batch of certificate, unless there are none or it is not the newest. */
  async cutBatch({ batch, header_hash }: Certificate, entriesPath: string): Promise<void> {
    const lines = await readDurableLines(entriesPath);
    for (const [lineNumber, text] of this.#takenTexts) {
      const line = lines[lineNumber - 1];
      if (this.#holderCounts.get(lineNumber) && !(line && matchesEntryText(line, text))) {
        throw new Error(`${entriesPath}: line ${lineNumber} is lost or changed, expected ${JSON.stringify(text)} as in the ledger: restore the lines from the batch files`);
      }
    }
    const entries = lines.flatMap((line, index) => {
      if (this.#holderCounts.get(index + 1)) return [];
      const bytes = Buffer.from(line, 'latin1');
      if (!isUtf8(bytes)) throw new Error(`${entriesPath}: line ${index + 1} is not UTF-8`);
      const text = bytes.toString().trim();
      return text === '' ? [] : [{ line_number: index + 1, text }];
    });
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
  }
}
