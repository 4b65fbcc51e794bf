description: The candidate halves the working time of one site, from 100%.
extends: ../watched.yaml
fleet: {robots: 1000}
effects: [{kind: idle, time_fraction: 0.5, scope: site, stage: 4}]
evaluation: {watch_duration: 12h}
