# After a partition, a voting node's stream was silent without a reason

Found by a model testing a network with delays and outages.

- **How it showed:** with round trips of 200 ms and 40 ms of jitter, a subscriber got nothing for 6 to 15 s after an outage of 110 s.
- **Cause:** the back-fill took jitter for transfer time, and shrank its window to 2 batches. A stream that waited for the gap sent no event.
- **Fix:** the window shrinks only after three late responses in a row, and not below 80 batches a period, or 32 a request. On a long path its target is a quarter of the round trip, up to an eighth of a period. With a floor of 16, 3.7 s of silence remained on busy cores, and 4.4 s without that target. Such a stream gets a `status` event with `"current": false`.
- **Not chosen:** the state `recovering`. A node that fetches years of history would fail `/readyz` although it serves the present.
- **Test:** `replica.JitterDoesNotShrinkWindow`, `api.StreamWaitsForBackFill`.
- **Cost:** after a link has slowed down, two more responses can delay a round, and by calculation a long path of 1 Mbit/s is occupied for 150 ms at a time. The node still leads batches that its waiting subscriber cannot seal.
