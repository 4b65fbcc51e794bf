description: A good model with twice the hardware and task drift.
extends: standard.yaml
nuisance: {drift: {hardware_sigma: 0.1, task_sigma: 0.1}}
