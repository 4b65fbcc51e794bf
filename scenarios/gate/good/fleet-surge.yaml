description: A good model with a x3 surge on canaries and controls in stage 1.
extends: standard.yaml
scripted_nuisance: [{factor: 3, onset: 1h, duration: 1h}]
