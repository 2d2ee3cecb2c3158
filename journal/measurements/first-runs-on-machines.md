# The pipelined round and lanes on separate machines

## Questions

One host cannot run 300 members at peak load, nor 300 gateways. So only separate machines can answer these:

1. Does the pipelined round serve the worst day at 300 members, beside commit 981e2424, and where does its time go?
2. Do lanes carry the record day's 25,000 entries a second at six sites, and what limits them at 300 firms?
