# A test of the status page lost its focus by chance

Found by a model running the page's tests on a busy host.

**Symptom.** In Firefox, "a link under the pointer or in focus stays in place" timed out once, waiting for the input after the table.

**Cause.** The test moved the pointer away before it pressed Tab. A click's focus holds no rows, so an update in between replaced the focused link, and Tab began one link earlier. Waiting for a batch there reproduced it in both browsers.

**Fix.** The test presses Tab first. Its assertions are unchanged: `web/test/page.test.ts`.
