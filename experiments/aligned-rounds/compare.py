#!/usr/bin/env python3
"""Usage: compare.py EXECUTABLE 'SWITCHES|SWITCHES...' REPEAT_COUNT SCENARIO [BENCH_ARGUMENT...]"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

STEP_SECONDS = 2
SETTLING_SECONDS = 0.4
DAY_SECONDS = 86400


def read_usage(process_ids: list[str]) -> tuple[float, int, float]:
    """Returns the processes' CPU seconds and context switches, and the current time."""
    rows = [path.read_text().split() for pid in process_ids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(row[0]) for row in rows) / 1e9, sum(int(row[2]) for row in rows), time.time()


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.time()))


def wait_for_start_time(bench: subprocess.Popen, log: Path) -> float:
    """Returns the Unix time at which the measured period begins."""
    while not (match := re.search(r"Running .* from (\d+):(\d+):([\d.]+)", log.read_text())):
        if bench.poll() is not None:
            sys.exit(log.read_text())
        time.sleep(0.1)
    return time.time() // DAY_SECONDS * DAY_SECONDS + int(match[1]) * 3600 + int(match[2]) * 60 + float(match[3])


def compare_variants(directory: Path, executable: str, variants: list[str], repeat_count: int, arguments: list[str]) -> None:
    steps = variants * repeat_count
    switches, log, report = directory / "switches", directory / "log", directory / "report.json"
    switches.write_text(steps[0])
    command = [executable, "bench", *arguments, "--windows", "--one-replica", "--report", report, "--set", f"duration={len(steps) * STEP_SECONDS}s"]
    with log.open("w") as output:
        bench = subprocess.Popen(command, stdout=output, stderr=output, env=os.environ | {"SUNREACH_KNOBS": str(switches), "TZ": "UTC"})
    start_time = wait_for_start_time(bench, log)
    node_ids = subprocess.check_output(["pgrep", "-P", str(bench.pid), "-f", " node "], text=True).split()
    rates = []
    for index, step in enumerate(steps):
        sleep_until(start_time + index * STEP_SECONDS)
        switches.write_text(step)
        time.sleep(SETTLING_SECONDS)
        first = read_usage(node_ids)
        sleep_until(start_time + (index + 1) * STEP_SECONDS - 0.05)
        last = read_usage(node_ids)
        rates.append([(last[column] - first[column]) / (last[2] - first[2]) for column in range(2)])
    bench.wait()
    windows = json.loads(report.read_text())["windows"][STEP_SECONDS - 1 :: STEP_SECONDS]
    for index, variant in enumerate(variants):
        own_rates, own_windows = rates[index :: len(variants)], windows[index : len(steps) : len(variants)]
        print(
            f"[{variant}] cores", *(f"{rate[0]:.2f}" for rate in own_rates), f"switches {own_rates[-1][1] / 1000:.0f}k",
            "p99", *(f"{window['bystander_write_p99_ms']:.0f}/{window['bystander_read_p99_ms']:.0f}" for window in own_windows),
        )
    print(*re.findall(r"^(?:Safety|Derived data|Local writes) +(.{,28})", log.read_text(), re.MULTILINE), sep="; ")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        compare_variants(Path(temporary_directory), sys.argv[1], sys.argv[2].split("|"), int(sys.argv[3]), sys.argv[4:])
