#!/bin/bash
# Usage: [PORT=22000] run.sh WORKLOAD OUTPUT_DIRECTORY [FLAG...]
# Builds the node and WORKLOAD, and runs it against a new world of six nodes on the ports from PORT to PORT+53.
set -eu
workload=$1 output_directory=$(realpath -m "$2") port=${PORT:-22000}
run_directory=$(mktemp -d)
process_ids=()
trap 'kill -9 "${process_ids[@]}" 2>/dev/null || true; wait 2>/dev/null; rm -rf "$run_directory"' EXIT
mkdir -p "$output_directory"
cd "$(dirname "$0")"
go build -o "$run_directory/" ../../cmd/sunreach "./$workload"
cd "$run_directory"

format_machines() { echo "127.0.0.1:$1@a,127.0.0.1:$(($1 + 10))@b,127.0.0.1:$(($1 + 20))@c"; }
"./$workload" -print-catalog >catalog.toml
./sunreach init --directory world --catalog catalog.toml --region "europe=$(format_machines "$port")" --region "oceania=$(format_machines $((port + 30)))" >/dev/null
for node in world/nodes/*; do
  ./sunreach node --config "$node/node.toml" 2>"$output_directory/$(basename "$node").log" &
  process_ids+=($!)
done
export SUNREACH_DIRECTORY=world
./sunreach status --wait 1m >/dev/null
"./$workload" -world world -output "$output_directory" -port "$port" -pids "${process_ids[*]}" "${@:3}"
./sunreach audit | tee "$output_directory/audit.txt" | tail -1
exit "${PIPESTATUS[0]}"
