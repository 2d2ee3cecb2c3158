# An old network as quick as a new one

## Problem

300 firms that rotate keys quarterly cause 12,000 handovers in ten years. On a generated history of that size, each command took 60 s and 2.9 GB, a time answer
was 59 s wide, and a node held 1.3 GB. Joining through 4 of 300 genesis addresses took over 7 minutes, and a full archive served 3.7 batches a second.
docs/performance.md has the figures now. The host was shared with other test runs throughout, so CPU times are the more reliable numbers below.

## Memory: one copy of each record

Each member set was a 100 kB array, with 24 kB of pairing lines once it had verified a certificate.

| Option | Verdict |
| --- | --- |
| Arrays of pointers to shared records | 29 MB for the pointers alone, and every use of `Members` changes, also on the voting path. Not built. |
| A plain LRU cache of verifiers | The engine, the evidence machine and the audit compare verifiers as pointers. An evicted and rebuilt one would differ from one that is still held. Not built. |
| Handovers, a list of records for every 64th set, and weak pointers to verifiers | Chosen. A verifier is rebuilt only when nobody can compare it with its predecessor. Its keys are decoded at its first signature check. |

Rebuilding makes a loop over all sets expensive. Two such loops, one of them on the voting loop, now read the handovers instead.

### Garbage

The largest of 300 nodes still reached 106 MB. The guess was the full archive; the profile showed that it was the coordinator. An ordinary node had 25 MB of live heap, 17 MB of it handovers.
The coordinator had 32 MB, the runtime doubled that for garbage, and stacks, the collector's own tables and the mapped binary added 26 MB.
The floor is a new network's node and the 11.6 MB that the handovers take when encoded.

| Option | Verdict |
| --- | --- |
| Keep handovers encoded | Saves 5 MB of live heap by calculation, and each of about 25 users would decode. Not built. |
| Keep them only on disk | Independent of age, but a signature check could then fail with an I/O error or block the voting loop. Not built. |
| Allow no garbage for them: `GOGC` is the rest's share of the live heap | Chosen. A node collects as often as in a new network, and each cycle also marks the handovers. |

The largest node fell from 106 to 82 MB; the profiled run before the change had 97. The setting is made once, at the start, so a node that joins with an empty disk reaches 91 MB until it restarts.

## First verification

Handovers looked sequential, since each needs the previous set. But the sets follow from the updates alone, so a run of 256 is first built and then checked on all cores.
If all pass, each set is authentic by induction. After a failure the run is checked singly, so errors are the same. The first of each run is checked alone, which keeps a forged list cheap.

| Step | CPU for each handover | Garbage for each |
| --- | --- | --- |
| before | 5 ms, on one core | not measured |
| runs, with batched pairings for certificates and possession proofs | 3.6 ms | 1.2 MB |
| each set inherits its predecessor's sum of keys | 0.37 ms less | |
| presized maps, a pooled buffer that fits a set, no copy before hashing | 2.6 ms | 0.46 MB |

The wrong guess was that pairings would dominate. After batching they were 6% of the profile, and the maps that find duplicate keys 13%.
Skipping the validation of records, because a quorum signed them, would save about a sixth, but changes what a verifier trusts.

## The cache

Caching the latest set as trusted is the quickest design, but it changes verdicts: `verify` would accept a document whose handovers it was never given, and one
forged chain would refuse every honest node afterwards. So the cache only says which handovers have passed the cryptographic checks. Trust still comes from the command's input:

- From a node, the client fetches every handover. Comparing only the last cached one [was wrong](../bugs/poisoned-handover-cache.md).
- For files, a keyed hash ties their digest to the headers that they gave. Parsing the 28 MB of JSON again took 2 s of CPU, even without the cryptography.

The cache also covers the genesis. Skipping its validation saves about 0.25 s of CPU, more than loading 12,000 handovers costs.
It reuses the node's log and validation record. A checkpoint file covers programs without a cache. It includes the handover, so the set's term has a start, and a header hash authenticates all of it.

Small networks later got the same saving for the genesis, which lowered the baseline to 0.05 s. Against that, commands with the cache are 100 to 170 ms slower at 12,000 handovers,
a miss that remains.

### The profile

A temporary benchmark ran `loadTrustStore` with a filled cache, 300 members and 12,000 handovers in a 27 MB JSON file, in a memory file system, with `GOMAXPROCS=4`.
The handovers had valid hashes but copied signatures, which this path does not check. One run of 15 iterations averaged 128 ms and allocated 32 MB each. It excludes process start and the document's verification.

| Part | CPU time for each load |
| --- | --- |
| loading the genesis, as in a new network | 39 ms |
| reading and hashing the file of handovers | 31 ms |
| reading and decoding the cached log | 24 ms |
| encoding it again for the validation record's HMAC | 13 ms |
| hashing the headers for the source record, by subtraction | 11 ms |
| adding the handovers to the trust store, by subtraction | 10 ms |
| background garbage collection, on other cores | 22 ms |

