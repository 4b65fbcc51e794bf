#!/usr/bin/env bash
# Copies standard input to standard error until every writer has closed it. Each step lasts at most a second, so a reader
# that stalls loses output instead of blocking the writers.

# The programs that hooks have started outlive the agent, and would get SIGPIPE without this process.
trap '' TERM INT HUP PIPE
exec 3>&2 2>/dev/null
export LC_ALL=C

while IFS= read -r -N 1 first_byte; do
  if timeout -s KILL 1 printf %s "$first_byte" >&3; then
    timeout -s KILL 1 cat >&3
  else
    timeout -s KILL 1 cat >/dev/null
  fi
done
