// One firm's settlement application for a network without gateways, with the options and the ledger files of examples/settlement. When its member
// leads a batch, it cuts the firm's unsettled entries into a file, publishes that file and seals its digest.

import { readFile } from 'node:fs/promises';
import { parseArgs } from 'node:util';
import { type Certificate, Client, InconsistentHistoryError, ProblemError } from 'laketon-verifier/client';
import { Ledger } from './ledger.js';

/** Such an error would make every batch of the member void. */
function isConfigurationError(error: unknown): boolean {
  return error instanceof RangeError || (error instanceof ProblemError && ['unauthorized', 'cleartext-token', 'not-leader', 'invalid-parameter'].includes(error.code));
}

/** Ends the process if error reports certificates that contradict each other. The ledger survives an exit at any point. */
function reportTimeError(error: unknown): void {
  console.warn(`no certified time: ${error}`);
  if (error instanceof InconsistentHistoryError) process.exit(1);
}

async function leadBatch(nodes: Client, ledger: Ledger, certificate: Certificate, entriesPath: string, publishDirectories: string[]): Promise<void> {
  const { batch } = certificate;
  if (!await nodes.confirmCurrent(certificate).catch(reportTimeError)) return console.warn(`batch ${batch} is not known to be current`);
  await ledger.cutBatch(certificate, entriesPath);
  // The batch may also have been cut before a restart. Sealing it again is harmless.
  const cut = ledger.openBatches.get(batch);
  if (!cut) return;
  try {
    await ledger.publishBatch(batch, publishDirectories);
  } catch (error) {
    // Nobody could settle a sealed batch whose content is lost. Unsealed, it ends void and releases its entries.
    return console.warn(`batch ${batch} is not published, so it is not sealed: ${error}`);
  }
  try {
    await nodes.sealBatch(batch, cut.digest);
  } catch (error) {
    if (isConfigurationError(error)) throw error;
    // A failure proves nothing, because the node may have signed. Only the final seal releases the entries.
    console.warn(`the seal request for batch ${batch} failed: ${error}`);
  }
}

async function settleEntries(signal: AbortSignal): Promise<void> {
  const defineOption = (defaultValue: string) => ({ type: 'string', default: defaultValue }) as const;
  const { values } = parseArgs({
    options: {
      genesis: defineOption('genesis.json'), member: defineOption(''), node: defineOption('http://127.0.0.1:7001'),
      'token-file': defineOption('api-token'), entries: defineOption('entries.csv'), ledger: defineOption('ledger'), publish: defineOption(''),
    },
  });
  if (!/^\d+$/.test(values.member)) throw new Error(`--member="${values.member}", expected a decimal member id, such as 0`);
  const nodes = new Client(await readFile(values.genesis), values.node.split(','), { token: await readFile(values['token-file'], 'utf8'), signal });
  const ledger = await Ledger.openDirectory(values.ledger, nodes);
  void nodes.refreshTime(reportTimeError);

  // The replay delivers the outcomes that were decided while this application was down.
  const [fromBatch] = ledger.openBatches.keys();
  for await (const { certificate, seal } of nodes.watchBatches({ fromBatch, onRetry: (error) => console.warn(`reconnecting: ${error.message}`) })) {
    if (seal && ledger.openBatches.has(seal.batch)) {
      await ledger.recordSeal(seal);
      console.log(`batch ${seal.batch} is ${seal.status}`);
    }
    if (certificate.leader === Number(values.member)) await leadBatch(nodes, ledger, certificate, values.entries, (values.publish || values.ledger).split(','));
  }
}

const controller = new AbortController();
for (const name of ['SIGINT', 'SIGTERM']) process.on(name, () => controller.abort());
await settleEntries(controller.signal).catch((error: Error) => {
  if (controller.signal.aborted) return;
  console.error(`settlement: ${error.message}`);
  process.exitCode = 1;
  controller.abort();
});
