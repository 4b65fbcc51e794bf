#!/usr/bin/env bash
# Precedes hook-supervisor.sh and hook-watchdog.sh. Timeouts and kills use only builtins, because the implementations of
# "timeout" differ in which processes they signal.

# Has a line "PROCESS_ID START_TIME" for each survivor: a program of a killed or failed "activate" that could not be
# killed, because it runs as another user. HookRunner appends to it too.
survivor_file=hook-survivors.$KORU_COMPONENT

# The processes of this supervisor or watchdog that wait for the current one. Its kills omit them.
ancestor_ids=" $$ "

# Sets "fields" to those that follow the name in the file "stat" of process $1: the state at index 0, the parent at 1, the
# process group at 2 and the start time at 19.
read_stat_fields() {
  local stat=
  read -r -d '' stat <"/proc/$1/stat"
  # shellcheck disable=SC2206
  fields=(${stat##*) })
  [[ -n $stat ]]
}

# As in ProcessTrees: returns 0 if process $1 has the run id $2.
has_run_id() {
  local content=
  read -r -d '' content <"/proc/$1/limits"
  [[ $content =~ Max\ file\ locks\ +$2 ]] && return 0
  while read -r -d '' content; do
    [[ $content != "KORU_HOOK_RUN_ID=$2" ]] || return 0
  done <"/proc/$1/environ"
  return 1
}

# Kills process $1 after its ancestors in "parents". A death can orphan a process group, which the kernel then continues,
# so a script that ignores SIGHUP would otherwise run its next command.
kill_after_ancestors() {
  local parent_id=${parents[$1]}
  [[ -z $parent_id || -z ${members[$parent_id]} ]] || kill_after_ancestors "$parent_id"
  kill -KILL "$1"
}

# As in ProcessTrees: kills the processes with the run id, their descendants and the process groups that they lead. They
# are stopped first, so that none forks or is reparented unseen. With the policy KILL_PROGRAMS, it records the survivors.
# Arguments: RUN_ID START_TICKS FAILURE_POLICY [PROCESS_GROUP_ID]
kill_run() {
  local directory process_id empty_scan_count=0
  local -a fields
  local -A members=() parents=() excluded=()
  for process_id in $ancestor_ids $BASHPID; do
    excluded[$process_id]=1
  done
  if [[ -n $4 ]]; then
    kill -STOP -- "-$4"
    members[$4]=1
  fi
  while ((empty_scan_count++ < 2)); do
    for directory in /proc/[0-9]*; do
      process_id=${directory#/proc/}
      [[ -z ${members[$process_id]}${excluded[$process_id]} ]] || continue
      read_stat_fields "$process_id" || continue
      if ((fields[19] < $2)); then
        excluded[$process_id]=1
      elif [[ -n ${members[${fields[1]}]}${members[${fields[2]}]} ]] || has_run_id "$process_id" "$1"; then
        members[$process_id]=1
        parents[$process_id]=${fields[1]}
        if kill -STOP "$process_id" || [[ ! -e $directory ]]; then
          empty_scan_count=0
        elif [[ $3 == KILL_PROGRAMS ]]; then
          echo "$process_id ${fields[19]}" >>"$survivor_file"
        fi
      fi
    done
  done
  for process_id in "${!members[@]}"; do
    kill_after_ancestors "$process_id"
  done
} 2>/dev/null

# Arguments: FAILURE_POLICY [PROCESS_GROUP_ID]
kill_own_run() {
  kill_run "$KORU_HOOK_RUN_ID" "$run_start_ticks" "$@"
}

# Returns the exit code $1 of a child process. If a signal has ended that, its descendants have no supervisor, so they are
# killed first. $2 is the failure policy.
kill_own_run_after_signal() {
  if (($1 > 128 && $1 <= 192)); then
    kill_own_run "$2"
  fi
  return "$1"
}

# As in HookRunRecords: sets "records" to the files of the unfinished runs whose id matches the pattern $1.
list_run_records() {
  local prefix record
  records=()
  for prefix in $KORU_RUN_RECORD_PREFIXES; do
    # shellcheck disable=SC2231
    for record in "$prefix".$1.*; do
      [[ ! -O $record || -L $record ]] || records+=("$record")
    done
    # The later prefixes are on a disk, which can hang.
    ((${#records[@]} == 0)) || break
  done
}

# Marks the run as finished, so that the watchdog and the next agent keep the programs that it has left running.
delete_own_record() {
  local -a records
  list_run_records "$KORU_HOOK_RUN_ID"
  rm -f -- "${records[@]}"
} 2>/dev/null

has_running_survivor() {
  local process_id start_time
  local -a fields
  while read -r process_id start_time; do
    read_stat_fields "$process_id" && [[ ${fields[0]} != Z && ${fields[19]} == "$start_time" ]] && return 0
  done <"$survivor_file"
  return 1
} 2>/dev/null

# Runs a command in its own process group, and prints its exit code and that group's id.
wait_for_hook() {
  set -m
  (
    # A hook and its programs must not inherit ignored signals. Bash cannot restore those that the agent was started
    # with, as under nohup. The second shell is there because "env" takes a path with "=" for an assignment.
    trap - TERM INT HUP
    unset KORU_RUN_RECORD_PREFIXES
    # Linux does not enforce the limit on file locks, and a program inherits it also if it gets a new environment.
    ulimit -S -x "$KORU_HOOK_RUN_ID" 2>/dev/null
    if env --default-signal true 2>/dev/null; then
      set -- env --default-signal bash -c 'exec -- "$@"' hook "$@"
    fi
    exec -- "$@"
  ) </dev/null >/dev/null &
  set +m
  wait "$!" 2>/dev/null
  echo "$? $!"
}

# The subshell of run_hook, with the same arguments and result.
enforce_timeout() {
  local exit_code group_id
  exec 3< <(wait_for_hook "${@:3}")
  if read -r -t "$1" -u 3 exit_code group_id; then
    # With 75, a hook declines a switch and has changed nothing.
    if [[ $2 == KILL_PROGRAMS ]] && ((exit_code != 0 && exit_code != 75)); then
      kill_own_run "$2" "$group_id"
    fi
  else
    # The pipe closes early only if a signal has killed wait_for_hook.
    exit_code=$(($? > 128 ? 124 : 137))
    kill_own_run "$2"
  fi
  return "$exit_code"
}

# Arguments: TIMEOUT_SECONDS FAILURE_POLICY COMMAND... The policy is one of HookRunner.FailurePolicy.
# Returns the command's exit code, or 124 after killing its process tree at the timeout.
run_hook() {
  local ancestor_ids="$ancestor_ids $BASHPID"
  (enforce_timeout "$@")
  kill_own_run_after_signal "$?" "$2"
}

# Like run_hook, but an "activate" that succeeds beside a survivor is repeated after that has exited, because the survivor
# can have undone its switch. Returns 124 if that takes over $1 seconds, which may be "unlimited".
# Arguments: SURVIVOR_TIMEOUT_SECONDS TIMEOUT_SECONDS FAILURE_POLICY COMMAND...
run_hook_until_alone() {
  if [[ $3 == KILL_PROGRAMS && -e $survivor_file ]]; then
    if has_running_survivor; then
      run_hook "${@:2}" || return
      echo "Waiting for programs of an earlier activate hook that cannot be killed. $PWD/$survivor_file lists them." >&2
      SECONDS=0
      while has_running_survivor; do
        [[ $1 == unlimited ]] || ((SECONDS < $1)) || return 124
        sleep 0.2
      done
      # The switch has started in time, so the hook must not decline its repetition.
      unset KORU_GRANT_DEADLINE_MILLIS
    fi
    rm -f "$survivor_file" 2>/dev/null
  fi
  run_hook "${@:2}"
}

# A service manager or a terminal signals a whole process group, and a timeout or a revert must outlive the agent.
trap '' TERM INT HUP
read_stat_fields $$
run_start_ticks=${fields[19]}
