#!/usr/bin/env bash
# Reverts to KORU_MODEL_DIGEST when standard input closes or the latest deadline passes.
# Arguments: TIMEOUT_SECONDS ACTIVATE_ARGUMENT_COUNT ACTIVATE_ARGUMENT... SAFE_STOP_ARGUMENT...
# Input lines: DEADLINE_MILLIS (CLOCK_BOOTTIME) FINGERPRINT (or "none")

shopt -s globstar dotglob nullglob

timeout_seconds=$1
activate=("${@:3:$2}")
safe_stop=("${@:$2+3}")

wait_for_agent_failure() {
  local uptime fragment line=
  read -r deadline_millis fingerprint || return
  # A line that was written before the deadline counts, however late this process runs.
  while read -r uptime _ </proc/uptime && { ((10#${uptime/./}0 < deadline_millis)) || read -r -t 0; }; do
    if IFS= read -r -t 0.2 fragment; then
      line+=$fragment
      deadline_millis=${line%% *}
      fingerprint=${line##* }
      line=
    elif (($? > 128)); then
      line+=$fragment
    else
      return
    fi
  done
}

# A service manager can signal every process, including the hook. That is no failure of the model.
activate_model() {
  for _ in 1 2 3; do
    run_hook_until_alone "$timeout_seconds" "$timeout_seconds" KILL_PROGRAMS "${activate[@]}"
    case $? in
      0) return 0 ;;
      129 | 130 | 143) ;;
      *) break ;;
    esac
  done
  return 1
}

# As in ModelFingerprints. Reading the content of a large model would exceed the lease.
is_model_unchanged() {
  local inode size seconds time_of_day index sum=0 paths=("$KORU_MODEL_PATH" "$KORU_MODEL_PATH"/**/*)
  # Not every "stat" accepts a precision for %Z, so the nanoseconds come from %z.
  while read -r inode size seconds _ time_of_day _; do
    ((sum += inode + size + seconds * 1000000000 + 10#${time_of_day#*.}))
  done < <(
    # The paths of a large release exceed the limit on the arguments of one command.
    for ((index = 0; index < ${#paths[@]}; index += 1000)); do
      stat -c '%i %s %Z %z' -- "${paths[@]:index:1000}"
    done
  )
  [[ $sum == "$fingerprint" ]]
}

is_model_intact() {
  if [[ -d $KORU_MODEL_PATH ]]; then
    (cd "$KORU_MODEL_PATH" && sha256sum --check --strict --status .koru-release.sha256)
  else
    [[ $(sha256sum <"$KORU_MODEL_PATH") == "$KORU_MODEL_DIGEST "* ]]
  fi
}

# Kills the unfinished runs of "activate" and "preload", also if their supervisors are dead. The agent deletes their records.
kill_other_runs() {
  local record run_id start_ticks failure_policy
  local -a records
  list_run_records '*'
  for record in "${records[@]}"; do
    IFS=. read -r _ run_id start_ticks failure_policy < <(echo "${record##*/}")
    if [[ $run_id != "$KORU_HOOK_RUN_ID" && $failure_policy != KEEP_RUNNING ]]; then
      kill_run "$run_id" "$start_ticks" "$failure_policy"
    fi
  done
}

stop_robot() {
  local delay_seconds
  for delay_seconds in 2 2 0; do
    KORU_REASON="the agent failed and the revert did not succeed" \
      run_hook "$timeout_seconds" KEEP_RUNNING "${safe_stop[@]}" && return
    sleep "$delay_seconds"
  done
}

wait_for_agent_failure
kill_other_runs
{ [[ -n $KORU_MODEL_DIGEST ]] && { is_model_unchanged || is_model_intact; } && activate_model; } || stop_robot
delete_own_record
