# The quorum margin counted members that had not voted for 90 s

Found by a model testing a network with delays and outages.

- **How it showed:** at half the pace, the margin read 2 instead of 0 until 88 to 95 s after the last vote of two liars.
- **Cause:** ages were counted in samples, which are 20 rounds apart. One certificate also outweighed five samples, and liars sign those of a lying coordinator.
- **Fix:** a sample is complete after 10 s and expires after 50 s, unless it is the latest. Beside sums, a certificate counts for 10 s.
- **Test:** `turnout.MemberIsMissingWithinOneMinuteAtLowPace`, `turnout.OneCertificateOutweighsSumsOnlyBriefly`.
- **Cost:** at a low pace the result rests on fewer sums, of which liars are more often half. A returning member that is in few certificates counts up to 30 s later.
