# Example Prometheus alerts. They assume that every process's http address is scraped under the job "cleave",
# with the label "store" on the nodes.
groups:
  - name: cleave
    rules:
      - alert: CleaveProcessDown
        expr: up{job="cleave"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Run cleave status."
      - alert: CleaveNoRouter
        expr: absent(cleave_router_clients)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No router is running, so applications cannot connect.
      - alert: CleaveStoreHasNoPrimary
        expr: max by (store) (cleave_node_primary) == 0 or max by (store) (cleave_store_writable) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Store {{ $labels.store }} takes no writes. cleave status says which nodes it waits for."
      - alert: CleaveNodeHasNoVote
        expr: cleave_node_voting == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up, so its store survives one failure fewer."
      - alert: CleaveSlowDisk
        expr: avg_over_time(cleave_node_slow_disk[2m]) > 0.75
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is slow to flush its log. If most disks of its store are, every commit waits."
      - alert: CleaveRepeatedFailovers
        expr: max by (store) (changes(cleave_node_term[15m])) > 2
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.store }} keeps changing its primary. Check its network and its load."
      - alert: CleaveTransactionsInDoubt
        expr: max by (store) (cleave_in_doubt_transactions) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Prepared transactions hold locks in store {{ $labels.store }}. Run cleave transactions."
      - alert: CleaveMoveLags
        expr: max by (group) (cleave_move_lag_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The copy of {{ $labels.group }} is behind, and a flip or a reversal has to wait for it."
      - alert: CleaveNoRestorePoint
        expr: time() - max(cleave_restore_point_timestamp_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A restore would lose over 15 minutes."
      - alert: CleaveNoMover
        expr: max(cleave_store_moving_groups) > 0 unless on () cleave_process_info{role="mover"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A group is moving or reversible and no mover is running, so its copy falls behind and its outbox grows.
      - alert: CleaveLongStall
        # increase() would miss a mover's first flip, with which its series begin.
        expr: |
          sum(
            cleave_flip_stall_seconds_count - ignoring (le) cleave_flip_stall_seconds_bucket{le="1.024"}
            > (cleave_flip_stall_seconds_count offset 5m - ignoring (le) cleave_flip_stall_seconds_bucket{le="1.024"} offset 5m
              or 0 * cleave_flip_stall_seconds_count)
          )
        labels: {severity: warning}
        annotations:
          summary: A flip has held writes for more than a second. Look for long transactions.
      - alert: CleaveServerErrors
        # Connection, resource, operator-intervention and internal errors.
        expr: sum by (sqlstate) (rate(cleave_router_errors_total{sqlstate=~"(08|53|57P|XX).*"}[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Clients are getting SQLSTATE {{ $labels.sqlstate }}."
      - alert: CleaveCausesErrors
        # Refusals, unknown outcomes and lost sessions. The second term catches a series' first errors, which increase() misses.
        expr: >-
          sum by (sqlstate, statement) (
            (cleave_router_own_errors_total{sqlstate!="40001"} unless cleave_router_own_errors_total offset 5m)
            or increase(cleave_router_own_errors_total{sqlstate!="40001"}[5m])
          ) / 300 > 0
        labels: {severity: critical}
        annotations:
          summary: 'cleave fails {{ $value | printf "%.3g" }} statements a second with SQLSTATE {{ $labels.sqlstate }}: {{ $labels.statement }}'
      - alert: CleaveCausesRetries
        expr: >-
          topk(3, sum by (sqlstate, statement) (rate(cleave_router_own_errors_total{sqlstate="40001"}[1m])) > 0)
          and on () sum(rate(cleave_router_own_errors_total{sqlstate="40001"}[1m]))
            > 0.01 * (sum(rate(cleave_router_transaction_seconds_count[1m])) or vector(0))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'cleave fails {{ $value | printf "%.3g" }} statements a second with SQLSTATE 40001: {{ $labels.statement }}'
      - alert: CleaveErrorsAfterFlip
        expr: >-
          count(ALERTS{alertname=~"CleaveCauses.*", alertstate="firing"} unless ALERTS{alertstate="firing"} offset 15m)
          and on () (
            increase(cleave_flip_stall_seconds_count{outcome="flipped"}[15m]) > 0
            or cleave_flip_stall_seconds_count{outcome="flipped"} unless cleave_flip_stall_seconds_count offset 15m)
        labels: {severity: critical}
        annotations:
          summary: cleave has begun to fail statements around a flip. cleave status names the group, and cleave reverse puts it back.
      - alert: CleaveHotRowQueue
        # At least 16 wait, and for 100 ms or more at the rate at which updates get through.
        expr: >-
          sum by (table) (cleave_hot_waiting) >= 16
          unless sum by (table) (cleave_hot_waiting) < 0.1 * sum by (table) (
            rate(cleave_hot_slow_total[1m]) or rate(cleave_hot_deferred_total[1m]))
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} transactions queue for hot rows of {{ $labels.table }}. cleave status says why."
      - alert: CleaveSlowCrossStoreTransactions
        expr: histogram_quantile(0.99, sum by (le) (rate(cleave_router_transaction_seconds_bucket{kind="cross_store"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One cross-store transaction in a hundred takes more than half a second.
