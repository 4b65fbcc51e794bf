name: wrist-v2
model: wrist-v2
# Two short stages let 18 robots pass in minutes. Omit the stages for a real fleet.
stages:
  - {percent: 50, min_soak_seconds: 20}
  - {percent: 100, min_soak_seconds: 10}
