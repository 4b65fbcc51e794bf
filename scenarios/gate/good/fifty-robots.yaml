description: A good model with a fleet of 50 robots.
extends: standard.yaml
fleet: {robots: 50}
