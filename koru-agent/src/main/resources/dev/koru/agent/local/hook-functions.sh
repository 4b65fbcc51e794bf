#!/usr/bin/env bash
# Precedes hook-supervisor.sh and hook-watchdog.sh. Timeouts and kills use only builtins, because the implementations of
# "timeout" differ in which processes they signal.

# Has a line "PROCESS_ID START_TIME" for each survivor: a program of a killed or failed "activate" that could not be
# killed, because it runs as another user. HookRunner appends to it too.
survivor_file=hook-survivors.$KORU_COMPONENT

# Sets "fields" to those that follow the name in the file "stat" of process $1: the state at index 0, the parent at 1, the
# process group at 2 and the start time at 19.
read_stat_fields() {
  local stat=
  read -r -d '' stat <"/proc/$1/stat"
  # shellcheck disable=SC2206
  fields=(${stat##*) })
  [[ -n $stat ]]
}

# As in ProcessTrees: sets "run_id" to that of process $1, or returns 1. A limit equal to "inherited_limit" is no id.
read_run_id() {
  local limits=
  read -r -d '' limits <"/proc/$1/limits"
  if [[ $limits =~ Max\ file\ locks\ +([0-9]{19}) && ${BASH_REMATCH[1]} != "$inherited_limit" ]]; then
    run_id=${BASH_REMATCH[1]}
    return 0
  fi
  while read -r -d '' run_id; do
    if [[ $run_id == KORU_HOOK_RUN_ID=* ]]; then
      run_id=${run_id#*=}
      return 0
    fi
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

# Extends "members" by their descendants, the process groups that they lead and the processes since "start_time" that
# share one of their "run_ids", and kills them all. They are stopped first, so that none forks or is reparented unseen.
# With the failure policy KILL_PROGRAMS in $1, it records the survivors.
kill_members() {
  local directory process_id run_id inherited_limit found_member=1
  local -A parents=()
  inherited_limit=$(ulimit -S -x)
  while ((found_member)); do
    found_member=0
    for directory in /proc/[0-9]*; do
      process_id=${directory#/proc/}
      [[ -z ${members[$process_id]} ]] || continue
      read_stat_fields "$process_id" || continue
      if [[ -n ${members[${fields[1]}]}${members[${fields[2]}]} ]] ||
        { ((fields[19] >= start_time)) && read_run_id "$process_id" && [[ -n ${run_ids[$run_id]} ]]; }; then
        members[$process_id]=1
        parents[$process_id]=${fields[1]}
        if kill -STOP "$process_id"; then
          found_member=1
        elif [[ $1 == KILL_PROGRAMS && -e $directory ]]; then
          echo "$process_id ${fields[19]}" >>"$survivor_file"
        fi
        read_run_id "$process_id" && run_ids[$run_id]=1
      fi
    done
  done
  for process_id in "${!members[@]}"; do
    kill_after_ancestors "$process_id"
  done
}

# As in ProcessTrees: kills process $1 and everything that it has started, unless $1 has exited. $2 is its failure policy.
kill_tree() {
  kill -STOP "$1" || return
  local -A members=(["$1"]=1) run_ids=()
  local -a fields
  read_stat_fields "$1"
  local start_time=${fields[19]}
  kill_members "$2"
} 2>/dev/null

# Kills what an exited hook has left running. Arguments: PROCESS_GROUP_ID RUN_ID
kill_remaining_programs() {
  kill -STOP -- "-$1"
  local -A members=(["$1"]=1) run_ids=(["$2"]=1)
  local -a fields
  read_stat_fields "$BASHPID"
  local start_time=${fields[19]}
  kill_members KILL_PROGRAMS
} 2>/dev/null

has_running_survivor() {
  local process_id start_time
  local -a fields
  while read -r process_id start_time; do
    read_stat_fields "$process_id" && [[ ${fields[0]} != Z && ${fields[19]} == "$start_time" ]] && return 0
  done <"$survivor_file"
  return 1
} 2>/dev/null

# Runs a command in its own process group, and prints its exit code, that group's id and its run id.
wait_for_hook() {
  local uuid run_id
  read -r uuid </proc/sys/kernel/random/uuid
  # 19 decimal digits.
  run_id=$((1 << 62 | 16#${uuid:0:3}${uuid:24}))
  set -m
  (
    # A hook and its programs must not inherit ignored signals. Bash cannot restore those that the agent was started
    # with, as under nohup. The second shell is there because "env" takes a path with "=" for an assignment.
    trap - TERM INT HUP
    export KORU_HOOK_RUN_ID=$run_id
    # Linux does not enforce the limit on file locks, and a program inherits it also if it gets a new environment.
    ulimit -S -x "$run_id" 2>/dev/null
    if env --default-signal true 2>/dev/null; then
      set -- env --default-signal bash -c 'exec -- "$@"' hook "$@"
    fi
    exec -- "$@"
  ) </dev/null >/dev/null &
  set +m
  wait "$!" 2>/dev/null
  echo "$? $! $run_id"
}

# Arguments: TIMEOUT_SECONDS FAILURE_POLICY COMMAND... The policy is one of HookRunner.FailurePolicy.
# Returns the command's exit code, or 137 after killing its process tree at the timeout.
run_hook() (
  exec 3< <(wait_for_hook "${@:3}")
  if ! read -r -t "$1" -u 3 exit_code group_id run_id; then
    kill_tree "$!" "$2"
    exit 137
  fi
  # With 75, a hook declines a switch and has changed nothing.
  if [[ $2 == KILL_PROGRAMS ]] && ((exit_code != 0 && exit_code != 75)); then
    kill_remaining_programs "$group_id" "$run_id"
  fi
  exit "$exit_code"
)

# Like run_hook, but an "activate" that succeeds beside a survivor is repeated after that has exited, because the survivor
# can have undone its switch. Returns 137 if that takes over $1 seconds, which may be "unlimited".
# Arguments: SURVIVOR_TIMEOUT_SECONDS TIMEOUT_SECONDS FAILURE_POLICY COMMAND...
run_hook_until_alone() {
  if [[ $3 == KILL_PROGRAMS && -e $survivor_file ]]; then
    if has_running_survivor; then
      run_hook "${@:2}" || return
      echo "Waiting for programs of an earlier activate hook that cannot be killed. $PWD/$survivor_file lists them." >&2
      SECONDS=0
      while has_running_survivor; do
        [[ $1 == unlimited ]] || ((SECONDS < $1)) || return 137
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
