import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { describeReason } from "../src/reasons.ts";

test("the page explains every documented reason", () => {
  const [table = ""] = /\| State \| Reason.*?\n\n/s.exec(readFileSync("../docs/reference/reference.md", "utf8")) ?? [];
  const reasons = table.split("\n").flatMap((row) => row.split("|")[2]?.match(/(?<=`)\w+/g) ?? []);
  assert.ok(reasons.includes("keys_missing"));
  assert.deepEqual(reasons.filter((reason) => describeReason(reason).startsWith("(")), []);
});
