import assert from "node:assert/strict";
import type { Overview } from "../src/api.ts";
import { Cluster, startFaultProxy, testInBrowsers } from "./harness.ts";
import { fetchText, waitForNewBatch, waitForText } from "./support.ts";

testInBrowsers("the page reports no false outage and gives no false advice", async (context, page) => {
  const cluster = new Cluster(context);
  const url = cluster.startMembers(["Acme", "Birch", "Cedar", "Delta"]);
  await fetchText(`${url}/v1/batches/2`);
  const proxy = await startFaultProxy(context, url);
  const loadPage = async (status: object = {}, editOverview: (overview: Overview) => object = () => ({})) => {
    proxy.edits.set("/v1/status", () => status).set("/v1/overview", editOverview);
    await page.goto(proxy.url);
    await page.locator("#rounds a").first().waitFor();
  };
  const markNonvoters = ({ members }: Overview, ...ids: number[]) => members.map((member) => ({ ...member, linked: true, can_vote: !ids.includes(member.id) }));

  await context.test("a member that has left names nobody to call", async () => {
    await loadPage({ state: "recovering", reason: "not_a_member" }, (overview) => ({ members: markNonvoters(overview, 1, 2, 3).slice(1) }));
    assert.deepEqual([await page.locator("#margin").textContent(), await page.locator("#attention").textContent()], ["–", ""]);
  });

  await context.test("only a peer that answers over TCP causes firewall advice", async () => {
    await loadPage({ datagram_blocked_peer_count: 1 }, (overview) => ({ members: markNonvoters(overview, 3) }));
    assert.doesNotMatch(await page.locator("#attention").innerText(), /UDP/);
    await loadPage({ datagram_blocked_peer_count: 1 }, (overview) => ({ members: markNonvoters(overview) }));
    assert.match(await page.locator("#attention").innerText(), /UDP does not reach 1 linked peer/);
  });

  await context.test("a voting node shows no negative margin", async () => {
    await loadPage({ state: "voting" }, (overview) => ({ members: markNonvoters(overview, 2, 3) }));
    assert.equal(await page.locator("#margin").textContent(), "–");
    assert.doesNotMatch(await page.locator("#attention").innerText(), /Rounds resume/);
  });

  await context.test("the streams of five other pages make no request time out", async () => {
    await loadPage();
    await page.evaluate(() => Promise.all([1, 2, 3, 4, 5].map((batch) => new Promise((resolve) => {
      new EventSource(`v1/events?from_batch=${batch}`).addEventListener("certificate", () => resolve(batch));
    }))));
    const notices = await page.locator("#notice").evaluateHandle((notice) => {
      const texts: string[] = [];
      new MutationObserver(() => texts.push(notice.textContent)).observe(notice, { childList: true, characterData: true, subtree: true });
      return texts;
    });
    await waitForNewBatch(page, "#batch");
    await waitForNewBatch(page, "#batch");
    assert.doesNotMatch((await notices.jsonValue()).join(), /timed out/);
  });

  await context.test("a touch does not hold the table", async () => {
    await loadPage();
    await page.locator("#rounds").hover({ force: true });
    await waitForText(page, "#round-note", "Held");
    await page.dispatchEvent("#rounds", "pointerdown", { pointerType: "touch" });
    await waitForText(page, "#round-note", "coordinator").finally(() => page.mouse.move(0, 0));
  });

  await context.test("the table skips no batch after the node has restarted", async () => {
    // A restarted node has no waits, so the page opens its stream at the latest batch.
    await loadPage({}, () => ({ waits: [] }));
    await page.click("#pause");
    const { batch } = JSON.parse(await fetchText(`${url}/v1/status`));
    await fetchText(`${url}/v1/batches/${batch + 6}`);
    await page.click("#pause");
    await waitForNewBatch(page);
    const batches = (await page.locator("#rounds a").allTextContents()).map(Number);
    assert.deepEqual(batches, batches.map((_, index) => batches[0]! - index));
  });

  await context.test("an open round has the reason of the stall", async () => {
    await loadPage();
    await cluster.freezeProcess("Cedar", () => cluster.freezeProcess("Delta", async () => {
      await waitForText(page, "#rounds", "No leader so far");
      proxy.edits.set("/v1/status", () => ({ state: "stalled", reason: "clock_disagreement" }));
      await waitForText(page, "#rounds", "clock_disagreement");
    }));
  });
});
