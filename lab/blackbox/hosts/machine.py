"""Runs one machine's daemons, does to them what the timetable says, and logs all that befalls them."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
import tomllib
import urllib.request
from http.client import HTTPException
from pathlib import Path

from ..clients import trust
from ..record import Json
from .timetable import COLLECTOR_PORT, Fault, Timetable

# How long a disk's loss waits for every member to be whole. After that it is a kill.
PATIENCE_S = 6.0
# A longer gap in this process's own life means that the machine was off or frozen.
GAP_S = 0.3


class Machine:
    """`data` is the disk, which may lose power. `out` must keep all that is written to it."""

    def __init__(self, binary: str, folder: Path, t0: float, host: str, data: Path, out: Path) -> None:
        self.binary, self.folder, self.t0, self.data, self.out = binary, folder, t0, data, out
        self.table = Timetable.load(folder)
        self.names = [name for name, at in self.table.hosts.items() if at == host]
        self.log_path, self.pulse = out / f"machine-{host}.jsonl", out / f"pulse-{host}"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.pending = [f for f in self.table.faults if f.daemon in self.names and f.at_s > self.now()]
        self.down_until = {f.daemon: f.at_s + f.for_s for f in self.table.faults if f.at_s <= self.now()}
        self.paused_until: dict[str, float] = {}

    def now(self) -> float:
        return time.time() - self.t0

    def log(self, action: str, daemons: list[str], at_s: float, for_s: float = 0, **more: object) -> None:
        with self.log_path.open("a") as file:
            print(json.dumps({"action": action, "daemons": daemons, "at_s": at_s, "for_s": for_s, **more}), file=file)

    def due(self) -> list[str]:
        born = [name for name in self.names if name[0] == "c" or self.table.term(name)[0] <= max(0, self.now())]
        return [name for name in born if not (self.out / f"{name}.retired").exists()]

    def beat(self) -> None:
        """Notices faults that were played from outside."""
        if not self.pulse.exists():
            self.pulse.touch()
        while True:
            last = self.pulse.stat().st_mtime - self.t0
            self.pulse.touch()
            if self.now() - last > GAP_S:
                self.log("halt", self.due(), last, self.now() - last)
            time.sleep(0.05)

    def install(self, name: str) -> None:
        """From the newest revision that is due and has it."""
        machine, at_s = self.data / name, min(self.now(), self.table.term(name)[1] - 1) if name[0] == "s" else 0
        issued = self.folder / f"revision-{self.table.revision_at(at_s)}"
        file = f"server-{name}" if name[0] == "s" else f"collectors/{self.table.hosts[name]}-{COLLECTOR_PORT}"
        machine.mkdir(parents=True, exist_ok=True)
        shutil.copy(issued / "cluster.toml", machine)
        shutil.copy(issued / f"{file}.toml", machine / "config.toml")
        os.sync()
        (machine / "installed").touch()
        os.sync()

    def start(self, name: str) -> None:
        if not (self.data / name / "installed").exists():
            self.install(name)
        command = [self.binary, "server" if name[0] == "s" else "collector", "--config"]
        with (self.out / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [*command, self.data / name / "config.toml"], stdout=log, stderr=log
            )

    def reap(self, name: str) -> None:
        """A removed server stops by itself, and is erased. No other daemon may."""
        code = self.processes.pop(name).returncode
        if name[0] == "s" and code == 2 and self.table.term(name)[1] < self.now():
            (self.out / f"{name}.retired").touch()
            shutil.rmtree(self.data / name)
            self.log("retire", [name], self.now())
        else:
            self.down_until[name] = self.now() + 1
            self.log("exit", [name], self.now(), 1, code=code)

    def is_whole(self, name: str, revision: int) -> bool:
        token = tomllib.loads((self.folder / "run/deployment/reader.toml").read_text())["token"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), *trust(self.folder, self.table.api(name)))
        opener.addheaders = [("Authorization", f"Bearer {token}")]
        try:
            with opener.open(self.table.api(name) + "/metrics", timeout=0.3) as reply:
                lines = set(reply.read().decode().splitlines())
        except (OSError, HTTPException):
            return False
        return {f"floodwatch_{m}" for m in ("ready 1", "disk_slots_missing 0", f"config_revision {revision}")} <= lines

    def play(self, fault: Fault) -> bool:
        """Whether it is done with. A disk is lost only when the runbook would allow that."""
        name, action, snapshot = fault.daemon, fault.action, self.data / fault.daemon / "snapshot"
        if action in ("wipe", "rollback"):
            revision = self.table.revision_at(fault.at_s)
            if self.now() > fault.at_s + PATIENCE_S:
                action = "kill"
            elif not all(self.is_whole(s, revision) for s in self.table.members_at(fault.at_s)):
                return False
        if name not in self.processes:
            return True
        if action == "rollback" and not snapshot.exists():
            action = "wipe"
        self.log(action, [name], self.now(), fault.for_s)
        if action == "pause":
            self.processes[name].send_signal(signal.SIGSTOP)
            self.paused_until[name] = self.now() + fault.for_s
            return True
        self.down_until[name] = self.now() + fault.for_s
        self.processes[name].kill()
        self.processes.pop(name).wait()
        ledger = self.data / name / "data"
        if action == "wipe":
            shutil.rmtree(self.data / name)
        elif action == "rollback":
            shutil.rmtree(ledger)
            snapshot.rename(ledger)
            os.sync()
        elif ledger.exists() and not snapshot.exists():
            shutil.copytree(ledger, snapshot.with_suffix(".draft"), dirs_exist_ok=True)
            os.sync()
            snapshot.with_suffix(".draft").rename(snapshot)
        return True

    def run(self, until_s: float) -> None:
        threading.Thread(target=self.beat, daemon=True).start()
        try:
            while self.now() < until_s:
                for name in self.due():
                    if name not in self.processes:
                        if self.now() >= self.down_until.get(name, self.now() - 1):
                            self.start(name)
                    elif self.processes[name].poll() is not None:
                        self.reap(name)
                    elif self.now() >= self.paused_until.get(name, until_s):
                        del self.paused_until[name]
                        self.processes[name].send_signal(signal.SIGCONT)
                self.pending = [f for f in self.pending if f.at_s > self.now() or not self.play(f)]
                time.sleep(0.02)
        finally:
            for process in self.processes.values():
                process.kill()


def read_logs(gathered: Path) -> list[Json]:
    return [json.loads(line) for path in gathered.rglob("machine-*.jsonl") for line in path.read_text().splitlines()]
