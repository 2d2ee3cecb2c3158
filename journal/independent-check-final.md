# An independent check of the tools, the changed tests and the last changes

A model that wrote none of the code read it and ran the programs. The result is model-reviewed.

## `lowest_ticket` with gateways

One run of `gateway-unavailable-seals` passed over a lower ticket in 4 of 75 batches. The three members concerned had gateways that were over 20 batches behind
after the power loss, so they stood out of the lottery, as documented. The checker did not know that rule.

It now derives from the applications' streams whether a gateway was current, and does not trust the node for it. On the recorded history it still judges all 75 batches
and finds no violation; on two other histories it judges 92 and 20, as before.
