# Prometheus alert rules. The durations assume rounds of about 10 s and a scrape interval of at most a minute.
groups:
  - name: sheafmesh
    rules:
      - alert: SheafmeshNodeDown
        expr: up{job="sheafmesh"} == 0 or sheafmesh_trainer_up == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its log says why it cannot start."
      - alert: SheafmeshNotServing
        expr: sheafmesh_ready == 0 or sheafmesh_trainer_up == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is not ready. It needs a running trainer, labelled samples, a writable disk, and links that let it catch up."
      - alert: SheafmeshRoundStalled
        expr: changes(sheafmesh_round[3m]) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The durable round of {{ $labels.instance }} does not advance. Check its disk and its clock."
      - alert: SheafmeshCommitsFailing
        expr: increase(sheafmesh_events_total{event="failed_commits"}[3m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk, and serves its last durable round."
      - alert: SheafmeshRoundsLate
        expr: sheafmesh_late_round_fraction > 0.1
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "The rounds of {{ $labels.instance }} end late. Check its CPU and its disk."
      - alert: SheafmeshNodeIsolated
        expr: max without (peer) (sheafmesh_link_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears none of its peers, and trains alone."
      - alert: SheafmeshEncoderOutOfSync
        expr: sheafmesh_encoder_in_sync == 0
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.sensor }} encoder of {{ $labels.instance }} is not catching up."
      - alert: SheafmeshNodeFaulty
        # A lasting fault is found again a few rounds after each quarantine ends.
        expr: max_over_time(sheafmesh_quarantined[5m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} miscomputes ({{ $labels.fault }}), and has left the {{ $labels.sensor }} log. Replace or revoke it."
      - alert: SheafmeshSumsRefused
        expr: sheafmesh_peer_sums_refused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses the {{ $labels.sensor }} sums of {{ $labels.peer }}. One of the two miscomputes."
      - alert: SheafmeshEncoderDisputed
        expr: max_over_time(sheafmesh_encoder_disputed[1m]) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No other holder computes the {{ $labels.sensor }} weights of {{ $labels.instance }}. Compare the holders' scores."
      - alert: SheafmeshEncoderReverted
        expr: increase(sheafmesh_events_total{event="reverts"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The holders have voted to revert an encoder of which {{ $labels.instance }} was the sequencer. Look for a faulty node."
      - alert: SheafmeshPeerRefused
        # The excluded reasons are normal on a lossy link.
        expr: >-
          rate(sheafmesh_refusals_total{reason!~"duplicate|stale|order|old_incarnation|not_introduced"}[3m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing input ({{ $labels.reason }}). Its log names the peer."
      - alert: SheafmeshSamplesRefused
        expr: increase(sheafmesh_http_requests_total{route=~"samples|feedback", status=~"503|507"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not store new samples (HTTP {{ $labels.status }})."
      - alert: SheafmeshSampleStorageNearlyFull
        expr: sheafmesh_sample_bytes / sheafmesh_sample_limit_bytes > 0.9 and sheafmesh_sample_eviction_enabled == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at {{ $value | humanizePercentage }} of storage.sample_limit_bytes."
      - alert: SheafmeshAccuracyDropped
        expr: sheafmesh_live_score_drop > 20
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} scores {{ $value | humanize }} points less on new labels. Check its sensors and its antenna."
      - alert: SheafmeshInputShift
        expr: sheafmesh_input_shift == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets readings unlike those that it has learned, so its live score may be too high. If a sensor has a new unit, run `sheafmesh site unit-changed`."
      - alert: SheafmeshSensorFault
        expr: sheafmesh_sensor_fault == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.sensor }} of {{ $labels.instance }} repeats one reading, or gives none. `sheafmesh history` shows since when."
      - alert: SheafmeshAntennaMoveSuspected
        expr: sheafmesh_suspected_move == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets labels that are displaced in most of its site. If its antenna moved, run `sheafmesh site antenna-moved` as `sheafmesh site list` shows it, and otherwise `sheafmesh site dismiss`."
      - alert: SheafmeshPredictionsFailing
        expr: >-
          sum without (status) (rate(sheafmesh_http_requests_total{route="infer", status=~"429|5.."}[3m]))
          / sum without (status) (rate(sheafmesh_http_requests_total{route="infer"}[3m])) > 0.01
        for: 5m  # The refusals of a restart stay in the rates for 3m after it has ended.
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} fails {{ $value | humanizePercentage }} of its predictions."
      - alert: SheafmeshPredictionsSlow
        expr: histogram_quantile(0.99, rate(sheafmesh_prediction_seconds_bucket[3m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 prediction time of {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: SheafmeshManifestRejected
        expr: sheafmesh_manifest_rejected == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot apply the latest manifest. `sheafmesh status` gives the reason."
  - name: sheafmesh-mesh
    rules:
      - alert: SheafmeshMeshUnreachable
        expr: max(up{job="sheafmesh-mesh"}) == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "No node gives the fleet's summary, so no other mesh alert can fire. The whole fleet may be down."
      - alert: SheafmeshMeshNodesMissing
        expr: max_over_time(sheafmesh_mesh_nodes[5m]) < 0.95 * max_over_time(sheafmesh_mesh_nodes[1d])
        labels: {severity: critical}
        annotations:
          summary: "The fleet's summary reaches only {{ $value }} nodes. Look for a partition or a power cut."
      - alert: SheafmeshMeshNodeQuarantined
        expr: sheafmesh_mesh_quarantined == 1
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.node }} miscomputes, and is in quarantine."
      - alert: SheafmeshMeshProblems
        expr: sheafmesh_mesh_problem_nodes{problem=~"not ready|manifest rejected|scoring badly"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes have the problem '{{ $labels.problem }}'. `sheafmesh status --mesh` names the worst."
      - alert: SheafmeshMeshSummaryStale
        expr: sheafmesh_mesh_summary_age_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had no new summary of the fleet for {{ $value | humanizeDuration }}."
