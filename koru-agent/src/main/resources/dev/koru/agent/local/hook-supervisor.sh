#!/usr/bin/env bash
# Runs one hook, and enforces its timeout even if the agent's process group is killed or stopped.
# Arguments: TIMEOUT_SECONDS FAILURE_POLICY COMMAND...

set -m
run_hook_until_alone unlimited "$@" &
set +m
wait "$!"
