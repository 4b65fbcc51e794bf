description: Takeovers rise tenfold only on robots that run two of the three candidates together.
extends: good.yaml
effects: [{component: grasping, with_component: perception, factor: 10}]
