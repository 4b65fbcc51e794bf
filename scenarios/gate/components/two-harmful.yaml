description: Two of three rollouts flood the tutorial's fleet at once.
extends: small-fleet.yaml
evaluation: {stage_timeout: 1h}
effects: [{component: grasping, added_per_hour: 3600}, {component: navigation, added_per_hour: 1200}]
