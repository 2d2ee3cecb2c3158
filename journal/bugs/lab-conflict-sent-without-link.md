# The lab's liar could send its only conflict to a member without a link

- **Found by** a model running `evidence-once` at 300 members. One run delivered and proved 90 conflicts instead of 99.
- **Probable cause, from reading:** 39 liars cheat at their first prepare vote for an honest coordinator. After lying coordinators, that can fall into the rolling restart.
  One half went to a fixed member, linked or not, and was never sent again. Two runs at 60 members with conflicts during restarts did not reproduce the loss.
- **Fix:** the liar draws the receiver among its linked members.
- **Test:** `adversary.SingleConflictGoesToLinkedMembers`.