No single part dominates: five sequential steps add 89 ms.
A command now reads the cached log while it loads the genesis keys and hashes its files, which changes no check. In three alternating runs of that benchmark beside other tests,
a load took 95, 100 and 91 ms against 125, 112 and 131. The commands were not timed again, and 28 ms do not bring `verify` within its target.
A larger change is to cache the latest member set too, and to read the handovers only when a document needs an older set.

## Discovery

Two random addresses every 2 s find one of 4 in 300 after 75 s on average, and a declined page lost the responder again. A node now passes over the addresses without repetition,
quadruples the group while nobody answers, and keeps asking a responder that has more. The responder's limit of 8 queries a second then sets the floor: 188 pages take 23 s.

## Refetch

Three limits were in series: a signature check for each batch, the server's 4,096 batches a second, and the link's 336 KiB/s for bulk data, which is 600 a second.
The last showed in no test of the back-fill, because those have no transport.

- Headers are authenticated by hashes, but a sender can attach a wrong signature. Checking every read of every archive would need no state, but would slow all exports. So the archive
  marks a gap as unverified, durably and before it writes. Reads of marked batches check them, and a background pass removes the marks.
- A requested response is exempt from the link's byte budgets. The credit is replaced by each request, so it cannot be saved up.
- The server's higher rate would let a faulty member draw 150 Mbit/s from every node for ever. It therefore applies only while the node is on pace, on at most a quarter of a core,
  and for twice the archive per peer and day.

That gave 15,160 batches a second in a window of 12 s, short of the target of 20,000.

### The profile and the roofline

A response has 256 batches and 148 kB. In the running network of 300 a request, its response and its pause took 17.5 ms:

| Part | Time for each response |
| --- | --- |
| the requester's one sample signature | 2.2 ms of CPU |
| hashing and writing the records | 1.0 ms of CPU |
| reading them again for the history tree | 1.2 ms of CPU |
| the server: reading, encoding and TLS | 1.6 ms of CPU |
| the pause that leaves half a core to voting | as long as the requester's work, with its waits for a core and for syncs |

A batch needs about 12 blocks of SHA-256 and 580 bytes of link and disk. One core could hash a million a second, and 1 Gbit/s carries 210,000. The server's budget of 32,768 a second
is therefore the real ceiling, and a deliberate one. The cause of the miss was policy too: the sample was half of the requester's work, and the pause doubled it.

`BenchmarkRefetch` runs both services without sockets, within the server's burst. Three alternating runs on 4 cores:

| Change, by itself | Batches a second |
| --- | --- |
| none | 27,000, 30,200, 32,400 |
| the wait for a response counts towards the pause | 28,100, 34,000, 32,600 |
| one random sample in 2,048 batches, instead of one in each response | 44,300, 45,200, 42,100 |
| both, chosen | 54,500, 49,700, 47,100 |

The sample protects no verdict. It only ends the turn of a peer that damages most signatures, now after eight responses on average instead of one.
Passing the hashes to the history tree would save another half, but the requester is already faster than the server's budget, so it was not built.

### The archive expelled its requester

The same comparison in the running network stopped for a minute at a time. Requests travel on the voting lane, where over 55 frames a second are a flood at 300 members,
after a burst of 8 s. The first version made 59 requests a second, so it would have been expelled after one or two minutes: the window of 12 s had hidden that. At 128 it takes 6 s.

| Option | Verdict |
| --- | --- |
| Pace the requests within the voting budget | At most 8,000 batches a second. |
| Send them on the bulk lane | No expulsion, but the share there is 8 frames a second, and the rest comes from a pool that faulty members can empty. |
| A new message with larger responses | Each occupies the link for longer, ahead of votes. Not built. |
| Each response exempts one further frame of a request's size | Chosen. A flooder gains nothing, since the exemption costs a request, and the server answers at most 320 a second in all. |

The measuring window is now 30 s, five times as long as an expulsion would take.

One request is in flight at a time, so the round trip bounds the rate between sites. Larger responses would need a new message, because older nodes decode at most 256 certificates.

## Recomputing the history tree

Every computed node is cached, so the work can stop anywhere. A checkpoint now hashes at most 8,192 batches and postpones the deletion of expired segments, and an export stops with its request.

## Standing out

Only withholding the announcement is not enough: the member's own ticket would still be its lowest, so its anchor would cite it and elect it. The ticket therefore stays out of the election,
and is cited only if no other is known. The setting is explicit. Inferring it from void batches would misjudge an application that has nothing to settle.

In runs with packet loss such a member led 1 of 710 and 3 of 838 batches. `sim.MemberThatStandsOutLeadsOnlyBatchesWhoseAnnouncementsItMissed` drops the announcements of every second batch
to one of four members. Of 75 batches it led 10 of those, and none of the others. That fits the runs, which recorded no messages.

## A crash found on the way

The tests of the procedures start four processes at once, and about 1 start in 60 crashed on the loaded host. A peer's clock request arrived while the mesh was being created, before the node could send.
