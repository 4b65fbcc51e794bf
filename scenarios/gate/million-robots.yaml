description: A good model on 1,000,000 robots in 60,000 cohorts, through the stages before 100%, with imported history.
fleet: {robots: 1000000}
history: {duration: 3d}
evaluation: {history_source: imported, warm_up: 5m, last_stage: 3, stage_timeout: 6h}
