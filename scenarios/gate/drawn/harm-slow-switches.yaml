description: Drawn harm. Each trial draws a switch time of up to 90 s.
extends: harm.yaml
evaluation: {field: {max_switch_time: 90s, drawn_switch_time: true}}
