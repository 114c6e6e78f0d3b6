/** Expected failures, for docs/KNOWN-ISSUES.md. */

import { test } from "vitest";

/** `show` sets a scene and asserts the very symptom, where `test.fails` would take any failure for it. */
export function knownIssue(name: string, show: () => Promise<void>): void {
  const words = "It does not show. If it is mended, make this an ordinary test, and take its issue off the page.";
  test(`known issue: ${name}`, () => show().catch((cause) => Promise.reject(new Error(words, { cause }))));
}
