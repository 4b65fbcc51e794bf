description: The candidate shuts its robots down in order, 40 minutes after 100%.
extends: ../watched.yaml
fleet: {robots: 500}
effects: [{kind: shutdown, stage: 4, onset: 40m}]
evaluation: {watch_duration: 6h}
