description: A good model. Switches take up to 30 s and congest their site, reports are late, and 2% of robots never switch.
extends: ../watched-drawn-fleet.yaml
evaluation:
  field: {max_switch_time: 30s, never_switching_fraction: 0.02, max_report_delay: 6s, switch_congestion: 20s}
