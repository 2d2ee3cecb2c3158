import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { Cluster, testInBrowsers } from "./harness.ts";
import { fetchText, waitForNewBatch, waitForText } from "./support.ts";

function readSample(name: string): Buffer {
  return readFileSync(join("../testdata/version-1/documents", name));
}

/** Returns the receipts of contents as one document. */
async function stampContents(url: string, ...contents: string[]): Promise<string> {
  const body = JSON.stringify({ digests: contents.map((content) => createHash("sha256").update(content).digest("hex")) });
  return (await fetch(`${url}/v1/stamps?wait=60s`, { method: "POST", headers: { "Content-Type": "application/json" }, body })).text();
}

/** Chooses files by name and content, and returns each one's verdict and text. */
async function verifyFiles(page: Page, files: Record<string, string | Buffer>) {
  await page.setInputFiles("#files", Object.entries(files).map(([name, content]) => ({ name, mimeType: "", buffer: Buffer.from(content) })));
  return Promise.all(Object.keys(files).map((name) => readVerdict(page, name)));
}

async function readVerdict(page: Page, fileName: string) {
  const item = page.locator("#verdicts [data-verdict]").filter({ has: page.getByText(fileName, { exact: true }) });
  return { outcome: await item.getAttribute("data-verdict"), text: await item.innerText() };
}

