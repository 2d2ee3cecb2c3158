import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { Cluster, readDownload, testInBrowsers } from "./harness.ts";
import { fetchText, listClippedTexts, waitForText } from "./support.ts";

// internal/lab/pagenode defines the history: batch 1 is void, and three empty slots precede batch 10.
testInBrowsers("the page of 300 members", async (context, page) => {
  const cluster = new Cluster(context);
  const { url, publishBatch } = await cluster.startLargeNetwork();
  await page.goto(url);
  const findBatch = async (key: string, text: string) => {
    await page.selectOption("#lookup-key", key);
    await page.fill("#lookup-text", text);
    await page.keyboard.press("Enter");
    return page.locator("#lookup-result:has([data-verdict])").innerText();
  };

  await context.test("every member has a cell, and a dead convicted member is absent too", async () => {
    await waitForText(page, "#attention", /Whom to call\s*member-0217, member-0250, member-0288 cannot vote/);
    assert.equal(await page.locator("#members li").count(), 300);
    assert.match(await page.locator("#legend").innerText(), /Signing\s+200\s+In reserve\s+97\s+Absent\s+3\s+Accused\s+0\s+Convicted\s+1/);
    publishBatch();
    await waitForText(page, "#batch", "57");
  });

  await context.test("a batch older than the table is found by number, round and time", async () => {
    for (const [key, text] of [["batch", "0010"], ["round", " 13"], ["time", "2027-01-01T01:00:06.250+01:00"]] as const) {
      assert.match(await findBatch(key, text), /✓ Valid.*Batch\s+10, in round 13.*Leader\s+member-0009.*00:00:06\.001.*Seal\s+Sealed/s);
    }
    assert.match(await findBatch("batch", "1"), /Seal\s+Void/);
    assert.match(await findBatch("batch", "57"), /Seal\s+Open/);
  });

  await context.test("an instant or round without a batch has no leader", async () => {
    for (const [key, text] of [["round", "11"], ["time", "2027-01-01 00:00:05 UTC"]] as const) {
      const answer = await findBatch(key, text);
      assert.match(answer, /✓ Valid.*had no batch and no leader/s);
      assert.doesNotMatch(answer, /member-/);
    }
  });

  await context.test("a query without an answer says why", async () => {
    assert.match(await findBatch("batch", "8,412"), /No answer.*knows no such batch/s);
    assert.match(await findBatch("batch", "1,5"), /whole number/);
    assert.match(await findBatch("round", "9000"), /not decided/);
    assert.match(await findBatch("time", "2027-01-01 00:00:05"), /Input error.*with a zone/s);
  });

  await context.test("a link repeats a query, and its proof verifies offline", async () => {
    await page.goto(`${url}/#batch=20`);
    await waitForText(page, "#lookup-result", "member-0019");
    writeFileSync(join(cluster.directory, "proof.json"), await readDownload(page.locator("#lookup-result a")));
    writeFileSync(join(cluster.directory, "genesis.json"), await fetchText(`${url}/v1/genesis`));
    assert.match(cluster.runCommand("verify", "--genesis", "genesis.json", "proof.json"), /member-0019/);
  });

  await context.test("nothing is cut off at desktop or phone width", async () => {
    for (const width of [1280, 1024, 390, 320]) {
      await page.setViewportSize({ width, height: 900 });
      assert.deepEqual(await listClippedTexts(page), [], `width=${width}`);
      for (const column of ["time", "seal"]) assert.ok(await page.locator(`#rounds .${column}`).last().isVisible());
    }
  });
});
