description: Takeovers rise tenfold in the three canary cohorts of one site, 8 minutes into a stage of 50%.
fleet: {robots: 2000, sites: 20, cohorts: 120, hardware_revisions: [rev-a, rev-b], tasks: [bin-pick, tote-move, pack]}
effects:
  - {scope: site, name: site-007, factor: 10, onset: 8m}
rollout:
  stages: [{percent: 50, require_approval: true}, {percent: 100}]
live: {warm_up: 2s, timeout: 2h}
