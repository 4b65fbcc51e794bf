#!/usr/bin/env bash
# Copies standard input to standard error until every writer has closed it. The copying process is never interrupted. While
# it is blocked or fails, a second one discards the input, so that a reader that stalls does not block the writers.

# The programs that hooks have started outlive the agent, and would get SIGPIPE without this process.
trap '' TERM INT HUP PIPE
exec 3>&2 2>/dev/null 4<&0

# Returns 0 if the process that holds the pipe $1 still runs after $2 seconds.
is_running_after() {
  read -r -u "$1" -t "$2"
  (($? > 128))
}

# Returns 0 if the copier is not runnable, and has not run since the previous call.
is_copier_waiting() {
  local name value previous_state=$copier_state
  copier_state=
  while read -r name value; do
    [[ $name != State: && $name != *ctxt_switches: ]] || copier_state+=$value/
  done <"/proc/$copier_id/status"
  [[ $copier_state == "$previous_state" && $copier_state == [SD]* ]]
}

# Discards the input for a second, and then while the copier waits. Exits at the end of the input.
discard_input() {
  exec 6< <(exec cat <&4 7>&1 >/dev/null)
  local discarder_id=$!
  while is_running_after 6 1 || exit; do
    is_copier_waiting || break
  done
  kill -KILL "$discarder_id"
  printf '\nDropped output of hooks, because the reader of this log did not keep up\n' >&3 &
}

while true; do
  # Unlike "cat", "tee" must not buffer, and no implementation of it splices.
  exec 5< <(exec tee <&4 7>&1 >&3)
  copier_id=$!
  blocked_sample_count=0
  while is_running_after 5 1; do
    read -r -t 0 && ((++blocked_sample_count)) || blocked_sample_count=0
    if is_copier_waiting && ((blocked_sample_count > 1)); then
      discard_input
      blocked_sample_count=0
    fi
  done
  discard_input
done
