# Another network's checkpoint replaced the user's genesis on the page

Found by a model testing the status page.

- **How it showed:** that network's certificate was valid "with your genesis". Of two genesis files, the last won.
- **Cause:** each genesis or checkpoint file replaced the trust store in turn, unrelated to the others.
- **Fix:** they are loaded together. A checkpoint must belong to the user's genesis, different files of one type are all refused, and after any refusal nothing is checked.
- **Test:** `web/test/files.test.ts`. The same report said that evidence before its handovers was refused. Its test passes without the fix too, so that was not reproduced.
- **Cost:** a checkpoint of another network needs that network's genesis or a reload.
