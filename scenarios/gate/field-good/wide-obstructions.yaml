description: A good model. A blocked aisle affects 3 to 8 robots, which is most of a small cohort.
extends: ../watched-drawn-fleet.yaml
nuisance: {blocked_aisles: {min_robots: 3, max_robots: 8}}
