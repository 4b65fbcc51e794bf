description: Takeovers rise tenfold on one of three models, an hour after it has reached every robot.
extends: good.yaml
effects: [{component: grasping, factor: 10, stage: 4, onset: 1h}]
