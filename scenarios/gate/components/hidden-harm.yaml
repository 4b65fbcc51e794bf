description: One candidate triples the takeovers, and another one's improvement cancels that.
extends: good.yaml
effects: [{component: grasping, factor: 3}, {component: perception, factor: 0.333}]
