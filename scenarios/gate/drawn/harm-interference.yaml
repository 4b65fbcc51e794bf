description: Drawn harm, of which other robots of the site report half.
extends: harm.yaml
nuisance: {interference: 0.5}
