# A peer of wire version 1 kept a lagging node current

Found by a model testing delayed links during an upgrade.

- **How it showed:** with an inbound delay of 3.6 s, a node served an old batch as the latest.
- **Cause:** a survey asks such a peer for its clock. A late reply to the clock monitor counted as a quick answer to the survey.
- **Fix:** the survey's nonce is the time of its request, which the reply must return.
- **Test:** `node.OnlyRequestedClockReplyAnswersSurvey`.
- **Cost:** none.
