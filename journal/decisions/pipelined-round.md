# The pipelined round

## Problem

A batch needs three phases in series: anchors, prepare votes and commit votes. With a third of the members silent, each waits for the
slowest honest member. At six sites the three exceed the period of 500 ms as soon as machines stall, and a backlog grows.

## Decision

A batch is proposed on its prepared parent, behind the key `pipelined_round` until all members can change at once.
