#!/usr/bin/env bash
# Measures the tables of docs/gate-results.md and writes one JSON file per job. Jobs that have a result are skipped.
# JOB_PATTERN, a regular expression, selects jobs by name. KORU_COMMAND selects an installed koru by absolute path.
set -euo pipefail

if (($# != 2)) || [[ ! $2 =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: $0 OUTPUT_DIRECTORY SEED" >&2
  exit 2
fi
mkdir -p "$1"
output_directory=$(cd "$1" && pwd)
seed=$2
cd "$(dirname "${BASH_SOURCE[0]}")/../scenarios/gate"

export KORU_JAVA_OPTIONS=${KORU_JAVA_OPTIONS:--XX:+UseParallelGC -XX:+UseTransparentHugePages}

run_job() {
  local name=$1 result=$output_directory/$1.json checksum
  shift
  if [[ $name =~ ${JOB_PATTERN:-.} && ! -s $result ]]; then
    echo "Running $name at ${SECONDS}s" >&2
    read -r checksum _ < <(cksum <<<"$name")
    "${KORU_COMMAND:-../../koru}" gate "$@" --seed $((seed + checksum)) --json >"$result"
  fi
}

peer_options=(stage-1-held.yaml delay/*.yaml --good-trials 2000 --trials-per-fleet 100)
run_job peers compare "${peer_options[@]}" --trials 300 \
  --other-good=good/{surge-at-start,shift-change,regional-shock,task-shift}.yaml

run_job good-standard evaluate good/standard.yaml --trials 2000 --trials-per-fleet 250
for file in good/*.yaml; do
  name=good-$(basename "$file" .yaml)
  if [[ $name != good-standard ]]; then
    run_job "$name" evaluate "$file" --trials 1000 --trials-per-fleet 250
    # More than three false rollbacks call for a second sample, whose counts are added to the first.
    if grep -sqE '"false_rollback_count" : ([4-9]|[0-9]{2,}),' "$output_directory/$name.json"; then
      run_job "$name-extension" evaluate "$file" --trials 2000 --trials-per-fleet 250
    fi
  fi
done

run_job delay-late evaluate delay/*.yaml --trials 60 --trials-per-fleet 60 --set effects.0.onset=1h
for rate_settings in 1:4h:24h:2h:20m:200 0.1:24h:240h:2h:20m:100 6:1h:4h:30m:6m:100; do
  IFS=: read -r rate stage_duration horizon warm_up margin trial_count <<<"$rate_settings"
  options=(--set "rates.per_robot_hour=$rate" --set "nuisance.stage_duration=$stage_duration"
    --set "evaluation.warm_up=$warm_up" --set "evaluation.all_sites_margin=$margin"
    --trials "$trial_count" --trials-per-fleet 100)
  # The peers job has the delays at rate 1.
  if [[ $rate != 1 ]]; then
    run_job "delay-rate-$rate" evaluate delay/*.yaml "${options[@]}" --set "evaluation.stage_holds=[$horizon]"
  fi
  run_job "promotion-rate-$rate" evaluate ../good-release.yaml "${options[@]}" --set "evaluation.stage_timeout=$horizon"
done

for file in harm/*.yaml ../cohort-regression.yaml; do
  name=$(basename "$file" .yaml)
  case $name in
    fleet-x1.5 | cohort-regression) trial_count=1000 ;;
    *) trial_count=200 ;;
  esac
  run_job "harm-$name" evaluate "$file" --trials "$trial_count" --trials-per-fleet 250 --set evaluation.canary_sites_only=true
done
echo "Finished at ${SECONDS}s" >&2
