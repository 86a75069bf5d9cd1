"""Plays a drill from its parts, off loopback, so that it has TLS and tokens and its servers' links can lose packets."""

import ctypes
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import IO

from .record import SETTLE_S, Record

CLONE_NEWNET = 0x40000000
WARM_UP_S = 12
# The drill's parts play the other faults that are allowed here.
OURS = ("kill", "wipe", "pause")
ALLOWED = (*OURS, "deaf", "slow-disk", "full-disk", "clock-step", "restart-vantages")


def enter_private_network(hosts: list[str], loss_percent: int) -> None:
    """Moves this thread, and all that it starts, to a network that holds only these addresses. Needs root."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise RuntimeError(f"no private network: {os.strerror(ctypes.get_errno())}")
    links = ["link set lo up mtu 1500 gso_max_segs 1", *(f"address add {host}/32 dev lo" for host in hosts)]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(links), text=True, check=True)
    drops = "".join(f"th {end} 7402 numgen random mod 100 < {loss_percent} drop\n" for end in ("sport", "dport"))
    rules = f"table ip loss {{\nchain peers {{\ntype filter hook input priority 0\n{drops}}}\n}}"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


class Drill:
    def __init__(self, binary: str, folder: Path, log: IO[str]) -> None:
        self.binary, self.folder, self.run, self.log = binary, folder, folder / "run", log
        self.plan = Record(tomllib.loads((folder / "scenario.toml").read_text()), time.time() + WARM_UP_S, [])
        self.hosts = [f"192.0.2.{n + 1}" for n in range(self.plan.servers)]
        self.children = ExitStack()

    def part(self, *words: str) -> "subprocess.Popen[bytes]":
        command = [self.binary, "drill-part", *words, "--dir", str(self.run)]
        child = self.children.enter_context(subprocess.Popen(command, stdout=self.log, stderr=self.log))
        self.children.callback(child.kill)
        return child

    def timed(self, *words: str) -> "subprocess.Popen[bytes]":
        return self.part(*words, "--t0-ms", f"{self.plan.t0 * 1000:.0f}")

    def prepare(self, loss_percent: int) -> None:
        for span in self.plan.spans("fault"):
            if span.table["action"] not in ALLOWED or isinstance(span.table.get("servers"), str):
                raise RuntimeError(f"played apart, a fault must list its servers and be one of {ALLOWED}")
        enter_private_network(self.hosts, loss_percent)
        if self.part("prepare", str(self.folder / "scenario.toml"), "--host", ",".join(self.hosts)).wait():
            raise RuntimeError("the drill could not be prepared")
        self.plan.t0 = round(time.time() + WARM_UP_S, 3)

    def play(self) -> int:
        """The judge's exit code."""
        with self.children:
            servers = [self.timed("server", "--server", str(n)) for n in range(len(self.hosts))]
            parts = [self.timed("vantages", "--linger-s", f"{SETTLE_S + 2:.0f}"), self.timed("readers")]
            self.wait_until(-1.5)
            self.announce()
            spans = [s for s in self.plan.spans("fault") if s.table["action"] in OURS]
            edges = [(at, at == s.start, s.table) for s in spans for at in (s.start, s.end)]
            for at, begins, fault in sorted(edges, key=lambda edge: edge[:2]):
                self.wait_until(at)
                for n in fault["servers"]:
                    if fault["action"] == "pause":
                        servers[n].send_signal(signal.SIGSTOP if begins else signal.SIGCONT)
                    elif begins:
                        servers[n].kill()
                        servers[n].wait()
                        if fault["action"] == "wipe":
                            shutil.rmtree(self.run / f"deployment/data/s{n}")
                    else:
                        servers[n] = self.timed("server", "--server", str(n))
            return max(abs(part.wait()) for part in parts) or self.part("judge").wait()

    def wait_until(self, at: float) -> None:
        time.sleep(max(0, self.plan.t0 + at - time.time()))

    def announce(self) -> None:
        token = tomllib.loads((self.run / "deployment/reader.toml").read_text())["token"]
        servers = [{"api": f"https://{host}:7401"} for host in self.hosts]
        draft = self.run / "run.draft"
        draft.write_text(json.dumps({"t0_unix_ms": self.plan.t0 * 1000, "token": token, "servers": servers}))
        draft.rename(self.run / "run.json")
