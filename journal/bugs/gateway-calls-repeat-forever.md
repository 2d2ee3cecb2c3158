# Gateway calls were repeated without end

Found by a model testing both client libraries.

- **How it showed:** both clients repeated a post that nginx refused with 413. With the documented HTTP/2 transport, the Go client's gateway calls never returned. A post that took over 5 s to upload could never succeed.
- **Cause:** a status without a problem document was lost, a gateway speaks only HTTP/1.1, and the timeout was fixed.
- **Fix:** such a status below 500 ends the call, except 408 and 429. `NewGateway` enables HTTP/1.1 on a copy of the transport. The timeout doubles up to 30 s.
- **Not chosen:** HTTP/2 at the gateway, where each connection without a token could then hold hundreds of requests.
- **Test:** `client.PostEntriesStopsAtProxyRefusal`, `client.GatewayCallsWorkWithUnencryptedHTTP2Transport`, `client.PostEntriesExtendsTimeoutForSlowUpload`, and `verifier/test/gateway.test.ts`.
- **Cost:** none.
