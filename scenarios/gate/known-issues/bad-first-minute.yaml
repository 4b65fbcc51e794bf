description: A good model. All incidents rise tenfold for its first minute on each robot, and the release declares no warm-up.
fleet: {robots: 2000}
history: {duration: 1d}
effects: [{metrics: [all], factor: 10, max_model_age: 60s}]
