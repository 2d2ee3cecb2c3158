# Checking "never early", and comparing with an old release

## Problem

A round that starts earlier lowers the wait without helping a client. The checker had no figure that exposed this, and none by site.

## When a certificate exists

The first delivery to a client is too late a bound: liars can add their own votes to the honest ones, and show the result to nobody.
The checker takes the earlier of that delivery and the instant at which `q` less the liars had sent honest commit votes in one round.
It compares the header's time with the highest reading of the honest median until then, because clocks may step back.

Before nodes held their votes, the check failed in 62 of 126 batches of `time-drift` at 12 members. It also fails commit 24168be in `peak-london-down`.

## The baseline

`--laketon` cannot compare releases with different peer protocols: liars and members with clock or disk faults run the lab's own binary, and would not link.
The old `laketon-lab` alone cannot read the new scenarios, and lacks the figures. With `--lab`, the old binary runs only the members,
and the present one the router, the faults, the clients and the checker. Sites are in the run's record, since a genesis of version 1 has none.

## Slowdowns

A gradual slowdown is ten overlapping faults whose effects add or multiply. Consecutive faults would restore full speed between two steps.
A slower processor is a process that is stopped for two thirds of every 15 ms. That also delays an idle member by up to 10 ms, so it is harsher than a slow core.
