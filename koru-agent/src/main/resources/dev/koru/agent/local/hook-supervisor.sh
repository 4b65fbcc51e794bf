#!/usr/bin/env bash
# Runs one hook, and enforces its timeout even if the agent's process group is killed or stopped.
# Arguments: TIMEOUT_SECONDS FAILURE_POLICY COMMAND...
# Input: one line, which allows the start

read -r || exit
set -m
{
  run_hook_until_alone unlimited "$@"
  exit_code=$?
  delete_own_record
  exit "$exit_code"
} &
set +m
wait "$!" 2>/dev/null
kill_own_run_after_signal "$?" "$2"
