# A lease change stranded statements, seals, requests and the lottery setting

Found by a model testing the remote signer. The lottery setting was a documented limit.

- **How it showed:** a conflict was never proved, an accepted rotation never took effect, and a seal that four members had stored was recorded as void.
- **Cause:** each lived in one node, which sent it only over its links. A node without the lease has none.
- **Fix:** a member's nodes publish such state as pages, which the signer holds in memory and does not parse. The other nodes verify and store it.
  A node publishes everything again in each session, so a restart of the signer loses nothing that a running node holds. A new holder reads the pages before it signs.
- **Rejected:** uploading a standby's evidence straight to the members, as a departed node does. A receiver only compares an upload with its own
  statements, so halves on two standbys would never meet. Links for both nodes: peers keep one budget and one evidence cursor for each member.
- **Wrong guess:** the first reproduction relied on a stall to pass the lease. That pass was [a bug too](lease-in-stall.md), so the reproduction now pauses the holder.
- **Tests:** `signer/remote.ConflictIsProvedFromHalvesOnTwoStandbys`, `SealOfFormerHolderIsRecorded` and `StandbyAdoptsRequestLotterySettingAndQuorumMargin`; `evidence.AdoptedHalvesOfTwoStandbysAreProved`.
- **Cost:** about six small calls a second from each node to its signer and one for each seal, and at most 64 MiB in the signer. After a flood, a holder verifies each statement of a standby once.
