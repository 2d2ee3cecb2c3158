# A leaver never reached a member that had moved

Found by a model testing the evidence fixes. One half of a conflict was at a leaver, and the other at a member that then changed its port. No member had a proof after 80 s.

- **Cause:** a leaver's node asked for no address records.
- **Fix:** while it uploads, it asks a random member for them every 3 s. Each record is signed by its owner.
- **Test:** `node.DepartedMemberReachesMovedMember`.
- **Cost:** one more query every 3 s for a day.
- **Open, from reading:** a record signed with a key from after the leaver's handover does not verify (`membership.KnownIssueLeaverMissesMemberThatRotatedAndMoved`).
  Fetching later handovers was not tried: it would also remove the other leavers from the receivers.
