import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { retryUntilSuccess } from "./harness.ts";

/** Returns the body of url once its status is 200. */
export function fetchText(url: string): Promise<string> {
  return retryUntilSuccess(async () => {
    const response = await fetch(url);
    assert.equal(response.status, 200);
    return response.text();
  });
}

export function waitForText(page: Page, selector: string, expected: string | RegExp): Promise<void> {
  return page.locator(selector, { hasText: expected }).waitFor();
}

/** Waits until the number in the first element of selector has grown by more than 1. */
export async function waitForNewBatch(page: Page, selector = "#rounds a"): Promise<void> {
  const readBatch = async () => Number(await page.locator(selector).first().innerText());
  const previousBatch = await readBatch();
  await retryUntilSuccess(async () => assert.ok((await readBatch()) > (previousBatch || 0) + 1));
}

/** Returns the text of each cell, figure or message that is cut off or lies beyond the window's width. */
export function listClippedTexts(page: Page): Promise<string[]> {
  return page.locator("html, th, td, dd, p, button").evaluateAll((elements) => elements
    .filter((element) => element.scrollWidth > element.clientWidth + 1 || element.getBoundingClientRect().right > innerWidth)
    .map((element) => `${element.tagName} ${element.textContent.slice(0, 40)}`));
}
