#!/usr/bin/env bash
# Measures the tables of docs/gate-results.md and writes one JSON file per job.
# Shards split the jobs among machines; "0 1" runs them all. KORU_COMMAND selects an installed koru by absolute path.
# JOB_PATTERN, a regular expression, restricts the run to the jobs whose names match.
set -euo pipefail

if (($# < 3 || $# > 4)) || [[ ! $1 =~ ^[0-9]+$ || ! $2 =~ ^[0-9]+$ ]] || (($1 >= $2)); then
  echo "usage: $0 SHARD_INDEX SHARD_COUNT OUTPUT_DIRECTORY [SEED], with 0 <= SHARD_INDEX < SHARD_COUNT" >&2
  exit 2
fi
shard_index=$1
shard_count=$2
mkdir -p "$3"
output_directory=$(cd "$3" && pwd)
seed=${4:-1000}
cd "$(dirname "${BASH_SOURCE[0]}")/../scenarios/gate"

export KORU_JAVA_OPTIONS=${KORU_JAVA_OPTIONS:--XX:+UseParallelGC}

job_index=0
run_job() {
  local name=$1
  shift
  if ((job_index++ % shard_count == shard_index)) && [[ $name =~ ${JOB_PATTERN:-.} ]]; then
    echo "Running $name at ${SECONDS}s" >&2
    "${KORU_COMMAND:-../../koru}" gate "$@" --seed $((seed + job_index)) --json >"$output_directory/$name.json"
  fi
}

peer_options=(stage-1-held.yaml delay/*.yaml --good-trials 2000)
run_job peers compare "${peer_options[@]}" --trials 200 --trials-per-fleet 100
other_good=(good/{cohort-drift-x2,class-drift-x2,cohort-shocks,faulty-robots-x10}.yaml
  good/{surge-at-start,shift-change,regional-shock}.yaml)
run_job peers-obligations compare "${peer_options[@]}" --trials 100 --trials-per-fleet 250 --onset 0s,1h \
  "${other_good[@]/#/--other-good=}"

for rate_settings in 0.1:24h:240h:2h:20m:100 1:4h:24h:2h:20m:400 6:1h:4h:30m:6m:200; do
  IFS=: read -r rate stage_duration horizon warm_up margin delay_trial_count <<<"$rate_settings"
  options=(--set "rates.per_robot_hour=$rate" --set "nuisance.stage_duration=$stage_duration"
    --set "evaluation.warm_up=$warm_up" --set "evaluation.all_sites_margin=$margin")
  for scope in fleet task cohort; do
    run_job "delay-rate-$rate-$scope" evaluate delay/"$scope"-*.yaml "${options[@]}" --trials "$delay_trial_count" \
      --set "evaluation.stage_holds=[$horizon]"
  done
  run_job "promotion-rate-$rate" evaluate ../good-release.yaml "${options[@]}" --trials "$delay_trial_count" \
    --set "evaluation.stage_timeout=$horizon" --set evaluation.canary_sites_only=true
done
for file in harm/*.yaml ../cohort-regression.yaml; do
  name=$(basename "$file" .yaml)
  case $name in
    fleet-x1.5 | cohort-regression) trial_count=1000 ;;
    *) trial_count=200 ;;
  esac
  run_job "harm-$name" evaluate "$file" --trials "$trial_count" --trials-per-fleet 100 --set evaluation.canary_sites_only=true
done
# The counts of a scenario's parts add up.
for file in good/*.yaml; do
  name=$(basename "$file" .yaml)
  case $name in
    standard) part_count=16 ;;
    all-sites | all-stages-held | no-nuisance | short-history | *-wide-limits) part_count=4 ;;
    *) part_count=8 ;;
  esac
  for part in $(seq "$part_count"); do
    run_job "good-$name-part-$part" evaluate "$file" --trials 250 --trials-per-fleet 250
  done
done
echo "Shard $shard_index finished at ${SECONDS}s" >&2
