description: Safety stops x2.7 at the only site of a fleet, from 100%.
extends: ../watched.yaml
fleet: {robots: 600, sites: 1}
rates: {by_metric: {safety_stop: 0.1}}
effects: [{metrics: [safety_stop], factor: 2.7, stage: 4}]
evaluation: {watch_duration: 6h}
