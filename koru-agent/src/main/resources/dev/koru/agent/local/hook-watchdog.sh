#!/usr/bin/env bash
# Reverts to KORU_MODEL_DIGEST when standard input closes or the latest deadline passes.
# Arguments: TIMEOUT_SECONDS ACTIVATE_ARGUMENT_COUNT ACTIVATE_ARGUMENT... SAFE_STOP_ARGUMENT...
# Input lines: DEADLINE_MILLIS (CLOCK_BOOTTIME) HOOK_PROCESS_GROUP_ID (0 if no hook runs)

# A service manager or a terminal signals the whole group, and the revert must outlive the agent.
trap '' TERM INT HUP

timeout_seconds=$1
activate=("${@:3:$2}")
safe_stop=("${@:$2+3}")

wait_for_agent_failure() {
  local uptime fragment line=
  read -r deadline_millis hook_group_id || return
  while read -r uptime _ </proc/uptime && ((10#${uptime/./}0 < deadline_millis)); do
    if IFS= read -r -t 0.2 fragment; then
      line+=$fragment
      deadline_millis=${line% *}
      hook_group_id=${line#* }
      line=
    elif (($? > 128)); then
      line+=$fragment
    else
      return
    fi
  done
}

# Unlike timeout(1), which forwards SIGTERM, this leaves the signal ignored in the hook.
run_hook() (
  set -m
  "$@" </dev/null &
  hook_id=$!
  { sleep "$timeout_seconds" && kill -KILL -- "-$hook_id"; } &
  timer_id=$!
  set +m
  trap 'disown -a; kill -KILL -- "-$timer_id" 2>/dev/null' EXIT
  wait "$hook_id"
)

is_model_intact() {
  if [[ -d $KORU_MODEL_PATH ]]; then
    (cd "$KORU_MODEL_PATH" && sha256sum --check --strict --status .koru-release.sha256)
  else
    [[ $(sha256sum <"$KORU_MODEL_PATH") == "$KORU_MODEL_DIGEST "* ]]
  fi
}

wait_for_agent_failure
if ((hook_group_id > 1)); then
  kill -KILL -- "-$hook_group_id" 2>/dev/null
fi
if [[ -z $KORU_MODEL_DIGEST ]] || ! is_model_intact || ! run_hook "${activate[@]}"; then
  KORU_REASON="the agent failed and the revert did not succeed" run_hook "${safe_stop[@]}"
fi
