description: A good model. Each trial draws a switch time of up to 90 s.
extends: good-life.yaml
evaluation: {field: {max_switch_time: 90s, drawn_switch_time: true}}
