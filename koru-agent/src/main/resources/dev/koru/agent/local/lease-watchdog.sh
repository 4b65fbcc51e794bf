#!/usr/bin/env bash
# Resumes the parent process when a timeout passes without a further line, and kills it if it stays silent.
# Input lines: TIMEOUT_SECONDS

read -r timeout_seconds || exit
while true; do
  read -r -t "$timeout_seconds" timeout_seconds && continue
  (($? > 128)) || exit
  # In the background, because the reader of the log may have stalled.
  echo "The agent is frozen at the end of its lease. Sending it SIGCONT, and SIGKILL if it stays frozen." >&2 &
  kill -CONT "$PPID"
  read -r -t 0.7 timeout_seconds && continue
  (($? > 128)) && kill -KILL "$PPID"
  exit
done
