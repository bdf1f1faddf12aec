#!/usr/bin/env bash
# Usage, as root: run-candidates.sh ROUTER CANDIDATES_BINARY CANDIDATE CONNECTION_COUNT [ROUTER_FLAG...]
set -euo pipefail
router=$1 flags=("$2" -candidate "$3" -connections "$4") prefix=lossy$$
shift 4
exec 3< <(exec "$router" -prefix "$prefix" "$@")
router_pid=$!
trap 'kill "$router_pid"; wait' EXIT
read -r -u 3 _
kill -USR2 "$router_pid"
ip netns exec "$prefix-2" "${flags[@]}" -listen &
receiver_pid=$!
sleep 0.1
ip netns exec "$prefix-1" "${flags[@]}"
wait "$receiver_pid"
