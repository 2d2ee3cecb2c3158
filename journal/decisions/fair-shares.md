# Fair shares for unauthenticated callers

## Problem

A review found that one caller could use up the rate of time and stamp requests, and the rate of queries on the peer port. Reading on showed more such limits:
16 requests fill the 16,384 waiting digests, and one address could hold every connection, stream, waiting request or export, or evict every anonymous peer connection.

A fixed limit for each address does not fit. A node's usual client is one application on loopback, which must get the whole capacity.

## Held resources

These options were reasoned about, and only the last was built.

| Option | Verdict |
| --- | --- |
| Reserve a part for other addresses | A lone caller loses that part. |
| Remember who was refused, and hold the others back | The first request of a light caller always fails, and a connection never drains by itself. |
| Let light callers exceed the limit | File descriptors are a hard limit. With shares of 1/2, 1/3 and 1/4, three more addresses fill a second limit's worth. |
| Revoke the newest lease of the largest holder | Chosen. The limit is exact, a light caller succeeds at once, and there is state only for what is held. |

A lease is revoked only if the largest holder has at least as much as the requester would, after giving up the missing units. So two equal callers do not evict each other.

Cancelling a stamp request does not free its digests while its group has another request, because the group's tree is built. A caller could have filled the pool with
abandoned requests that cost it no share. They now stay charged for one period, and the pool holds twice the limit, for the digests of revoked requests.

## Rates

A bucket for each address needs the fair rate, which depends on the others' demand, and a map that callers can grow. Instead there is one bucket, and a caller may take
a token only if it leaves half as many as it has taken recently. Under overload the level settles where the greedy callers have equal usage, and any lighter one is above
its threshold. Usage is in a count-min sketch of 64 KiB. With one row of 4,096 counters, one light caller in 4,096 would have shared a greedy one's fate; it has two rows.

On a simulated clock, at a limit of 5,000 a second, callers that offer 30,000, 8,000, 1,000 and 1 get 2,000, 2,000, 1,000 and 1, each within 3%. A lone caller gets 5,000.

## Cost and limits

A refusal takes 239 ns for the rate and 106 ns for a held resource, with parsing the address (`BenchmarkRefusal`, one run on a busy machine). A list of digests is refused by its size, before it is parsed.

Whoever has many IPv4 addresses or IPv6 subnets gets as many shares. The clients of one proxy have one share together, because a forwarded header can be forged.
