# A slow network stopped the settlement examples

Found by a model testing both client libraries.

- **How it showed:** with a one-way delay of 500 ms, the examples sealed 0 of 18 wins, and a plain `PUT` 17 of 17.
- **Cause:** `ConfirmCurrent` expected the recording batch two slots later, and needed a time answer, which then takes longer than the seal window.
- **Fix:** a watch measures the median of the last three certified intervals. Above 1.5 periods, both clients accept a win whose age by the local clock is below `seal_lag` + 1 intervals, unless they have seen its recording batch.
- **Not chosen:** sealing whenever the answer is undecided. A node could then make a new ledger cut any old batch.
- **Test:** `client.ConfirmCurrentFollowsSlowPace`; in TypeScript only the median has a test.
- **Cost:** in a slow network, a win can be confirmed up to an interval too late. That batch ends void.
