# An entry that got 410 became final

Found by a model testing gateways with real processes.

- **Symptom:** a firm was leaving, and its producer moved to its other gateway. That answered 410, `key is new`, and the producer ended. On lanes, 160 of the 253 failed entries then became final.
  An application that settles refused payments elsewhere would pay them twice.
- **Cause:** a leaving gateway refused each key that it did not know, although an earlier gateway or process still had it. Before a POST waited for finality, that one had acknowledged such a key, so no client repeated it.
- **Fix:** the answer is 503 while an earlier gateway may have pending entries. On lanes it is 503 until the gateway holds the lane.
- **Test:** `gateway.RetryAtSecondGatewayOfLeavingFirmGetsNo410WhileFirstDelivers`, which failed without the fix, and `gateway.OnlyActiveGatewayOfLeaverRefusesKeyPermanently`.
- **A consequence,** found by repeating the check: on lanes, a gateway in the state `left` answers 503 for an undecided entry without end, so a producer never ended. It now ends there, with an error that names another firm's stream.
  Test: `gateway.ProducerEndsAtLeaverWithUndecidedEntries`, which failed without that, and one of the TypeScript producer.
- **What remains:** without lanes, a gateway whose stream trails the earlier one's can learn that this has drained before it applies the last of its entries. The manual therefore says to look such a key up in the state `left`.
