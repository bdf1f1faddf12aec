#!/usr/bin/env bash
# Usage, as root: run-world.sh ROUTER NODE_BINARY BENCH_BINARY backlog|steady OUTPUT_DIRECTORY [ROUTER_FLAG...]
# Runs a scenario on two regions of three nodes, with the router between them.
# With HOST_ALGORITHM=1 the nodes do not select BBR. BENCH_FLAGS are passed to the benchmark.
set -euo pipefail
router=$1 node=$2 bench=$3 scenario=$4 output=$5
shift 5
prefix=lossy$$ world=$(mktemp -d) node_pids=()
mkdir -p "$output"
"$router" -prefix "$prefix" "$@" >"$output/router.log" 2>&1 &
router_pid=$!
trap 'kill -KILL "${node_pids[@]}"; kill "$router_pid"; wait; rm -rf "$world"' EXIT
until grep -q ready "$output/router.log"; do kill -0 "$router_pid" && sleep 0.2; done

scenario_file=$(dirname "$0")/$scenario.toml
"$bench" bench "$scenario_file" --print-catalog >"$world/catalog.toml"
"$node" init --directory "$world/world" --catalog "$world/catalog.toml" \
	--region europe=10.99.1.1,10.99.1.2,10.99.1.3 --region oceania=10.99.2.1,10.99.2.2,10.99.2.3 >/dev/null
for directory in "$world"/world/nodes/*; do
	name=$(basename "$directory") namespace=$prefix-2
	[[ $name == oceania* ]] || namespace=$prefix-1
	sed -i '/^monitoring_address/d' "$directory/node.toml"
	sed -i -E "s/^(peer|grpc|http)_address = .*//" "$directory/node.toml"
	[[ -z ${HOST_ALGORITHM:-} ]] || sed -i '1i use_host_congestion_control = true' "$directory/node.toml"
	GOMAXPROCS=4 ip netns exec "$namespace" "$node" node --config "$directory/node.toml" >"$output/$name.log" 2>&1 &
	node_pids+=($!)
done

start_at=$(($(date +%s) + 35))
signal_router_at() { sleep "$(awk "BEGIN { print $((start_at + $1)) - $(date +%s.%N) }")" && kill "-$2" "$router_pid"; }
{
	signal_router_at -5 USR2
	if [[ $scenario == backlog ]]; then signal_router_at 10 USR1 && signal_router_at 50 USR1; fi
} &
# shellcheck disable=SC2086
GOMAXPROCS=4 ip netns exec "$prefix-0" "$bench" bench "$scenario_file" --profile "$world/world/client.toml" \
	--start-at "$start_at" --windows --report "$output/report.json" ${BENCH_FLAGS:-} 2>&1 | tee "$output/bench.log"
