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

- From a node, the client asks for the last cached handover. If the node has the same header, the cached ones are what it would have sent. Otherwise the client steps back by powers of four.
- For files, a keyed hash ties their digest to the headers that they gave. Parsing the 28 MB of JSON again took 2 s of CPU, even without the cryptography.

The cache also covers the genesis. Skipping its validation saves about 0.25 s of CPU, more than loading 12,000 handovers costs.
It reuses the node's log and validation record. A checkpoint file covers programs without a cache. It includes the handover, so the set's term has a start, and a header hash authenticates all of it.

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

The one run at full size gave 15,160 batches a second, short of the 20,000 target, with no missed slot. It was not profiled, and nothing was tried after it. A request, its checks and an
equally long pause follow each other, 17 ms in all, so the next step is to overlap the pause with the next request.

One request is in flight at a time, so the round trip bounds the rate between sites. Larger responses would need a new message, because older nodes decode at most 256 certificates.

## Recomputing the history tree

Every computed node is cached, so the work can stop anywhere. A checkpoint now hashes at most 8,192 batches and postpones the deletion of expired segments, and an export stops with its request.

## Standing out

Only withholding the announcement is not enough: the member's own ticket would still be its lowest, so its anchor would cite it and elect it. The ticket therefore stays out of the election,
and is cited only if no other is known. The setting is explicit. Inferring it from void batches would misjudge an application that has nothing to settle.

## A crash found on the way

The tests of the procedures start four processes at once, and about 1 start in 60 crashed on the loaded host. A peer's clock request arrived while the mesh was being created, before the node could send.
