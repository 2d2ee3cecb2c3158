# Forwarded handshakes closed the links between honest gateways

Found by a model testing the gateway under stress.

- **How it showed:** a liar forwarded connections to its address to an honest storer, held the dialer's last flights, and released four while that dialer led a batch. Up to all honest batches were void.
- **Cause:** the dialer checked the member only after its handshake, and the storer closed the oldest connection, which was the one in use.
- **Fix:** the dialer checks the member before it sends its certificate. A bootstrap address has no expected member, so the storer also closes the least recently used connection, and counts no exchange of records as a use.
- **Test:** `peer.CallRefusesOtherMemberAtAddress`, `peer.UnusedConnectionsDoNotDisplaceOneInUse`.
- **Cost:** none.
