# A stopping node said that no header had covered a request

Found by a model checking a rolling upgrade across regions: 690 of 73,060 time and stamp requests got `not-included`, which suggests a censoring coordinator.

**Cause.** A node ends its waiting requests when it stops, and described that as their timeout. In `rolling-upgrade` at 15 members, from 0fbfac0 and from 4b3e426,
each run of such refusals came from the node that was being upgraded, within 0.81 s of its SIGTERM. The original count fits that: 189 stops, at about 5 requests a second that each wait 0.6 s.

**Fix.** The answer is `not-voting`, with a detail that names the stop. A caller that half-closes its connection gets the same answer. Both are 503, and clients ask another node.

**Test.** `api.ShutdownAnswersWaitingPlainRequest`. **Cost.** None.
