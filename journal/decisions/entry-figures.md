# Measuring entries from their due instant

The lab measured an entry from its acknowledgement until its sender's own stream showed it, and omitted the refused ones. A gateway that refused work improved that figure, and once a 200 meant finality it would have been 0.

| Option | Result |
| --- | --- |
| Each application records when its entries were due. | Not built. An application that dies or falls behind records nothing, which again hides the worst entries. |
| The checker derives the due instants from the load. | Chosen. One schedule serves the applications, the checker and `laketon-lab entries`, which had a load generator of its own. |
| One sample for each entry | Not built: 6 million entries a minute at the ceiling, for seven steps. Samples of 5 ms take 0.7 s for that minute, and round latencies up. |
| An entry that is never final counts as infinitely late. | Not built. Existing scenarios read their streams for only 3 s after the load, so entries in transit would fail them. It counts with its age, and a run with limits is observed for longer than each. |

- **Starvation needs the schedule too.** `acknowledged_entries_final` required only acknowledged entries. With answers at finality, a firm whose entries never became final would have passed. It now requires the due ones, unless the scenario states an overload.
- **The lines' hash is xxHash64 instead of SHA-256.** It compares honest gateways, so it needs no resistance to chosen collisions. With that, and without decoding JSON, one core reads 3.6 million lines a second.
- **The last stream decides the figure.** In the [first run on 60 machines](../measurements/first-runs-on-machines.md#first-runs-of-lanes), one machine with 69% of steal made the p99 8.1 s, against 3.0 s for 90% of the streams. So the report gives both, and names the last readers.

## Open

- An entry's steps are those that clients see. The gateways' own steps, such as a chunk's certificate, have no trace.
- `final_answers` compares the batch of each request's last entry, but neither its index nor its sequence.
