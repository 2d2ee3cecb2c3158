# Overload can cost more than its share (open)

Found by a model that restored the dropped cases of a test.

- **How it shows:** with a third silent, a simulated packet cap at half the need leaves 13 to 66% of the possible batches, and one at 30% can leave none. With nobody silent, one of 40 runs left 69%. A slight overload multiplies the frames by up to 1.9.
- **Cause:** with a third silent each round needs every honest member, and each silent successor costs a stretched timeout. At one site most excess frames are tickets. The run with 69% was not traced; since reserved rounds raised the need, and so the cap, none of 100 seeds repeats it.
- **Fix:** [several rules](../decisions/overload.md) raised the share in most cases. Staggering the retries lost as much as it gained.
- **Test:** `sim.KnownIssueOverloadWithSilentThirdCostsMoreThanItsShare`, `sim.KnownIssueSlightOverloadMultipliesFrames`.
