# Long runs on separate machines

## Questions

1. Do the healthy, silent, lying and London-down cases meet their limits in three runs of 600 slots? [The first runs](early-round-on-machines.md) had 180 slots each, and no liar coordinated.
2. Which step between the release of the commit votes and the client causes the tail?
3. What do gateways carry, and do 1,000 members serve their slots with 333 liars, when one host's cores are not the limit?

One host cannot answer these: 300 members behind the lab's router exhaust its 32 cores.
Nor can it lose power, or partition real networks, for the histories of `hosts-combined` and `hosts-gateways`. Those need 60 machines, and the other cases 30.
