# Run with: promtool test rules packaging/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: an external store is down, and then the last mover
    interval: 15s
    input_series:
      - {series: 'cleave_store_writable{store="outside", instance="coordinator-1"}', values: 1x3 0x7 1x80}
      - {series: 'cleave_store_writable{store="outside", instance="coordinator-2"}', values: 0x11 0x80}
      - {series: 'cleave_store_moving_groups{store="outside"}', values: 1x69 0x22}
      - {series: 'cleave_process_info{role="mover"}', values: 1x39 stale}
    alert_rule_test:
      - {eval_time: 45s, alertname: CleaveStoreHasNoPrimary}
      - eval_time: 2m
        alertname: CleaveStoreHasNoPrimary
        exp_alerts:
          - exp_labels: {severity: critical, store: outside}
            exp_annotations: {summary: Store outside takes no writes. cleave status says which nodes it waits for.}
      - {eval_time: 9m, alertname: CleaveNoMover}
      - eval_time: 16m
        alertname: CleaveNoMover
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A group is moving or reversible and no mover is running, so its copy falls behind and its outbox grows.
      - {eval_time: 19m, alertname: CleaveNoMover}

  - name: a disk is slow now and then, and then for good
    interval: 15s
    input_series:
      - {series: 'cleave_node_slow_disk{instance="a"}', values: 0 1 0 0 1 0 1 0 0 1 1x30}
    alert_rule_test:
      - {eval_time: 2m, alertname: CleaveSlowDisk}
      - eval_time: 6m
        alertname: CleaveSlowDisk
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a is slow to flush its log. If most disks of its store are, every commit waits."}

  - name: one refusal after a flip
    interval: 15s
    input_series:
      - series: cleave_flip_stall_seconds_count{outcome="flipped"}
        values: _x79 1x120
      - series: cleave_router_own_errors_total{sqlstate="0A000", statement="DO ?"}
        values: _x83 3x116
    alert_rule_test:
      - {eval_time: 20m, alertname: CleaveCausesErrors}
      - eval_time: 22m
        alertname: CleaveCausesErrors
        exp_alerts:
          - exp_labels: {severity: critical, sqlstate: 0A000, statement: "DO ?"}
            exp_annotations: {summary: "cleave fails 0.01 statements a second with SQLSTATE 0A000: DO ?"}
      - eval_time: 22m
        alertname: CleaveErrorsAfterFlip
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: cleave has begun to fail statements around a flip. cleave status names the group, and cleave reverse puts it back.
      - {eval_time: 30m, alertname: CleaveCausesErrors}

  - name: retries count by their share, and no flip is blamed
    interval: 15s
    input_series:
      - series: cleave_router_transaction_seconds_count{kind="cross_store"}
        values: 0+15000x40 600000x40
      - series: cleave_router_own_errors_total{sqlstate="40001", statement="COMMIT"}
        values: 0+75x81
    alert_rule_test:
      - {eval_time: 9m, alertname: CleaveCausesRetries}
      - eval_time: 15m
        alertname: CleaveCausesRetries
        exp_alerts:
          - exp_labels: {severity: critical, sqlstate: "40001", statement: COMMIT}
            exp_annotations: {summary: "cleave fails 5 statements a second with SQLSTATE 40001: COMMIT"}
      - {eval_time: 15m, alertname: CleaveErrorsAfterFlip}

  - name: a queue counts if it is slow
    interval: 15s
    input_series:
      - {series: 'cleave_hot_waiting{table="quick"}', values: 50x20}
      - {series: 'cleave_hot_deferred_total{table="quick"}', values: 0+75000x20}
      - {series: 'cleave_hot_waiting{table="slow"}', values: 50x20}
      - {series: 'cleave_hot_slow_total{table="slow", reason="savepoint"}', values: 0+1500x20}
      - {series: 'cleave_hot_waiting{table="held"}', values: 20x20}
    alert_rule_test:
      - eval_time: 4m
        alertname: CleaveHotRowQueue
        exp_alerts:
          - exp_labels: {severity: warning, table: slow}
            exp_annotations: {summary: 50 transactions queue for hot rows of slow. cleave status says why.}
          - exp_labels: {severity: warning, table: held}
            exp_annotations: {summary: 20 transactions queue for hot rows of held. cleave status says why.}

  - name: one long stall counts, as the first and among many short ones
    interval: 1m
    input_series:
      - {series: 'cleave_flip_stall_seconds_count{outcome="flipped"}', values: _x4 1x9 11+10x20}
      - {series: 'cleave_flip_stall_seconds_bucket{outcome="flipped", le="1.024"}', values: _x4 0x9 10+10x5 69+10x14}
    alert_rule_test:
      - eval_time: 5m
        alertname: CleaveLongStall
        exp_alerts: &stalled
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A flip has held writes for more than a second. Look for long transactions.}
      - {eval_time: 17m, alertname: CleaveLongStall}
      - {eval_time: 22m, alertname: CleaveLongStall, exp_alerts: *stalled}
      - {eval_time: 30m, alertname: CleaveLongStall}
