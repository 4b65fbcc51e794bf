description: The report storm with 1,000,000 robots in 60,000 cohorts and 10,000,000 reports/s.
extends: growth-250k.yaml
fleet: {robots: 1000000, cohorts: 60000}
history: {duration: 1d}
