description: After the promotion, takeovers x5 in one task, once a robot has run the candidate for 6 hours.
extends: ../field-harm/task-leak.yaml
fleet: {robots: 500}