testInBrowsers("verifying files", async (context, page) => {
  const cluster = new Cluster(context);
  const url = cluster.startMembers(["Acme", "Birch", "Cedar", "Delta"]);
  const [certificate, genesis] = await Promise.all([fetchText(`${url}/v1/batches/2`), fetchText(`${url}/v1/genesis`)]);
  await page.goto(url);
  await waitForText(page, "#node-state", "Voting");
  const listOutcomes = async (files: Record<string, string | Buffer>) => (await verifyFiles(page, files)).map(({ outcome }) => outcome);

  await context.test("a dropped certificate is valid under the node's genesis", async () => {
    const dataTransfer = await page.evaluateHandle((content) => {
      const transfer = new DataTransfer();
      transfer.items.add(new File([content], "dropped.json"));
      return transfer;
    }, certificate);
    await page.dispatchEvent("h1", "drop", { dataTransfer });
    const { outcome, text } = await readVerdict(page, "dropped.json");
    assert.equal(outcome, "valid", text);
    assert.match(await page.locator("#genesis-source").innerText(), /comes from this node/);
    assert.equal(await page.locator("#fingerprint").innerText(), JSON.parse(genesis).network_id);
  });

  await context.test("altered and malformed documents are refused, and a reformatted one is not", async () => {
    const fields = JSON.parse(certificate);
    const otherSignature = (await (await fetch(`${url}/v1/batches/1`)).json()).encoded.slice(-96);
    const verdicts = await verifyFiles(page, {
      "leader.json": JSON.stringify({ ...fields, leader: (fields.leader + 1) % 4 }),
      "signature.json": JSON.stringify({ ...fields, encoded: fields.encoded.slice(0, -96) + otherSignature }),
      "empty.json": "",
      "large.json": certificate.padEnd(17 << 20),
      "utf-16.json": Buffer.from(`\ufeff${JSON.stringify(fields, null, 2).replaceAll("\n", "\r\n")}`, "utf16le"),
    });
    assert.deepEqual(verdicts.map(({ outcome }) => outcome), ["refused", "refused", "refused", "refused", "valid"]);
  });

  await context.test("the user's genesis replaces the node's, also for files that precede it", async () => {
    const foreign = await verifyFiles(page, { "ours.json": certificate, "handovers.json": readSample("handovers.json"), "foreign.json": readSample("genesis.json") });
    assert.deepEqual(foreign.map(({ outcome }) => outcome), ["refused", "valid", "loaded"]);
    assert.match(foreign[0]!.text, /ours\.json\s+the document belongs to another network/);
    assert.match(await page.locator("#genesis-source").innerText(), /foreign\.json.*different network/);
    const own = await verifyFiles(page, { "again.json": certificate, "genesis.json": genesis });
    assert.deepEqual(own.map(({ outcome }) => outcome), ["valid", "loaded"]);
    assert.doesNotMatch(await page.locator("#genesis-source").innerText(), /different network/);
  });

  await context.test("a checkpoint stands for the genesis and earlier handovers", async () => {
    await page.reload();
    await waitForText(page, "#node-state", "Voting");
    const [first, ...later] = JSON.parse(readSample("handovers.json").toString()).handovers;
    assert.deepEqual(await listOutcomes({
      "after.json": readSample("certificate-later-set.json"),
      "first.json": JSON.stringify(first),
      "rest.json": JSON.stringify({ type: "handovers", handovers: later, has_more: false }),
      "checkpoint.json": readFileSync("../testdata/checkpoints/set-1.json"),
    }), ["valid", "refused", "valid", "loaded"]);
    assert.match(await page.locator("#genesis-source").innerText(), /your checkpoint/);
    assert.deepEqual(await listOutcomes({ "own.json": genesis }), ["loaded"]);
  });

  await context.test("another network's checkpoint or genesis does not replace the user's genesis", async () => {
    const [checkpoint, foreign] = [readFileSync("../testdata/checkpoints/set-0.json"), readSample("certificate.json")];
    assert.deepEqual(await listOutcomes({ "a1.json": genesis, "a2.json": checkpoint, "a3.json": foreign }), ["loaded", "refused", "failed"]);
    assert.deepEqual(await listOutcomes({ "b1.json": checkpoint, "b2.json": foreign }), ["refused", "failed"]);
    assert.deepEqual(await listOutcomes({ "c1.json": genesis, "c2.json": readSample("genesis.json"), "c3.json": foreign }), ["refused", "refused", "failed"]);
    assert.deepEqual(await listOutcomes({ "d1.json": genesis.replace("Acme", "Acne"), "d2.json": readSample("genesis.json"), "d3.json": foreign }), ["refused", "loaded", "failed"]);
  });

  await context.test("evidence may precede its handovers", async () => {
    const files = { "e1.json": readSample("evidence-aggregates.json"), "e2.json": readSample("genesis.json"), "e3.json": readSample("handovers.json") };
    assert.deepEqual(await listOutcomes(files), ["valid", "loaded", "valid"]);
  });

  await context.test("a name that contains genesis changes no verdict", async () => {
    const files = { "f1.json": readSample("genesis.json"), "from-genesis.bundle": readSample("../instant.bundle"), "genesis-notes.txt": "notes" };
    assert.deepEqual(await listOutcomes(files), ["loaded", "valid", "refused"]);
  });

  await context.test("a bundle without its last handover is valid only once that is known", async () => {
    const bundle = readFileSync("test/no-handover.bundle"); // Only batch 8 of the samples, which retires member set 0.
    const [, incomplete] = await verifyFiles(page, { "h1.json": readSample("genesis.json"), "h2.bundle": bundle });
    assert.equal(incomplete!.outcome, "refused");
    assert.match(incomplete!.text, /incomplete bundle: batch 8 retires/);
    assert.deepEqual(await listOutcomes({ "h3.json": readSample("handovers.json") }), ["valid"]);
    assert.deepEqual(await listOutcomes({ "h4.bundle": bundle }), ["valid"]);
  });

  await context.test("a receipt is compared with its original, even one that resembles a checkpoint", async () => {
    const original = JSON.stringify({ type: "checkpoint", text: "contract".repeat(1 << 20) });
    const receipt = await stampContents(url, original);
    assert.deepEqual(await listOutcomes({ "g1.json": genesis, "receipt.json": receipt, "right.json": original, "wrong.json": `${original} ` }), ["loaded", "valid", "matched", "mismatched"]);
    assert.match((await verifyFiles(page, { "alone.json": receipt }))[0]!.text, /No original matches/);
  });

  await context.test("a stamped document keeps its own verdict", async () => {
    const forged = certificate.replace(/"batch":\s*2/, '"batch":3');
    const actual = await verifyFiles(page, { "stamps.json": await stampContents(url, forged, certificate), "forged.json": forged, "genuine.json": certificate });
    assert.deepEqual(actual.map(({ outcome }) => outcome), ["valid", "refused", "valid"]);
    for (const { text } of actual.slice(1)) assert.match(text, /It is the original of "stamps.json"/);
  });

  await context.test("an escaped key does not make a forged certificate an original", async () => {
    const forged = certificate.replace(/"batch":\s*2/, '"batch":3').replace('"encoded"', '"\\u0065ncoded"');
    assert.deepEqual(await listOutcomes({ "i1.json": await stampContents(url, forged), "i2.json": forged }), ["valid", "refused"]);
  });

  await context.test("a stamped file that encloses a document, or is a large bundle, is neither refused nor denied", async () => {
    const originals = { "p1.eml": `Subject: batch 2\n\n${certificate}`, "p2.json": `{"changes":[${certificate}]}`, "p3.bundle": "laketon/bundle\x00\x01".padEnd(2 << 20) };
    const [receipt, ...actual] = await verifyFiles(page, { "p0.json": await stampContents(url, ...Object.values(originals)), ...originals });
    assert.deepEqual(actual.map(({ outcome }) => outcome), ["failed", "failed", "failed"]);
    for (const { text } of actual) assert.match(text, /It is the original of "p0.json"/);
    assert.match(receipt!.text, /It is for the dropped file "p3.bundle"/);
    assert.deepEqual(await listOutcomes({ "p4.eml": originals["p1.eml"], "p5.json": await stampContents(url, "other") }), ["refused", "valid"]);
  });

  await context.test("an original may share keys and names with a document", async () => {
    const invoice = '{"type":"receipt","invoice":17,"attachment":{"name":"a.pdf","encoded":"JVBERi0x"}}';
    const originals = { "j1.json": invoice, "j2.json": '{"type":"checkpoint","network_id":"visa-eu"}', "genesis.json": '{"chain_id":7}' };
    const actual = await listOutcomes({ ...originals, "j3.json": invoice.replace("17", "18"), "j4.json": await stampContents(url, ...Object.values(originals)) });
    assert.deepEqual(actual, ["matched", "matched", "matched", "mismatched", "valid"]);
  });

  await context.test("a receipt says which dropped document it is for, if any", async () => {
    const [ofGenesis, ofOther] = [await stampContents(url, genesis), await stampContents(url, "other")];
    const [both, other] = await verifyFiles(page, { "k1.json": ofOther + ofGenesis, "k2.json": ofOther, "k3.json": genesis });
    assert.match(both!.text, new RegExp(`for the dropped file "k3.json", by this document: [^]*${createHash("sha256").update(genesis).digest("hex")}`));
    assert.match(other!.text, /it is for none of the dropped files/);
  });

  await context.test("an RFC 3161 token and its original are not checked", async () => {
    const tokenStart = "3082040030030201003082030006092a864886f70d010702a0820300308202f0020103310d300b06096086480165030402013081f0060b2a864886f70d0109100104";
    assert.deepEqual(await listOutcomes({ "l1.tsr": Buffer.from(tokenStart.padEnd(2056, "0"), "hex"), "l2.txt": "contract" }), ["failed", "failed"]);
  });

  await context.test("another DER file can be an altered original", async () => {
    assert.deepEqual(await listOutcomes({ "m1.der": Buffer.from([0x30, 0x82, 1, 0, ...Array(256).fill(1)]), "m2.json": await stampContents(url, "another version") }), ["mismatched", "valid"]);
  });

  await context.test("a stamped certificate with a malformed encoding is refused", async () => {
    const forged = certificate.replace(/"encoded":\s*"/, (prefix) => `${prefix}0x`);
    assert.deepEqual(await listOutcomes({ "n1.json": forged, "n2.json": await stampContents(url, forged) }), ["refused", "valid"]);
  });

  await context.test("a number outside the range of batches is an input error", async () => {
    for (const text of ["0", "1".repeat(23)]) {
      await page.fill("#lookup-text", text);
      await page.press("#lookup-text", "Enter");
      await waitForText(page, "#lookup-result", /Input error[^]*from 1 to/);
    }
  });

  await context.test("handovers count for later drops only if their own had no refusal", async () => {
    const [handovers, later] = [readSample("handovers.json"), readSample("certificate-later-set.json")];
    assert.deepEqual(await listOutcomes({ "sample.json": readSample("genesis.json"), "disputed.json": handovers, "invalid.json": "{}" }), ["loaded", "valid", "refused"]);
    assert.deepEqual(await listOutcomes({ "unsupported.json": later }), ["refused"]);
    assert.deepEqual(await listOutcomes({ "undisputed.json": handovers }), ["valid"]);
    assert.deepEqual(await listOutcomes({ "supported.json": later }), ["valid"]);
    assert.deepEqual(await listOutcomes({ "restored.json": genesis }), ["loaded"]);
  });

  await context.test("one refusal among 20 files is counted and listed first", async () => {
    await verifyFiles(page, Object.fromEntries(Array.from({ length: 20 }, (_, index) => [`${index}.json`, index === 10 ? "{}" : certificate])));
    assert.match(await page.locator("#verdict-summary").innerText(), /20 files: ✗ Refused 1 · ✓ Valid 19/);
    assert.match(await page.locator("#verdicts li").first().innerText(), /Refused 10\.json/);
    assert.ok(await page.locator("#verdicts").evaluate((list) => list.scrollHeight <= list.clientHeight + 1));
  });

  await context.test("a failed download of a checkpoint is refused beside a receipt", async () => {
    for (const [index, content] of ["", '{"error":"bad gateway"}'].entries()) {
      assert.deepEqual(await listOutcomes({ "checkpoint.json": content, [`p${index}.json`]: await stampContents(url, "contract") }), ["refused", "failed"]);
      assert.deepEqual(await listOutcomes({ [`restored${index}.json`]: genesis }), ["loaded"]);
    }
  });

  await context.test("a failed download of the genesis is refused beside a receipt", async () => {
    assert.deepEqual(await listOutcomes({ "genesis.json": '{"error":"bad gateway"}', "o1.json": await stampContents(url, "contract") }), ["refused", "failed"]);
  });

  await context.test("nothing is valid after the user's genesis was refused", async () => {
    assert.deepEqual(await listOutcomes({ "beside.json": certificate, "ours.json": genesis.replace("Acme", "Acne") }), ["failed", "refused"]);
    assert.equal(await page.locator("[data-verdict=valid]").count(), 0);
    assert.deepEqual(await listOutcomes({ "later.json": certificate }), ["failed"]);
  });

  await context.test("a node of another network does not show that no keys were retired", async () => {
    assert.deepEqual(await listOutcomes({ "foreign.json": readSample("genesis.json"), "votes.json": readSample("evidence-votes.json") }), ["loaded", "valid"]);
    assert.match(await page.locator("#verdict-summary").innerText(), /no handovers of this network, so keys that were retired since would still count/);
  });

  const offlineFiles = Object.fromEntries(["certificate-later-set.json", "handovers.json", "../instant.bundle", "genesis.json"].map((name) => [name.replace("../", ""), readSample(name)]));
  await context.test("the user's genesis needs no answer from a frozen node", () => cluster.freezeProcess("Acme", async () => {
    assert.deepEqual(await listOutcomes(offlineFiles), ["valid", "valid", "valid", "loaded"]);
    assert.match(await page.locator("#verdict-summary").innerText(), /supplied no handovers/);
  }));

  await context.test("an open explanation follows the node's answers", async () => {
    await page.route("**/v1/traces/1", (route) => route.abort());
    await page.fill("#explain input", "1");
    await page.press("#explain input", "Enter");
    await waitForText(page, "#explanation", /No explanation of batch 1/);
    await page.route("**/v1/traces/1", (route) => route.fulfill({ json: { explanation: [{ label: "batch", text: "certified since" }] } }));
    await waitForText(page, "#explanation", /certified since/);
  });

  await context.test("the first check works after the node has stopped, with single handovers in any order", async () => {
    await page.reload();
    await waitForNewBatch(page);
    await cluster.stopProcess("Acme", "SIGKILL");
    assert.match((await verifyFiles(page, { "alone.json": certificate }))[0]!.text, /Drop your own genesis/);
    const handovers: object[] = JSON.parse(readSample("handovers.json").toString()).handovers;
    const outcomes = await listOutcomes({
      "genesis.json": readSample("genesis.json"),
      "certificate.json": readSample("certificate-later-set.json"),
      ...Object.fromEntries(handovers.reverse().map((handover, index) => [`handover-${index}.json`, JSON.stringify(handover)])),
    });
    assert.deepEqual(outcomes, ["loaded", "valid", ...handovers.map(() => "valid")]);
  });
});
