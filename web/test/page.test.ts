import assert from "node:assert/strict";
import { Cluster, readDownload, retryUntilSuccess, startFaultProxy, testInBrowsers } from "./harness.ts";
import { fetchText, listClippedTexts, waitForNewBatch, waitForText } from "./support.ts";

const LONG_NAMES = ["London", "Paris"].map((city) => `The International Commercial Banking and Securities Clearing Corporation of the Consortium ${city}`);
const NAMES = ["<script>", "<img src=x>", "=1+1", "Acme Clearing", "Banque Générale", ...LONG_NAMES];

testInBrowsers("the page of an honest cluster", async (context, page) => {
  const cluster = new Cluster(context);
  const url = cluster.startMembers(NAMES);
  await fetchText(`${url}/v1/batches/2`);
  const proxy = await startFaultProxy(context, url);
  const errors: string[] = [];
  const origins = new Set<string>();
  page.on("console", (message) => message.type() === "error" && errors.push(message.text()));
  page.context().on("request", (request) => origins.add(new URL(request.url()).origin));
  await page.clock.setSystemTime(new Date("2001-01-01T00:00:00Z"));
  await page.goto(proxy.url);
  const findCells = (state: string) => page.locator(`#members [data-state=${state}]`);

  await context.test("rounds appear live, with the node's waits although the browser's clock is wrong", async () => {
    await waitForNewBatch(page);
    await page.locator("#plot rect").first().waitFor();
    const cells = await page.locator("#rounds tr", { hasText: / ms/ }).first().locator("td").allTextContents();
    const [, batch, leaderName, , , wait] = cells;
    const { waits } = await (await fetch(`${url}/v1/overview`)).json();
    const certificate = JSON.parse(await fetchText(`${url}/v1/batches/${batch}`));
    assert.equal(leaderName, `${certificate.leader_name} #${certificate.leader}`);
    assert.equal(wait?.replace(",", ""), `${waits.find((entry: { batch: number }) => String(entry.batch) === batch).wait_ms} ms`);
  });

  await context.test("members outside the quorum are in reserve, not absent", () =>
    retryUntilSuccess(async () => assert.match(await page.locator("#legend").innerText(), /Signing\s+5\s+In reserve\s+2\s+Absent\s+0/)));

  await context.test("names stay text", async () => {
    assert.deepEqual(await page.locator("#members li").allTextContents(), [...NAMES].sort());
    assert.match(await page.locator("h1").innerText(), /<script>/);
    assert.equal(await page.locator("body script, main img").count(), 0);
  });

  await context.test("the search finds a member by a part of its name", async () => {
    await page.fill("#member-filter", "GÉNÉ");
    assert.deepEqual(await page.locator("#members li:visible").allTextContents(), ["Banque Générale"]);
    assert.match(await page.locator("#member-detail").innerText(), /^Banque Générale \(member 4\)/);
    await page.fill("#member-filter", "");
  });

  await context.test("a paused page keeps its rows until it is resumed", async () => {
    await page.click("#pause");
    const expected = await page.locator("#rounds").innerText();
    const { batch } = await (await fetch(`${url}/v1/status`)).json();
    assert.ok((await fetch(`${url}/v1/batches/${batch + 4}?wait=60s`)).ok);
    assert.equal(await page.locator("#rounds").innerText(), expected);
    await page.click("#pause");
    await waitForNewBatch(page);
  });

  await context.test("long names differ when shortened, and move nothing", async () => {
    const names = [...LONG_NAMES, "Acme Clearing"];
    const geometries = new Map<string, string>();
    for (const name of names) {
      await retryUntilSuccess(async () => {
        const { title, isEndVisible, notice, geometry } = await page.evaluate(() => {
          const label = document.querySelector<HTMLElement>("#batch-note .member-label")!;
          const end = label.querySelector("bdi :last-child")!;
          const notice = document.querySelector("#notice")!.textContent;
          const { x, y, width, height } = document.querySelector("#figures")!.getBoundingClientRect();
          const geometry = JSON.stringify([x, y - document.querySelector("main")!.getBoundingClientRect().y, width, height]);
          return { title: label.title, isEndVisible: end.scrollWidth <= end.clientWidth, notice, geometry };
        });
        // The notice of a late batch also moves the figures.
        assert.deepEqual({ title, isEndVisible, notice }, { title: name, isEndVisible: true, notice: "" });
        geometries.set(name, geometry);
      });
    }
    assert.equal(new Set(geometries.values()).size, 1, JSON.stringify([...geometries]));
  });

  await context.test("a link under the pointer or in focus stays in place, and Tab leaves the table", async () => {
    const link = page.locator("#rounds a").first();
    const requireHeldRows = async () => {
      await waitForText(page, "#round-note", "Held");
      const expected = await page.locator("#rounds").innerText();
      await waitForNewBatch(page, "#batch");
      assert.equal(await page.locator("#rounds").innerText(), expected);
    };
    await page.locator("#rounds").hover({ force: true });
    await requireHeldRows();
    assert.equal(String(JSON.parse(await readDownload(link)).batch), await link.innerText());
    // A click's focus holds no rows, so the pointer stays until Tab has moved it. Otherwise an update could replace the focused link.
    await page.keyboard.press("Tab");
    await page.mouse.move(0, 0);
    await requireHeldRows();
    assert.equal(await page.locator("#rounds a:focus").count(), 1);
    for (let count = await page.locator("#rounds a").count(); count > 1; count--) await page.keyboard.press("Tab");
    assert.equal(await page.locator("input:focus").getAttribute("aria-label"), "Batch to explain");
    await waitForNewBatch(page);
  });

  await context.test("a frozen member is named as the one to call", async () => {
    await cluster.freezeProcess("Acme Clearing", async () => {
      await waitForText(page, "#attention", /Whom to call\s*Acme Clearing cannot vote.*survive 1 more failure/);
      await waitForText(page, "#margin", "+1");
    });
    await waitForText(page, "#margin", "+2");
  });

  await context.test("a killed member is absent", async () => {
    await cluster.stopProcess("<img src=x>", "SIGKILL");
    await findCells("absent").filter({ hasText: "<img src=x>" }).waitFor();
    await page.locator("#member-exceptions", { hasText: "<img src=x>" }).waitFor();
    await waitForNewBatch(page);
  });

  await context.test("the page has caused no error, and has sent only GET requests to its node", () => {
    assert.deepEqual(errors, []);
    assert.deepEqual([...proxy.methods, ...origins], ["GET", new URL(proxy.url).origin]);
  });

  for (const fault of ["silent", "unavailable"] as const) {
    await context.test(`the latest batch advances while the stream is ${fault}, and the table says that it does not`, async () => {
      proxy.faults.set("/v1/events", fault);
      await waitForText(page, "#round-note", /Out of date: no event for \d+ s/);
      await waitForNewBatch(page, "#batch");
      proxy.faults.clear();
      await waitForText(page, "#round-note", "coordinator");
      await waitForNewBatch(page);
    });
  }

  await context.test("a failure of the evidence route affects only its section", async () => {
    proxy.faults.set("/v1/evidence", "unavailable");
    await page.reload();
    await waitForText(page, "#evidence-summary", "Out of date");
    await waitForNewBatch(page, "body:not(.stale) #batch");
    proxy.faults.clear();
    await waitForText(page, "#evidence-summary", "no proof");
  });

  await context.test("a frozen node is unreachable, with a duration, in the title too, and also during a pause", async () => {
    await cluster.freezeProcess("<script>", async () => {
      await waitForText(page, ".stale #state-badge", /^Unreachable for \d+ s$/);
      await page.click("#pause");
      await waitForText(page, "#pause-note", /paused for [1-9]/);
      assert.match(await page.title(), /^Unreachable for \d+ s · <script>/);
      assert.match(await page.locator("#notice").innerText(), /does not answer/);
    });
    await waitForText(page, ".stale #node-state", "Voting");
    await page.click("#pause");
    await waitForNewBatch(page);
  });

  await context.test("a lost quorum shows as a stall with leaderless rounds", async () => {
    for (const name of LONG_NAMES) await cluster.stopProcess(name, "SIGKILL");
    await page.locator("#notice", { hasText: "no_quorum" }).waitFor();
    await page.locator("#margin", { hasText: "−1" }).waitFor();
    await page.locator("#rounds", { hasText: "No leader so far" }).waitFor();
    await page.locator("#batch-note", { hasText: "stale" }).waitFor();
    await page.locator("#plot .late").first().waitFor();
    await waitForText(page, "#state-badge", /^Stalled for \d+ s$/);
    await retryUntilSuccess(async () => {
      await page.locator("#late-batches p", { hasText: "stalled" }).first().locator("button").dispatchEvent("click");
      const explanation = await page.locator("#explanation").innerText();
      assert.match(explanation, /not certified so far.*coordinator "[^]*lost: \d of 7 members/s);
      for (const name of [...LONG_NAMES, "<img src=x>"]) assert.match(explanation, new RegExp(`had no link: .*"${name}"`));
    });
    assert.equal(await page.locator("#explanation img").count(), 0);
    await page.setViewportSize({ width: 390, height: 844 });
    assert.deepEqual(await listClippedTexts(page), []);
    await page.fill("#explain input", "999999");
    await page.press("#explain input", "Enter");
    await waitForText(page, "#explanation", "This node serves no trace of batch 999999.");
    for (const name of [...LONG_NAMES, "<img src=x>"]) cluster.startMember(name);
    await page.locator("#node-state", { hasText: "Voting" }).waitFor();
    await waitForNewBatch(page);
  });

  await context.test("the page reports that its node is down, and resumes after the restart", async () => {
    await cluster.stopProcess("<script>", "SIGKILL");
    await page.locator("#node-state", { hasText: "Unreachable" }).waitFor();
    cluster.startMember("<script>");
    await page.locator("#node-state", { hasText: "Voting" }).waitFor();
    await waitForNewBatch(page);
  });

  await context.test("a node without peers says that it is isolated, and shows no clock offset", async () => {
    for (const name of NAMES.slice(1)) await cluster.stopProcess(name, "SIGKILL");
    await waitForText(page, "#notice", "Check this node's network first");
    await waitForText(page, "#offset", "–");
  });

  await context.test("a joining node serves the page", async () => {
    const applicantURL = cluster.startApplicant("<script>");
    await fetchText(`${applicantURL}/healthz`);
    await page.goto(applicantURL);
    await waitForText(page, "#notice", "A joining node waits");
  });
});

testInBrowsers("a member that equivocates is convicted, and its proof verifies", async (context, page) => {
  const urls = await new Cluster(context).startScenario("test/one-liar.json");
  await page.goto(urls[0]!);
  const convictedName = await page.locator("#members [data-state=convicted] bdi").innerText();
  const proof = page.locator("#evidence li", { hasText: convictedName });
  await proof.waitFor();
  // A new network's table of rounds still grows, which can move the proof from under a click.
  await page.locator("#pause").press("Enter");
  await proof.getByRole("button", { name: "Verify" }).click();
  assert.equal(await page.locator("#verdicts [data-verdict]").getAttribute("data-verdict"), "valid");
  assert.deepEqual(JSON.parse(await readDownload(page.locator("#evidence a"))).accused_names, [convictedName]);
});
