# `members tally` said that an expired change took effect

Found by a model testing member changes.

**Cause.** A handover holds the effect of a change, not its fingerprint, so a repeated proposal and the expired first one look alike.

**Fix.** A change that expired before the handover is `undetermined`, not `applied`.

**Rejected.** Calling it dropped if it expired an epoch earlier: a stall can make an epoch arbitrarily long, and the handover does not show when the set was named.

**Test.** `cli.TestTallyNamesApprovalsBeforeAndAfterHandover`.
