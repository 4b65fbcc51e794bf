description: Three good rollouts in a small fleet with frequent incidents, whose stages and watch take hours instead of days.
extends: good.yaml
fleet: {robots: 200, sites: 6, cohorts: 24}
rates: {per_robot_hour: 6}
components: [{name: perception}, {name: grasping}, {name: navigation, start: 10m}]
evaluation: {watch_duration: 2h, stage_timeout: 12h}
