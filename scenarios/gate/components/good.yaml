description: Three concurrent good rollouts, each with a watch.
extends: ../drawn-fleet.yaml
components: [{name: perception}, {name: grasping}, {name: navigation, start: 30m}]
evaluation: {watch_duration: 12h}
