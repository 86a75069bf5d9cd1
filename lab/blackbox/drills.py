"""Attaches the clients to a drill."""

import re
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from . import apart, mitigation
from .clients import Clients, running
from .record import SETTLE_S, Record


def complaint(folder: Path, exit_code: int) -> str | None:
    """The drill's first breach of each kind, and how late its generator was."""
    lines = re.findall(r"^(?:generator lag|BROKEN.*\n).*", (folder / "drill.log").read_text(), re.MULTILINE)
    return " ".join(f"{exit_code}: {'; '.join(lines)}".split()) if exit_code else None


def play(binary: str, folder: Path) -> Record:
    """Plays the folder's scenario.toml. The drill's own result becomes one more entry."""
    scenario = folder / "scenario.toml"
    command = [binary, "drill", str(scenario), "--run-dir", str(folder / "run"), "--linger-s", f"{SETTLE_S + 1:.0f}"]
    with (folder / "drill.log").open("w") as log, running(command, stdout=log, stderr=log) as drill:
        while not (folder / "run/run.json").exists():
            with suppress(subprocess.TimeoutExpired):
                raise RuntimeError(f"the drill exited {drill.wait(0.02)} before it began")
        clients = Clients(binary, folder, tomllib.loads(scenario.read_text()))
        clients.play(*mitigation.jobs(clients))
        clients.note("drill", "exit", 0, {"early": complaint(folder, drill.wait(60))})
        return clients.record


def play_apart(binary: str, folder: Path, loss_percent: int) -> Record:
    """The same with TLS and tokens, and with loss between the servers."""
    with (folder / "drill.log").open("w") as log, ThreadPoolExecutor(1) as pool:
        drill = apart.Drill(binary, folder, log)
        drill.prepare(loss_percent)
        result = pool.submit(drill.play)
        while not (folder / "run/run.json").exists():
            with suppress(TimeoutError):
                raise RuntimeError(f"the drill ended with {result.result(0.02)} before it began")
        clients = Clients(binary, folder, drill.plan.scenario)
        clients.play(*mitigation.jobs(clients))
        clients.note("drill", "exit", 0, {"early": complaint(folder, result.result())})
        return clients.record
