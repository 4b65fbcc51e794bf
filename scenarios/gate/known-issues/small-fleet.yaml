description: A good model, in a fleet of 50 robots with one takeover per ten robot-hours.
fleet: {robots: 50}
rates: {per_robot_hour: 0.1}
history: {duration: 1d}
