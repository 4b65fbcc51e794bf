description: Takeovers x5 in all cold stores, 40 minutes after 100%.
extends: ../watched.yaml
fleet: {labels: [{name: climate, shares: {ambient: 4, cold: 1}}]}
effects: [{factor: 5, scope: label, name: climate=cold, stage: 4, onset: 40m}]
