# A slow network stopped the settlement examples

Found by a model testing both client libraries.

- **How it showed:** with a one-way delay of 500 ms, the examples sealed 0 of 18 wins, and a plain `PUT` 17 of 17.
- **Cause:** `ConfirmCurrent` expected the recording batch two slots later, and needed a time answer, which then takes longer than the seal window.
- **Fix:** a watch measures the shortest of the last three certified intervals. Above 1.5 periods, both clients accept a win whose age by the local clock is below `seal_lag` + 1 intervals and 5.2 s, unless they have seen its recording batch.
- **Not chosen:** sealing whenever the answer is undecided. A node could then make a new ledger cut any old batch.
- **First attempt:** the median, without a limit. A model testing it got a win confirmed that was 17 s old, after two outages of 12 s.
- **Test:** `client.ConfirmCurrentFollowsSlowPace`; in TypeScript only the pace has a test.
- **Cost:** in a slow network, a win can be confirmed up to 5.2 s after its time. That batch ends void.
