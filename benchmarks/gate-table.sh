#!/usr/bin/env bash
# Measures the tables of docs/gate-results.md. Each job writes NAME.json, and NAME.log with its trials' decisions.
# Jobs that have a result are skipped. The parts NAME.1, NAME.2, ... of a long job are independent samples of one row.
#
# JOB_PATTERN      a regular expression that selects jobs by name
# SHARD            I/N runs every N-th selected job, starting with the I-th (from 0), for N machines
# TRACE_DIRECTORY  adds a job for each recorded trace in this directory (docs/scenarios.md)
# TRIAL_PERCENT    scales all trial counts
# KORU_COMMAND     the absolute path of an installed koru
set -euo pipefail

if (($# != 2)) || [[ ! $2 =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: $0 OUTPUT_DIRECTORY SEED" >&2
  exit 2
fi
mkdir -p "$1"
output_directory=$(cd "$1" && pwd)
trace_directory=${TRACE_DIRECTORY:+$(cd "$TRACE_DIRECTORY" && pwd)}
seed=$2
IFS=/ read -r shard_index shard_count <<<"${SHARD:-0/1}"
job_count=0
exit_code=0
cd "$(dirname "${BASH_SOURCE[0]}")/../scenarios/gate"

# Arguments: NAME, then those of `koru gate`.
run_job() {
  local name=$1 result=$output_directory/$1.json checksum
  shift
  if [[ $name =~ ${JOB_PATTERN:-.} ]] && ((job_count++ % shard_count == shard_index)) && [[ ! -s $result ]]; then
    echo "Running $name at ${SECONDS}s" >&2
    read -r checksum _ < <(cksum <<<"$name")
    "${KORU_COMMAND:-../../koru}" gate "$@" --seed $((seed + checksum)) --json >"$result" || exit_code=1
  fi
}

scale_count() {
  echo $((($1 * ${TRIAL_PERCENT:-100} + 99) / 100))
}

# Arguments: NAME FILE TRIALS TRIALS_PER_FLEET [KEY=VALUE...]
evaluate_scenario() {
  local name=$1 file=$2 trial_count=$3 trials_per_fleet=$4
  shift 4
  run_job "$name" evaluate "$file" --trials "$(scale_count "$trial_count")" --trials-per-fleet "$trials_per_fleet" \
    --decision-log "$output_directory/$name.log" "${@/#/--set=}"
}

# Arguments: PART_COUNT, then those of evaluate_scenario for one part.
evaluate_parts() {
  local part
  for part in $(seq "$1"); do
    evaluate_scenario "$2.$part" "${@:3}"
  done
}

# Arguments: NAME_PREFIX DIRECTORY TRIALS TRIALS_PER_FLEET [KEY=VALUE...]
evaluate_directory() {
  local file
  for file in "$2"/*.yaml; do
    evaluate_scenario "$1-$(basename "$file" .yaml)" "$file" "${@:3}"
  done
}

run_job peers compare stage-1-held.yaml delay/*-x{3,10}.yaml --good-trials "$(scale_count 1500)" \
  --trials "$(scale_count 200)" --trials-per-fleet 10 --set fleet.drawn=true --set history.duration=1d \
  --set nuisance.lasting_changes.per_week=2 --set 'evaluation.stage_holds=[8h]'

evaluate_parts 24 life-42000 drawn/good-life.yaml 48 1
evaluate_parts 15 life-twelve-metrics twelve-metrics.yaml 32 1 history.duration=1d evaluation.watch_duration=7d
evaluate_parts 15 life-slower twelve-metrics.yaml 32 1 history.duration=1d evaluation.watch_duration=7d \
  'effects=[{metrics: [throughput, totes_moved], factor: 0.98}, {metrics: [cycle_time, grasp_time], factor: 1.02}]'
evaluate_parts 10 day-thirty-two-metrics thirty-two-metrics.yaml 32 4 history.duration=1d evaluation.watch_duration=1d
evaluate_parts 6 drawn-harm-42000 drawn/harm.yaml 200 4
evaluate_scenario drawn-harm-2000 drawn/harm.yaml 1200 1 fleet.robots=2000
evaluate_parts 3 life-5000 drawn/good-life.yaml 300 1 fleet.robots=5000
for robot_count in 2000 500 50; do
  evaluate_scenario "life-$robot_count" drawn/good-life.yaml 1000 1 "fleet.robots=$robot_count"
done
evaluate_scenario drawn-promotion drawn/good-life.yaml 300 2 evaluation.watch_duration=0s
evaluate_scenario drawn-fleet-x1.5 drawn/fleet-x1.5.yaml 600 4

evaluate_directory good good 600 50
evaluate_directory field-good field-good 300 4
evaluate_directory field-harm field-harm 100 4
evaluate_directory small-field-good field-good 300 1 fleet.robots=2000
evaluate_directory small-field-harm field-harm 300 1 fleet.robots=2000
evaluate_directory watch watch 200 10
evaluate_directory dense dense 200 10
evaluate_directory harm harm 200 50

for name in good-release bad-release subtle-regression cohort-regression; do
  evaluate_scenario "stage-$name" "../$name.yaml" 600 50
done
evaluate_scenario stage-late-x10 delay/fleet-x10.yaml 600 50 effects.0.onset=10m
evaluate_scenario stage-x10-2000 ../bad-release.yaml 600 10 fleet.robots=2000
evaluate_scenario stage-x10-twelve-metrics twelve-metrics.yaml 600 50 'effects=[{factor: 10}]'

if [[ -n $trace_directory ]]; then
  for file in "$trace_directory"/*.cohorts; do
    evaluate_scenario "trace-$(basename "$file" .cohorts)" ../good-release.yaml 600 1 \
      "evaluation.trace=${file%.cohorts}" evaluation.watch_duration=7d
  done
fi
echo "Finished at ${SECONDS}s" >&2
exit "$exit_code"
