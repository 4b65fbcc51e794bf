description: The candidate takes every link down, 40 minutes after 100%.
extends: ../watch/outage.yaml
fleet: {robots: 500}
