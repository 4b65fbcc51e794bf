description: A good model. Incidents rise x50 on both models in one canary cohort, just after its switch.
fleet: {robots: 2000}
history: {duration: 1d}
scripted_nuisance: [{factor: 50, scope: cohort, onset: 30s, duration: 10m}]
evaluation: {last_stage: 1}
