name: picker-v3
model: picker-v3
# Two short stages let 18 robots pass in minutes. Omit the stages for a real fleet.
stages:
  - {percent: 50, min_soak_seconds: 60}
  - {percent: 100, min_soak_seconds: 10}
