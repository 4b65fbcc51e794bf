description: Takeovers x10 everywhere, 40 minutes after 100%, with slow switches and late reports.
extends: fleet-x10.yaml
evaluation:
  field: {max_switch_time: 30s, never_switching_fraction: 0.02, max_report_delay: 6s, switch_congestion: 20s}
