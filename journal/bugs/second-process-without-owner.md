# A second process votes during a rotation, or beside a rebooted node

Found by a model testing second processes.

**How it showed.** The first process was paused, and all peers kept their links to it. A second one voted if the first had renewed its links with its next key, or had rebooted a second before.

**Cause.** A peer refused another nonce only if both links had one key, and only after a match had made a link the owner. A rebooted process votes before its first match.

**Fix.** A match, a fencing request or an announcement makes its link the owner, and any other process with the keys in office is refused.
The new machine of a rotation says that it lacks those keys. It is not refused and never owns, so it cannot lock out the voting one. An owner whose key retires is released.

Peers used to attribute a nonce to the newest link. With different keys that guess could have made a rotation's new machine block a rebooted one for good, so claims now name their link.

**Tests.** `restart.FencingRequestMakesItsLinkTheOwner`, `restart.OnlyProcessWithoutKeysInOfficeIsNotRefused`.

**Cost.** Ten bytes in each request and announcement.
