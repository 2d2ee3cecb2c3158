# A gateway in a restart loop fired no alert

Found by a model testing the alert rules.

- **How it showed:** a gateway that restarted each minute and was never ready fired nothing in 30 minutes.
- **Cause:** each failed scrape reset one rule's `for`, and each good one the other's. The rule on restarts selected only nodes.
- **Fix:** `LaketonGatewayRestarting`.
- **Test:** `deploy/gateway-alerts_test.yml`.
- **Cost:** none.
