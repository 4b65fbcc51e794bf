description: A promoted good model. 3,000 of 7,000 robots lose their Wi-Fi for three hours, which doubles their incidents, and then replay together.
extends: ../watched.yaml
fleet: {robots: 7000}
rollout: {stages: [{percent: 100}], allow_unwatched: true}
scripted_nuisance: [{kind: outage, max_robots: 3000, factor: 2, stage: 1, onset: 1h, duration: 3h}]
evaluation: {watch_duration: 4h}
