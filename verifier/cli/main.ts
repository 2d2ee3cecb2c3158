#!/usr/bin/env node
import { createReadStream } from 'node:fs';
import { buffer } from 'node:stream/consumers';
import { parseArgs } from 'node:util';
import {
  computeFileDigest, type Expectation, type HistoryOptions, loadCheckpoint, matchExpectation, MAX_BUNDLE_SIZE, MAX_DOCUMENT_SIZE, MAX_FILE_SIZE,
  OUTCOME_TYPES, type TrustStore, type Verdict, verifyBundle, verifyFiles, verifyGenesis, verifyHandoverFile,
} from '../src/index.js';

const USAGE = `Usage: laketon-verifier [--genesis FILE] [--checkpoint-file FILE] [--handovers FILE]... [--checkpoint HASH] [--bundle FILE] [--file ORIGINAL] [--type TYPE [--batch N]] [DOCUMENT]...

Verifies each DOCUMENT against the genesis, the handovers and the audit bundle, or only those if there is no DOCUMENT.
Documents that cannot belong to one history are refused. With --checkpoint, each must be in the history of that header.
A trusted --checkpoint-file from laketon checkpoint stands for the genesis and all earlier handovers.
With --file, each DOCUMENT must hold a receipt or final seal of the SHA-256 of ORIGINAL, or the proof of an entry with that data.
Anyone can obtain a receipt of any file. To check a seal or an entry, pass --type seal and its --batch, or --type entry_proof.
The exit status is 0 if all are valid, 1 if one is refused, and 2 after a usage or read error.`;

/** Reads at most one byte beyond maxSize, which suffices for a refusal. */
async function readContent(path: string, maxSize = MAX_DOCUMENT_SIZE): Promise<Uint8Array> {
  try {
    return await buffer(createReadStream(path, { end: maxSize }));
  } catch (error) {
    throw new Error(`read ${path}: ${(error as Error).message}`);
  }
}

function printVerdict(location: string, verdict: Verdict): Verdict {
  console.log(verdict.isValid ? `${location}: valid ${verdict.type}\n${verdict.summary.replace(/^/gm, '  ')}` : `${location}: REFUSED: ${verdict.reason}`);
  return verdict;
}

function parseCheckpoint(text: string): Uint8Array {
  if (!/^[0-9a-f]{64}$/i.test(text)) throw new Error('--checkpoint: expected a header_hash of 64 hex digits');
  return Buffer.from(text, 'hex');
}

/** Prints the verdict on each document in the files at paths, and returns whether all are valid. */
async function printFileVerdicts(store: TrustStore, paths: readonly string[], options: HistoryOptions, expectation: Expectation): Promise<boolean> {
  const files: Uint8Array[] = [];
  for (const path of paths) files.push(await readContent(path, MAX_FILE_SIZE));
  return verifyFiles(store, files, options).flatMap((entries, fileIndex) => {
    const verdicts = entries.map(({ verdict }) => verdict);
    return matchExpectation(verdicts, expectation).map((verdict, index) => {
      const number = entries[index]?.number;
      return printVerdict(`${paths[fileIndex]}${number === undefined ? '' : `, document ${number}`}`, verdict);
    });
  }).every(({ isValid }) => isValid);
}

/** Prints the verdicts on the genesis and the checkpoint file, and returns the last. */
async function loadRoot(genesisPath: string | undefined, checkpointPath: string | undefined): Promise<Verdict> {
  const genesis = genesisPath === undefined ? undefined : printVerdict(genesisPath, verifyGenesis(await readContent(genesisPath)));
  if (genesis && !genesis.isValid) return genesis;
  if (checkpointPath === undefined) {
    if (!genesis) throw new Error(`--genesis is required\n${USAGE}`);
    return genesis;
  }
  const checkpoint = loadCheckpoint(await readContent(checkpointPath), genesis?.store);
  const isForeign = genesis && checkpoint.isValid && Buffer.compare(genesis.store.networkId, checkpoint.store.networkId) !== 0;
  return printVerdict(checkpointPath, isForeign ? { isValid: false, reason: "the checkpoint belongs to another network's genesis" } : checkpoint);
}

/** Returns whether every file is valid. */
async function runCommand(): Promise<boolean> {
  const text = { type: 'string' } as const;
  const { values, positionals, tokens } = parseArgs({
    allowPositionals: true,
    tokens: true,
    options: { genesis: text, 'checkpoint-file': text, handovers: { ...text, multiple: true }, checkpoint: text, bundle: text, file: text, type: text, batch: text, help: { type: 'boolean' } },
  });
  if (values.help) {
    console.log(USAGE);
    return true;
  }
  for (const token of tokens) {
    if (token.kind === 'option' && typeof values[token.name] === 'string' && token.value !== values[token.name]) {
      throw new Error(`--${token.name} has several values, expected one: run the command once for each`);
    }
  }
  for (const name of ['file', 'type'] as const) {
    if (values[name] !== undefined && positionals.length === 0) throw new Error(`--${name} requires a DOCUMENT`);
  }
  if ((values.type ?? values.batch) !== undefined && !OUTCOME_TYPES.includes(values.type ?? '')) throw new Error(`--type: expected ${OUTCOME_TYPES.join(' or ')}`);
  if (values.batch !== undefined && !/^[1-9]\d*$/.test(values.batch)) throw new Error('--batch: expected a number of at least 1');
  const batch = values.batch === undefined ? undefined : BigInt(values.batch);
  if (values.checkpoint !== undefined && values.bundle === undefined && positionals.length === 0) throw new Error('--checkpoint requires --bundle or a DOCUMENT');
  const checkpoint = values.checkpoint === undefined ? undefined : parseCheckpoint(values.checkpoint.trim());
  const fileDigest = values.file === undefined ? undefined : await computeFileDigest(createReadStream(values.file));

  let trust = await loadRoot(values.genesis, values['checkpoint-file']);
  for (const path of values.handovers ?? []) {
    if (trust.isValid) trust = printVerdict(path, verifyHandoverFile(trust.store, await readContent(path, MAX_FILE_SIZE)));
  }
  if (trust.isValid && values.bundle !== undefined) {
    trust = printVerdict(values.bundle, verifyBundle(trust.store, await readContent(values.bundle, MAX_BUNDLE_SIZE), checkpoint));
  }
  return trust.isValid && printFileVerdicts(trust.store, positionals, { checkpoint, bundle: trust.type === 'bundle' ? trust : undefined }, { fileDigest, type: values.type, batch });
}

process.exitCode = await runCommand().then((isValid) => (isValid ? 0 : 1), (error: Error) => {
  console.error(error.message);
  return 2;
});
