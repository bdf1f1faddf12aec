#!/usr/bin/env python3
"""Runs `one-cell` with one workload of faults, and prints the bystanders' p99 of each second.

usage: measure.py BINARY WORKLOAD [SEED]
"""
import json
import random
import re
import signal
import os
import subprocess
import sys
import tempfile
import threading
import time

MIN_SLICE_SECONDS, MAX_SLICE_SECONDS = 0.002, 0.05
QUIET = (0, 0, 0)


def format_fault(kind, node, start_ms, duration_ms):
    return f'[[faults]]\nkind = "{kind}"\nnode = "europe-1-{node}"\nat = "{start_ms}ms"\nduration = "{duration_ms}ms"\n'


# A workload has its writes per second, its phases and its part of the scenario. A phase has its seconds, and each node's withheld share.
WORKLOADS = {
    'steady': (15000, [(2, QUIET), (7, (.15, 0, 0)), (7, (.35, 0, 0)), (7, (.6, 0, 0)), (7, (.35, .35, 0)), (7, (.35, .15, .15)), (7, (.15, .15, .15))], ''),
    'episodes': (15000, [(2, QUIET)] + [(5, tuple(share * (node == index % 3) for node in range(3))) for index, share in enumerate([.15, .35, .6, .35, .6, .15, .6, .35])], ''),
    'stalls': (25000, [(44, QUIET)], '[stalls]\nperiod = "5s"\nat = "2250ms"\nregion = "europe"\n'),
    'outage': (25000, [(34, QUIET)], format_fault('kill', 'c', 2200, 20000) + format_fault('pause', 'a', 9200, 300)
               + format_fault('pause', 'b', 13200, 600) + format_fault('pause', 'a', 17000, 1000)),
}


def list_node_process_ids(bench_process_id):
    children = subprocess.run(['pgrep', '-a', '-P', str(bench_process_id)], capture_output=True, text=True, check=True).stdout.splitlines()
    return [int(line.split()[0]) for line in sorted(children, key=lambda line: line.split(' ', 1)[1])]


def withhold_cpu(process_id, node_index, phases, phase_end, seed):
    generator = random.Random(f'{seed}/{node_index}')
    for seconds, shares in phases:
        time.sleep(max(0, phase_end - time.time()))
        phase_end, share = phase_end + seconds, shares[node_index]
        while share:
            running_seconds = generator.expovariate(share / (1 - share) * 2 / (MIN_SLICE_SECONDS + MAX_SLICE_SECONDS))
            if time.time() + running_seconds >= phase_end:
                break
            time.sleep(running_seconds)
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(generator.uniform(MIN_SLICE_SECONDS, MAX_SLICE_SECONDS))
            os.kill(process_id, signal.SIGCONT)


def run_bench(binary, workload, seed, directory):
    writes_per_second, phases, faults = WORKLOADS[workload]
    with open(f'{directory}/scenario.toml', 'w') as scenario:
        scenario.write(f'base = "one-cell"\nwarmup = "3s"\nduration = "{sum(seconds for seconds, _ in phases)}s"\nfault_exemptions = false\n'
                       '[population]\nplayer_count = 100000\nactive_player_count = 100000\nlisting_count = 50000\n'
                       f'[background]\nwrites_per_second = {writes_per_second}\n{faults}')
    with subprocess.Popen([binary, 'bench', scenario.name, f'--seed={seed}', '--one-replica', '--windows', f'--report={directory}/report.json'],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, 'TZ': 'UTC'}) as bench:
        for line in bench.stdout:
            if match := re.search(r'from (\d+):(\d+):([\d.]+)', line):
                started_at = time.time() // 86400 * 86400 + int(match[1]) * 3600 + int(match[2]) * 60 + float(match[3])
                for index, process_id in enumerate(list_node_process_ids(bench.pid)):
                    threading.Thread(target=withhold_cpu, args=(process_id, index, phases, started_at, seed)).start()
    with open(f'{directory}/report.json') as report:
        return json.load(report)


def main():
    binary, workload, seed = (sys.argv[1:] + ['1'])[:3]
    with tempfile.TemporaryDirectory() as directory:
        report = run_bench(binary, workload, seed, directory)
    writes, reads = ([round(window[f'bystander_{kind}_p99_ms']) for window in report['windows']] for kind in ('write', 'read'))
    latencies = list(map(max, writes, reads))
    print(f"{workload}: worst={max(latencies)} over_75={sum(value > 75 for value in latencies)} over_150={sum(value > 150 for value in latencies)}",
          f"elections={report['election_count']} violations={report['violation_count']} valid={report['valid']}\n ",
          *(f'{write}/{read}' if read > write else write for write, read in zip(writes, reads)))


main()
