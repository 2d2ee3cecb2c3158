# The rotation of a lost key file stopped the member's votes

Found by models testing the evidence, the signer and the operator's tools. From the naming of the new set until its handover the member signed nothing, but was ready and in the quorum margin.

`members rotate` recreates a lost file with only the new keys. The node or signer read it, and discarded the keys in office.
Both now keep every generation that they have read until the process ends. The member set still selects the keys that sign, so this costs nothing.

Test: `cli.MemberVotesThroughoutTheRotationOfALostKeyFile`.
