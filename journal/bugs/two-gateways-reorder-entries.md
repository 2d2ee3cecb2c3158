# Two gateways of one firm delivered entries out of order

Found by a model reviewing changed tests: the assertion of each gateway's order had been weakened, and failed in 7 of 52 runs when restored.

- **Cause:** a new gateway took entries before the old one had learned of it, and then both sent runs in turns.
- **Fix:** peers keep the record that a new one has displaced. The new gateway takes entries once that process has signed a secondary record, and sends none while an earlier process has pending ones. A superseded gateway waits for its queue's last sync before it reports that it has none.
- **Rejected:** only giving the old gateway priority. While both take entries, the new one can acknowledge `x` and then `y`, which the old one also holds and delivers first.
- **Faults of the first fix,** found by a model testing it:
  - A superseded gateway with a full disk reported pending entries without end, and so blocked its successor. It now stops doing so after 32 seals without progress. Counting seals, not batches, keeps the order through a stall of the whole stream.
  - A restarted draining gateway was the latest process, and waited for its successor's later entries. It now stores its secondary record, keeps its rank, and becomes active only once it has drained. The first test of this case had compared the keys without their order. Test: `RestartOfSupersededGatewayLetsOtherOneDrain`.
  - At a rotation the successor's renewal invalidated the draining record, which then counted as drained. That record now holds back the successor until its key is retired. Test: `RotationDuringDrainKeepsOrder`.
  - While the firm's node was down, the draining record expired, and the successor sent before the renewal had reached it. It now waits until the node has signed again, and for 8 more batches. Test: `SigningOutageDuringDrainKeepsOrder`.
  - That restarted gateway signed no shard until it had drained, which never happened if its successor had stopped and seals needed its signature. It now takes over once the successor has been unreachable for 7 s. Test: `RestartedGatewayTakesOverFromStoppedSuccessorThatSealsNeed`.
  - That takeover gave up the rank, so a successor that was only paused went first. The gateway now keeps its draining record beside the active one until it has drained. Test: `TakeoverFromUnreachableSuccessorKeepsOrder`.
  - The wait for an expired record was only in the successor's memory, and also ran while no peer answered. Peers now return such a record, and the wait is 16 batches with a refresh. A gateway that was stopped while it drained thus delays its successor's entries by that much after each start, while peers hold its record. Test: `OutageOfBothGatewaysDuringDrainKeepsOrder`.
- **Superseded:** each timeout above still ended in a wrong order. [A later fix](silent-gateway-is-overtaken.md) has removed them.
- **Test:** the strict assertion of `gateway.TwoGatewaysOfOneFirmLoseAndRepeatNoEntry` failed on 3 of 25 seeds before, and on none of 61 after. Also `gateway.ThreeGatewaysOfOneFirmDeliverInOrderOfAcknowledgement`.
- **Cost:** a new gateway's entries wait for the old one's whole backlog. A start takes 7 s instead of about 2 if the previous gateway had another address and is down, or if at most `f` peers answer.
