# A gateway stayed with the former holder behind a load balancer

Found by a model testing gateways with a standby.

- **How it showed:** after a takeover, the gateway kept its event stream to the stale node, or got `not-voting` for every signature on its old connections. No entry became final.
- **Cause:** an outage polled only other URLs, and a refusal left its connection in the pool.
- **Fix:** an outage also polls the selected URL, each time on a new connection. After a 503, calls with the token close their connections until one gets another status.
- **Not enough:** closing idle connections. An HTTP/2 connection that carries a stream is never idle.
- **Test:** `client.WatchFollowsLoadBalancerFromStaleNode`, `client.SignForGatewayLeavesConnectionToStandby`, and their twins in TypeScript.
- **Cost:** a handshake for each poll and each refused call.
