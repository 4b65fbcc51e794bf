#!/usr/bin/env bash
# Measures the tables of docs/gate-results.md. Each job writes NAME.json, and NAME.log with its trials' decisions.
# Jobs that have a result file are skipped, so an interrupted run can be resumed.
# The parts NAME.1, NAME.2, ... of a long job are independent samples of one row.
#
# JOB_PATTERN      a regular expression that selects jobs by name
# SHARD            I/N runs every N-th selected job, starting with the I-th (from 0), for N machines
# TRACE_DIRECTORY  adds a job for each recorded trace in this directory (docs/scenarios.md)
# TRIAL_PERCENT    scales all trial counts
# KORU_LIBRARY_DIRECTORY  the lib directory of an installed koru; by default, this checkout is built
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
jobs=()
cd "$(dirname "${BASH_SOURCE[0]}")/../scenarios/gate"

if [[ -z ${KORU_LIBRARY_DIRECTORY:-} ]]; then
  ../../koru --version >&2
fi
library_directory=${KORU_LIBRARY_DIRECTORY:-../../koru-cli/target/lib}

# Arguments: NAME, then those of `koru gate`.
add_job() {
  local name=$1 result=$output_directory/$1.json checksum IFS=$'\t'
  shift
  if [[ $name =~ ${JOB_PATTERN:-.} ]] && ((job_count++ % shard_count == shard_index)) && [[ ! -s $result ]]; then
    IFS=' ' read -r checksum _ < <(cksum <<<"$name")
    set -- "$result" gate "$@" --seed $((seed + checksum)) --json
    jobs+=("$*")
  fi
}

scale_count() {
  echo $((($1 * ${TRIAL_PERCENT:-100} + 99) / 100))
}

# Arguments: NAME FILE TRIALS TRIALS_PER_FLEET [KEY=VALUE...]
evaluate_scenario() {
  local name=$1 file=$2 trial_count=$3 trials_per_fleet=$4
  shift 4
  add_job "$name" evaluate "$file" --trials "$(scale_count "$trial_count")" --trials-per-fleet "$trials_per_fleet" \
    --decision-log "$output_directory/$name.log" "${@/#/--set=}"
}

# Arguments: PART_COUNT, then those of evaluate_scenario for one part.
evaluate_parts() {
  local part
  for part in $(seq "$1"); do
    evaluate_scenario "$2.$part" "${@:3}"
  done
}

# Arguments: PART_COUNT NAME_PREFIX DIRECTORY TRIALS TRIALS_PER_FLEET [KEY=VALUE...]
evaluate_directory() {
  local file
  for file in "$3"/*.yaml; do
    evaluate_parts "$1" "$2-$(basename "$file" .yaml)" "$file" "${@:4}"
  done
}

slower='effects=[{metrics: [throughput, totes_moved], factor: 0.98}, {metrics: [cycle_time, grasp_time], factor: 1.02}]'
evaluate_parts 80 life-42000 drawn/good-life.yaml 8 1
evaluate_parts 10 day-twelve-metrics twelve-metrics.yaml 16 8 history.duration=1d evaluation.watch_duration=1d
evaluate_parts 10 day-slower twelve-metrics.yaml 16 8 history.duration=1d evaluation.watch_duration=1d "$slower"
week=(fleet.robots=5000 history.duration=1d evaluation.watch_duration=7d)
evaluate_parts 8 week-twelve-metrics twelve-metrics.yaml 40 1 "${week[@]}"
evaluate_parts 8 week-slower twelve-metrics.yaml 40 1 "${week[@]}" "$slower"
evaluate_parts 4 day-thirty-two-metrics thirty-two-metrics.yaml 80 1 "${week[@]}" evaluation.watch_duration=1d
evaluate_parts 12 drawn-harm-42000 drawn/harm.yaml 80 4
evaluate_parts 6 drawn-harm-full-history drawn/harm.yaml 80 10 history.drawn=false
evaluate_parts 2 drawn-harm-2000 drawn/harm.yaml 500 1 fleet.robots=2000
evaluate_parts 6 life-5000 drawn/good-life.yaml 80 1 fleet.robots=5000
evaluate_parts 5 life-2000 drawn/good-life.yaml 200 1 fleet.robots=2000
evaluate_parts 2 life-500 drawn/good-life.yaml 500 1 fleet.robots=500
evaluate_parts 1 life-50 drawn/good-life.yaml 1000 1 fleet.robots=50
evaluate_parts 4 drawn-fleet-x1.5 drawn/fleet-x1.5.yaml 100 4
for robot_count in 42000 5000 500; do
  evaluate_scenario "promotion-$robot_count" drawn/good-life.yaml 240 4 evaluation.watch_duration=0s "fleet.robots=$robot_count"
done

evaluate_directory 2 good good 80 80
evaluate_directory 1 field-good field-good 48 6
evaluate_directory 1 field-harm field-harm 48 6
evaluate_directory 1 small-field-good field-good 200 1 fleet.robots=2000
evaluate_directory 1 small-field-harm field-harm 100 1 fleet.robots=2000
evaluate_directory 1 watch watch 100 10
evaluate_directory 1 dense dense 100 10
evaluate_directory 1 harm harm 60 60

for name in bad-release subtle-regression cohort-regression; do
  evaluate_scenario "stage-$name" "../$name.yaml" 400 100
done
evaluate_scenario stage-late-x10 delay/fleet-x10.yaml 400 100 effects.0.onset=10m
evaluate_scenario stage-x10-2000 ../bad-release.yaml 400 10 fleet.robots=2000
evaluate_scenario stage-x10-twelve-metrics twelve-metrics.yaml 400 100 'effects=[{factor: 10}]'
evaluate_parts 3 stage-good-release ../good-release.yaml 400 100

if [[ -n $trace_directory ]]; then
  for file in "$trace_directory"/*.cohorts; do
    evaluate_parts 4 "trace-$(basename "$file" .cohorts)" ../good-release.yaml 120 1 \
      "evaluation.trace=${file%.cohorts}" evaluation.watch_duration=7d
  done
fi

add_job peers compare stage-1-held.yaml delay/*-x{3,10}.yaml --good-trials "$(scale_count 800)" \
  --trials "$(scale_count 60)" --trials-per-fleet 10 --set fleet.drawn=true --set history.duration=1d \
  --set nuisance.lasting_changes.per_week=2 --set 'evaluation.stage_holds=[4h]'

# Each job uses all cores. Three at a time keep them busy while one waits for its last trials.
((${#jobs[@]} == 0)) || printf '%s\n' "${jobs[@]}" |
  "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms2g \
    -cp "$library_directory/*:$library_directory/tools/*" ../../benchmarks/RunGateJobs.java 3
