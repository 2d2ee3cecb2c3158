# A conflict with one half at a member that had left went unproved

Found by a model testing the [uploads of evidence](leaver-kept-proof.md).

| The leaver's half | Cause | Fix |
| --- | --- | --- |
| was a vote for the certified header | It uploaded only announced statements, and reads no claims. | It uploads the expected ones too. |
| preceded the other half, or its member set, at the receivers | They confirmed and discarded it. | It repeats all uploads at doubling intervals. |
| had its counterpart at another leaver (from reading) | The receivers discarded both. | Those that left at the latest handover get the uploads too. |

- **Rejected:** letting the receivers keep uploads. Anyone may send them, so anyone could displace them, or demand a thousand pairing checks a second.
- **Tests:** `node.DepartedMemberRepeatsUploadOfExpectedStatement`, `HalvesOfTwoDepartedMembersAreProved`.
- **Cost:** a leaver sends its uploads up to 15 times in a day. A full queue of sums of late votes adds 64 uploads for each member.
- **Left out:** round certificates and older statements, [since added](leaver-kept-certificate.md), and uploads to an earlier handover's leavers.
