description: The report storm with 100,000 robots, the smallest fleet that has the longer summary period.
extends: growth-42k.yaml
fleet: {robots: 100000}
