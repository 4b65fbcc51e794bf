description: A good model, in cohorts of three robots with five blocked aisles a day.
fleet: {robots: 120, cohorts: 40, sites: 5}
nuisance: {blocked_aisles: {per_day: 5, events_per_minute: 10}}
history: {duration: 1d}
evaluation: {watch_duration: 2h, stage_timeout: 2d}
