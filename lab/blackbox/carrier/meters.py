"""What a host spends its time on, from the kernel's counters."""

import json
import os
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

# The first fields of /proc/stat's line for all cores.
CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# Sending and receiving are the kernel's work, in system calls and interrupts.
SHARES = {
    "computing": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "disk": ("iowait",),
    "stolen": ("steal",),
    "idle": ("idle",),
}


def of_process(pid: int) -> tuple[float, int, float]:
    """Its CPU seconds, its resident bytes, and the seconds for which its threads have waited for a core."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    queued_ns = 0
    for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
        with suppress(OSError):
            queued_ns += int(path.read_text().split()[1])
    cpu_s = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu_s, int(fields[21]) * os.sysconf("SC_PAGESIZE"), queued_ns / 1e9


def of_cores() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) for state, count in zip(CORE_STATES, ticks, strict=False)}


def print_usage(out: Path, start: float, end: float) -> None:
    processes, cores = defaultdict[str, list[tuple[float, ...]]](list), defaultdict[str, Counter[str]](Counter)
    for path in out.rglob("*.usage"):
        rows: list[Any] = [row for row in map(json.loads, path.read_text().splitlines()) if start <= row[0] <= end]
        if len(rows) < 2:
            continue
        (began, before, cores_before), (ended, after, cores_after) = rows[0], rows[-1]
        cores[path.stem[:-1]].update(Counter(cores_after) - Counter(cores_before))
        for label in before.keys() & after.keys():
            cpu, queued = ((after[label][k] - before[label][k]) / (ended - began) for k in (0, 2))
            processes[label.split("-")[0]].append((cpu, queued, after[label][1] / 1e6))
    for kind, ticks in sorted(cores.items()):
        shares = (f"{name} {sum(ticks[it] for it in states) / ticks.total():.1%}" for name, states in SHARES.items())
        cpu, queued, size = map(max, zip(*processes[kind], strict=True))
        print(f"    {kind:11}{', '.join(shares)}; a process at most {cpu:.2f} cores, {queued:.2f} queued, {size:.0f} MB")
