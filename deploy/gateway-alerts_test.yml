# promtool test rules deploy/gateway-alerts_test.yml
# Each test has a gateway "bad" just past a threshold and a gateway "good" just short of it.
rule_files: [gateway-alerts.yml]
evaluation_interval: 5s

tests:
  - interval: 5s
    input_series:
      - {series: 'up{job="laketon-gateway",instance="bad"}', values: 0x20}
      - {series: 'up{job="laketon-gateway",instance="good"}', values: 0x3 1x16}
    alert_rule_test:
      - alertname: LaketonGatewayDown
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: The gateway does not answer scrapes.}

  - interval: 5s
    input_series:
      - {series: 'up{job="laketon-gateway",instance="bad"}', values: 1x30}
      - {series: 'up{job="laketon-gateway",instance="good"}', values: 1x30}
      - {series: 'laketon_gateway_ready{job="laketon-gateway",instance="good"}', values: 0x22 1x7}
    alert_rule_test:
      - alertname: LaketonGatewayNotReady
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: The gateway refuses entries.}

  - interval: 5s
    input_series:
      - {series: 'laketon_gateway_certified_batch{job="laketon-gateway",instance="bad"}', values: 21+10x20}
      - {series: 'laketon_gateway_applied_batch{job="laketon-gateway",instance="bad"}', values: 0+10x20}
      - {series: 'laketon_gateway_certified_batch{job="laketon-gateway",instance="good"}', values: 20+10x20}
      - {series: 'laketon_gateway_applied_batch{job="laketon-gateway",instance="good"}', values: 0+10x20}
    alert_rule_test:
      - alertname: LaketonGatewayBehind
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: The stream trails the node.}

  - interval: 5s
    input_series:
      - {series: 'laketon_gateway_ready{job="laketon-gateway",instance="bad"}', values: 1x30}
      - {series: 'laketon_gateway_batches_total{job="laketon-gateway",instance="bad",status="sealed"}', values: 5x30}
      - {series: 'laketon_gateway_batches_total{job="laketon-gateway",instance="bad",status="void"}', values: 0+10x30}
      - {series: 'laketon_gateway_ready{job="laketon-gateway",instance="good"}', values: 1x30}
      - {series: 'laketon_gateway_batches_total{job="laketon-gateway",instance="good",status="sealed"}', values: 0+1x30}
    alert_rule_test:
      - alertname: LaketonGatewayNothingSealed
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: No entry can become final.}

  - interval: 5s
    input_series:
      - {series: 'laketon_gateway_pending_bytes{job="laketon-gateway",instance="bad"}', values: 134217729x1}
      - {series: 'laketon_gateway_pending_bytes{job="laketon-gateway",instance="good"}', values: 134217728x1}
    alert_rule_test:
      - alertname: LaketonGatewayQueueFilling
        eval_time: 0s
        exp_alerts:
          - exp_labels: {severity: warning, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: The queue is over half full.}

  - interval: 5s
    input_series:
      - {series: 'laketon_gateway_failures_total{job="laketon-gateway",instance="bad",operation="disk"}', values: 0x5 1x10}
      - {series: 'laketon_gateway_failures_total{job="laketon-gateway",instance="good",operation="send"}', values: 0+1x15}
    alert_rule_test:
      - alertname: LaketonGatewayDiskFailing
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: Writes to the data directory fail.}

  - interval: 5s
    input_series:
      - {series: 'laketon_gateway_superseded{job="laketon-gateway",instance="bad"}', values: 1x10}
      - {series: 'laketon_gateway_superseded{job="laketon-gateway",instance="good"}', values: 0x10}
      - {series: 'laketon_gateway_leaving{job="laketon-gateway",instance="bad"}', values: 1x10}
      - {series: 'laketon_gateway_leaving{job="laketon-gateway",instance="good"}', values: 1x10}
      - {series: 'laketon_gateway_pending_entries{job="laketon-gateway",instance="bad"}', values: 1x10}
      - {series: 'laketon_gateway_pending_entries{job="laketon-gateway",instance="good"}', values: 1x4 0x5}
    alert_rule_test:
      - alertname: LaketonGatewaySuperseded
        eval_time: 5s
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: A second gateway of this firm has started.}
      - alertname: LaketonGatewayLeavingWithEntries
        eval_time: 30s
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: The firm leaves and has entries that are not final.}

  - interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="laketon-gateway",instance="bad"}', values: 1 2 3 4x5}
      - {series: 'process_start_time_seconds{job="laketon-gateway",instance="good"}', values: 1 2 3x6}
    alert_rule_test:
      - alertname: LaketonGatewayRestarting
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: The gateway has restarted at least 3 times in 10 minutes.}

  # Both deliver 12 entries a minute.
  - interval: 5s
    input_series:
      - {series: 'laketon_gateway_final_entries{job="laketon-gateway",instance="bad"}', values: 0+1x30}
      - {series: 'laketon_gateway_final_entries{job="laketon-gateway",instance="good"}', values: 0+1x30}
      - {series: 'laketon_gateway_pending_entries{job="laketon-gateway",instance="bad"}', values: 13x30}
      - {series: 'laketon_gateway_pending_entries{job="laketon-gateway",instance="good"}', values: 12x30}
    alert_rule_test:
      - alertname: LaketonGatewayEntriesDelayed
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, job: laketon-gateway, instance: bad}
            exp_annotations: {summary: Acknowledged entries take over a minute to become final.}
