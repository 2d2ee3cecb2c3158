# The TypeScript client leaked listeners

Found by a model testing both client libraries.

- **How it showed:** `options.signal` had 186 listeners after 4 minutes with frequent collections.
- **Cause:** Node 20 holds the `signal` option of `addEventListener` only weakly.
- **Fix:** a deadline removes its listener explicitly.
- **Test:** "a released deadline leaves no listener" in `verifier/test/failover.test.ts`.
- **Cost:** none.
