# A leaver never reached a member that had moved

Found by a model testing the evidence fixes. One half of a conflict was at a leaver, and the other at a member that then changed its port. No member had a proof after 80 s.

- **Cause:** a leaver's node asked for no address records.
- **Fix:** while it uploads, it asks a random member for them every 3 s. Each record is signed by its owner.
- **Test:** `node.DepartedMemberReachesMovedMember`.
- **Cost:** one more query every 3 s for a day.

## The member had also rotated its keys

Found by a model reading that fix. A record signed with a key from after the leaver's handover did not verify.

- **Fix:** the same query fetches the later handovers into a second trust store in memory, which only authenticates addresses. In the node's own store they would remove the other leavers from the receivers.
- **Tests:** `node.DepartedMemberReachesMemberThatRotatedAndMoved`, `node.RotatedAddressNeedsValidHandoverAndSignature`.
  On real processes the leaver connected to the new port after 8 s, and without the fix not in 40 s.
- **Cost:** one check of each later handover, again after a restart. Holders of a quorum of the keys of the leaver's last known set can forge a handover, and so redirect its uploads until it restarts.
