# A second answer to one request made a lagging node current

Found by a model repeating the test of a growing inbound delay. With a delay of 4 s and the default time bound, 3 of 9 runs gave an old `latest` in 7 to 24 of 80 samples.

**Cause.** A survey repeats a request after 10 s. Both copies were answered, and the second answer passed for a quick one to the next request, which confirmed the head.
The node then stayed current as long as some peer's request had not yet timed out.

**Fix.** A request carries its time in the progress field, and the report returns it. A report for an earlier request is ignored.
While only delayed certificates arrive, a peer whose last answer took over 1.5 s counts like a silent one.

**Test.** `node.SecondAnswerToRepeatedRequestConfirmsNoHead`.

**Cost and limits.** The wire format is unchanged. A peer of an earlier release returns no time, and its reports count as before.
