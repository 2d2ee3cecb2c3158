# A superseded gateway got no record, and stranded its entries

Found by two models, testing the gateway and its protocol.

- **How it showed:** after a superseded gateway was restarted, or a third one was started, the newly superseded one applied no batch and delivered none of its entries.
- **Cause:** peers held one secondary record for each member. A gateway waited for the other's to expire by its own applied batch, which cannot advance without a record.
- **Fix:** records expire by certified batches, and peers hold those of three processes. A gateway without any peer no longer takes the node's one run signature of a batch.
- **Test:** `gateway.RestartOfSupersededGatewayLetsOtherOneDrain`, `gateway.ThreeGatewaysOfOneFirmDeliverInOrderOfAcknowledgement`.
- **Cost:** gateways of commit a5c6ce3f ignore a list of records while that has two secondary ones of a member. Handshakes still spread them.
