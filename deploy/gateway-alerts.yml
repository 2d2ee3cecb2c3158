# Prometheus alert rules for a Laketon gateway. docs/guides/gateway.md says what to do about each.
groups:
  - name: laketon-gateway
    rules:
      - alert: LaketonGatewayDown
        expr: up{job="laketon-gateway"} == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: The gateway does not answer scrapes.}

      # A gateway that waits for its node exports no gauge yet.
      - alert: LaketonGatewayNotReady
        expr: up{job="laketon-gateway"} == 1 unless laketon_gateway_ready == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: The gateway refuses entries.}

      # Each restart resets the two rules above.
      - alert: LaketonGatewayRestarting
        expr: changes(process_start_time_seconds{job="laketon-gateway"}[10m]) >= 3
        labels: {severity: critical}
        annotations: {summary: The gateway has restarted at least 3 times in 10 minutes.}

      - alert: LaketonGatewaySuperseded
        expr: laketon_gateway_superseded == 1
        labels: {severity: critical}
        annotations: {summary: A second gateway of this firm has started.}

      - alert: LaketonGatewayLeavingWithEntries
        expr: laketon_gateway_leaving == 1 and laketon_gateway_pending_entries > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: The firm leaves and has entries that are not final.}

      - alert: LaketonGatewayBehind
        expr: laketon_gateway_certified_batch - laketon_gateway_applied_batch > 20
        for: 1m
        labels: {severity: critical}
        annotations: {summary: The stream trails the node.}

      - alert: LaketonGatewayNothingSealed
        expr: laketon_gateway_ready == 1 unless ignoring (status) increase(laketon_gateway_batches_total{status="sealed"}[1m]) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No entry can become final.}

      # Entries become final in order, so one that was acknowledged a minute ago is still pending.
      - alert: LaketonGatewayEntriesDelayed
        expr: laketon_gateway_final_entries < laketon_gateway_final_entries offset 1m + laketon_gateway_pending_entries offset 1m and laketon_gateway_pending_entries > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: Acknowledged entries take over a minute to become final.}

      - alert: LaketonGatewayQueueFilling
        expr: laketon_gateway_pending_bytes > 128 * 2^20
        labels: {severity: warning}
        annotations: {summary: The queue is over half full.}

      - alert: LaketonGatewayDiskFailing
        expr: sum without (operation) (increase(laketon_gateway_failures_total{operation="disk"}[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: Writes to the data directory fail.}
