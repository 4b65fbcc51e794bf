description: Base of the dense metric scenarios. A switch takes 10 s.
history: {duration: 1d}
evaluation: {field: {min_switch_time: 10s, max_switch_time: 10s}}
