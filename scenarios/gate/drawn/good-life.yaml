description: A good model through its stages and the whole watch, with a drawn length of history.
extends: ../drawn-fleet.yaml
history: {duration: 7d, drawn: true}
evaluation: {watch_duration: 7d}
