#!/usr/bin/env bash
# Measures the tables of docs/gate-results.md. Each job writes NAME.json, and NAME.log with its trials' decisions.
# Jobs that have a result file are skipped, so an interrupted run can be resumed.
# The parts NAME.1, NAME.2, ... of a long job are independent samples of one row.
#
# JOB_PATTERN      a regular expression that selects jobs by name
# SHARD            I/N runs every N-th selected job, starting with the I-th (from 0), for N machines
# TRACE_DIRECTORY  adds a job for each recorded trace in this directory (docs/scenarios.md)
# TRIAL_PERCENT    scales all trial counts
# THREAD_COUNT     threads per job (default: 4); as many jobs run at once as the cores allow
# KORU_LIBRARY_DIRECTORY  the lib directory of an installed koru; by default, this checkout is built
set -euo pipefail
shopt -s extglob

if (($# != 2)) || [[ ! $2 =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: $0 OUTPUT_DIRECTORY SEED" >&2
  exit 2
fi
mkdir -p "$1"
output_directory=$(cd "$1" && pwd)
trace_directory=${TRACE_DIRECTORY:+$(cd "$TRACE_DIRECTORY" && pwd)}
seed=$2
IFS=/ read -r shard_index shard_count <<<"${SHARD:-0/1}"
thread_count=${THREAD_COUNT:-4}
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
    set -- "$result" gate "$@" --seed $((seed + checksum)) --threads "$thread_count" --json
    jobs+=("$*")
  fi
}

scale_count() {
  echo $((($1 * ${TRIAL_PERCENT:-100} + 99) / 100))
}

# Arguments: NAME FILE_PATTERN TRIALS TRIALS_PER_FLEET [KEY=VALUE...]. The files of a job share their histories.
evaluate_scenarios() {
  local name=$1 files trial_count=$3 trials_per_fleet=$4
  mapfile -t files < <(compgen -G "$2" | sort)
  shift 4
  add_job "$name" evaluate "${files[@]}" --trials "$(scale_count "$trial_count")" --trials-per-fleet "$trials_per_fleet" \
    --decision-log "$output_directory/$name.log" "${@/#/--set=}"
}

# Arguments: NAME GOOD_TRIALS TRIALS TRIALS_PER_FLEET, then those of `koru gate compare`.
compare_peers() {
  add_job "$1" compare "${@:5}" --good-trials "$(scale_count "$2")" --trials "$(scale_count "$3")" --trials-per-fleet "$4"
}

compare_peers peers-drawn 1000 128 8 drawn-fleet.yaml drawn/harm.yaml --peer-stages 10m,10m,30m,30m
compare_peers peers-stage-1 2000 60 10 stage-1-held.yaml delay/*-x{3,10}.yaml --set fleet.drawn=true \
  --set history.duration=1d --set nuisance.lasting_changes.per_week=2 --set 'evaluation.stage_holds=[1h]'

evaluate_scenarios promotion-42000 drawn/good-life.yaml 320 16 evaluation.watch_duration=0s
evaluate_scenarios stage "../@(bad-release|subtle-regression|cohort-regression).yaml" 200 100 history.duration=2d
evaluate_scenarios stage-site ../site-regression.yaml 100 10
evaluate_scenarios stage-late-x10 delay/fleet-x10.yaml 200 100 history.duration=2d effects.0.onset=10m
evaluate_scenarios stage-x10-2000 ../bad-release.yaml 200 10 fleet.robots=2000
evaluate_scenarios stage-x10-twelve-metrics twelve-metrics.yaml 200 100 history.duration=2d 'effects=[{factor: 10}]'
evaluate_scenarios watch 'watch/*.yaml' 20 10
evaluate_scenarios dense 'dense/*.yaml' 12 6
evaluate_scenarios drawn-fleet-x1.5 drawn/fleet-x1.5.yaml 100 10
evaluate_scenarios drawn-harm-2000 drawn/harm.yaml 600 4 fleet.robots=2000
evaluate_scenarios life-2000 drawn/good-life.yaml 480 1 fleet.robots=2000
evaluate_scenarios life-500 drawn/good-life.yaml 480 1 fleet.robots=500
evaluate_scenarios life-50 drawn/good-life.yaml 640 1 fleet.robots=50

slower='effects=[{metrics: [throughput, totes_moved], factor: 0.98}, {metrics: [cycle_time, grasp_time], factor: 1.02}]'
day=(fleet.robots=2000 history.duration=1d evaluation.watch_duration=1d)
evaluate_scenarios twelve-metrics twelve-metrics.yaml 300 4 "${day[@]}"
evaluate_scenarios twelve-metrics-slower twelve-metrics.yaml 300 4 "${day[@]}" "$slower"
evaluate_scenarios drawn-slower drawn-fleet.yaml 100 4 "${day[@]}" 'effects=[{metrics: [throughput], factor: 0.98}]'
evaluate_scenarios small-field-good 'field-good/*.yaml' 20 2 fleet.robots=2000
evaluate_scenarios outages-and-surges 'field-good/@(cohort-outages|task-surge).yaml' 300 4 fleet.robots=2000 evaluation.watch_duration=0s
evaluate_scenarios small-field-harm 'field-harm/*.yaml' 20 2 fleet.robots=2000
evaluate_scenarios field-good 'field-good/*.yaml' 8 8 evaluation.watch_duration=2h
evaluate_scenarios good 'good/*.yaml' 12 12 history.duration=6h 'evaluation.stage_holds=[1h]' evaluation.last_stage=1
evaluate_scenarios million-robots million-robots.yaml 4 4 history.duration=6h
if [[ -n $trace_directory ]]; then
  for file in "$trace_directory"/*.cohorts; do
    evaluate_scenarios "trace-$(basename "$file" .cohorts)" ../good-release.yaml 48 1 \
      "evaluation.trace=${file%.cohorts}" evaluation.watch_duration=7d
  done
fi
evaluate_scenarios thirty-two-metrics thirty-two-metrics.yaml 100 4 "${day[@]}"
evaluate_scenarios life-5000 drawn/good-life.yaml 300 1 fleet.robots=5000
evaluate_scenarios field-harm 'field-harm/*.yaml' 4 4
evaluate_scenarios harm 'harm/!(late-*).yaml' 20 20 history.duration=1d

for part in {1..480}; do
  evaluate_scenarios "life-42000.$part" drawn/good-life.yaml 1 1
done
for part in {1..120}; do
  evaluate_scenarios "twelve-42000.$part" twelve-metrics.yaml 4 4 "${day[@]:1}"
  evaluate_scenarios "twelve-42000-slower.$part" twelve-metrics.yaml 4 4 "${day[@]:1}" "$slower"
done

((${#jobs[@]} == 0)) || printf '%s\n' "${jobs[@]}" |
  "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms2g \
    -cp "$library_directory/*:$library_directory/tools/*" ../../benchmarks/RunGateJobs.java \
    $((($(nproc) + thread_count - 1) / thread_count))
