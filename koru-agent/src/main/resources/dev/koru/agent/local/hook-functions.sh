#!/usr/bin/env bash
# Precedes hook-supervisor.sh and hook-watchdog.sh. Timeouts and kills use only builtins, because the implementations of
# "timeout" differ in which processes they signal.

# As in ProcessTrees: kills process $1, its descendants and the process groups that they lead, unless $1 has exited.
# They are stopped first, so that none forks or is reparented unseen.
kill_tree() {
  kill -STOP "$1" || return
  local -A members=(["$1"]=1)
  local file stat process_id found_member=1
  local -a fields
  while ((found_member)); do
    found_member=0
    for file in /proc/[0-9]*/stat; do
      stat=
      read -r -d '' stat <"$file"
      process_id=${stat%% *}
      # The fields after the parenthesized name are the state, the parent and the process group.
      # shellcheck disable=SC2206
      fields=(${stat##*) })
      if [[ -n $stat && -z ${members[$process_id]} && -n ${members[${fields[1]}]}${members[${fields[2]}]} ]]; then
        members[$process_id]=1
        kill -STOP "$process_id" && found_member=1
      fi
    done
  done
  kill -KILL "${!members[@]}"
} 2>/dev/null

# Runs a command in its own process group, and prints its exit code.
wait_for_hook() {
  set -m
  (
    # A hook and its programs must not inherit ignored signals. Bash cannot restore those that the agent was started
    # with, as under nohup. The second shell is there because "env" takes a path with "=" for an assignment.
    trap - TERM INT HUP
    if env --default-signal true 2>/dev/null; then
      set -- env --default-signal bash -c 'exec -- "$@"' hook "$@"
    fi
    exec -- "$@"
  ) </dev/null >/dev/null &
  set +m
  wait "$!" 2>/dev/null
  echo "$?"
}

# Arguments: TIMEOUT_SECONDS COMMAND... Returns the command's exit code, or 137 after killing its process tree at the timeout.
run_hook() (
  exec 3< <(wait_for_hook "${@:2}")
  read -r -t "$1" -u 3 exit_code && exit "$exit_code"
  kill_tree "$!"
  exit 137
)

# A service manager or a terminal signals a whole process group, and a timeout or a revert must outlive the agent.
trap '' TERM INT HUP
