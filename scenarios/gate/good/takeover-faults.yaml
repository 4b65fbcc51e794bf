description: A good model with ten times as many faulty robots, whose faults cause takeovers alone.
extends: standard.yaml
nuisance: {faulty_robots: {fraction: 0.02, metrics: [takeover]}}
