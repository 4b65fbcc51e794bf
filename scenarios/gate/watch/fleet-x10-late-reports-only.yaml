description: Takeovers x10 everywhere, 40 minutes after 100%, with late reports and switches of 1 s.
extends: fleet-x10.yaml
evaluation:
  field: {max_report_delay: 6s}
