// Usage: npm run measure-checkpoint URL CHECKPOINT_FILE DOCUMENT_FILE
// Prints the time from opening the status page in a new browser until it shows the document as valid.

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const [url, ...paths] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(), args: ["--disable-gpu", "--disable-quic"] });
try {
  const page = await browser.newPage();
  const startTime = performance.now();
  await page.goto(url!);
  await page.locator("#node-state", { hasText: "Voting" }).waitFor();
  await page.setInputFiles("#files", paths);
  await page.locator("#verdicts [data-verdict=valid]").waitFor();
  console.log(`status page, checkpoint: ${((performance.now() - startTime) / 1000).toFixed(2)} s`);
} finally {
  await browser.close();
}
