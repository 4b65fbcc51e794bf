description: One canary cohort stops reporting after a mean of 5 s.
effects: [{kind: freeze, scope: cohort}]
evaluation: {last_stage: 1}
