description: Base of the field conditions.
extends: drawn-fleet.yaml
evaluation: {watch_duration: 12h}
