"""Runs one host's part until the run ends. After a loss of power, the same command brings it back."""

import gzip
import json
import os
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from . import meters, witnesses
from .layout import BGP_PORT, END_S, HOSTS, HUB_ZONES, ORDERS, WARM_UP_S, Layout, split, zone_of

# One process of the generator plays this many routers.
ROUTERS_A_PROCESS = 280
ZONE_READERS, HUB_READERS = 3, {"routers": 1, "hub": 2}


def background(work: Callable[..., None], *arguments: Any) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Host:
    """`folder` is on the disk that may lose power. `out` must keep all that is written to it."""

    def __init__(self, name: str, binary: Path, folder: Path, out: Path, t0: float) -> None:
        self.name, self.binary, self.folder, self.out, self.t0 = name, binary, folder, out, t0
        self.layout, self.zone, self.exits = Layout.load(folder), zone_of(name), ExitStack()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.readers: dict[str, list[tuple[float, bytes]]] = {}
        self.updates: list[tuple[float, bytes]] = []
        self.clock: list[tuple[float, float, float]] = []

    def wait_until(self, at_s: float) -> None:
        time.sleep(max(0, self.t0 + at_s - time.time()))

    def start(self, label: str, command: str, stdout: int | None = None) -> "subprocess.Popen[bytes]":
        with (self.out / f"{self.name}-{label}.log").open("ab") as log:
            words = [str(self.binary), *command.split()]
            env = os.environ | {"FLOODWATCH_HOPS": str(self.out / f"{self.name}-{label}.hops")}
            process = subprocess.Popen(words, cwd=self.folder, env=env, stdout=stdout or log, stderr=log)
        self.processes[label] = process
        self.exits.callback(process.wait)
        self.exits.callback(process.kill)
        return process

    def start_daemons(self) -> None:
        (kind, number), address, own = split(self.name), self.layout.addresses[self.name], f"prod/{self.zone}"
        if kind == "server":
            self.start("server", f"server --config {own}/server-s{number % 3}.toml")
        elif kind == "hub":
            self.start("hub", f"hub --config prod/hub-h{number}.toml")
        elif kind == "collector":
            for port in (6343, 6344):
                self.start(f"collector-{port}", f"collector --config {own}/collectors/{address}-{port}.toml")
        elif kind == "controller":
            options = f"--rules rules-{self.zone}.toml --state-dir state-{self.zone}"
            self.start("controller", f"controller --config {own}/admin.toml --name {self.zone} {options}")
            self.start("bgp", f"bgp {options}")
        else:
            background(witnesses.play_router, (address, BGP_PORT), self.updates)
            first, last = self.layout.routers[number]
            options = f"--dir . --out {self.out} --t0-ms {round(self.t0 * 1000)} --from {address}"
            for part in range(first, last + 1, ROUTERS_A_PROCESS):
                routers = f"{part}-{min(part + ROUTERS_A_PROCESS - 1, last)}"
                self.start(f"routers-{part}", f"drill-part routers {options} --range {routers}")

    def servers(self, folder: str, first: int) -> list[str]:
        """Options that name the APIs of a zone or of the hubs, from that one on."""
        urls = tomllib.loads((self.folder / folder / "reader.toml").read_text())["servers"]
        return [f"--server {url}" for url in urls[first:] + urls[:first]]

    def start_readers(self) -> None:
        def read(label: str, folder: str, first: int) -> None:
            command = f"watch --json --config {folder}/reader.toml {' '.join(self.servers(folder, first))}"
            watch = self.start(label, command, stdout=subprocess.PIPE)
            background(witnesses.stamp, watch.stdout, self.readers.setdefault(label, []))

        kind, _ = split(self.name)
        for reader in range(ZONE_READERS if kind == "routers" else 0):
            read(f"zone{reader}", f"prod/{self.zone}", reader)
        for reader in range(HUB_READERS.get(kind, 0)):
            read(f"hub{reader}", "prod", HUB_ZONES.index(self.zone) if self.zone in HUB_ZONES else 0)

    def give_orders(self) -> None:
        for turn, (at_s, number, command) in enumerate(ORDERS):
            if self.name == f"hub{number}":
                self.wait_until(at_s)
                self.start(f"order{turn}", f"{command} --config prod/admin.toml {self.servers('prod', number)[0]}")

    def compare_clock(self) -> None:
        while True:
            if exchange := witnesses.clock_ahead_s(self.layout.addresses[HOSTS[0]]):
                self.clock.append((time.time(), *exchange))
            time.sleep(2)

    def note_usage(self) -> None:
        running = {label: it.pid for label, it in list(self.processes.items()) if it.poll() is None}
        usage = {label: meters.of_process(pid) for label, pid in running.items()}
        with (self.out / f"{self.name}.usage").open("a") as file:
            print(json.dumps([time.time() - self.t0, usage, meters.of_cores()]), file=file)

    def run(self) -> None:
        with self.exits:
            if self.name == HOSTS[0]:
                background(witnesses.serve_time, self.layout.addresses[self.name])
            for work in (self.compare_clock, self.give_orders):
                background(work)
            self.wait_until(-WARM_UP_S)
            self.start_daemons()
            self.wait_until(-10)
            self.start_readers()
            while time.time() < self.t0 + END_S + 2:
                self.note_usage()
                time.sleep(1)
        with_attacks = self.name.startswith("hub")
        record = {
            "t0": self.t0,
            "clock": self.clock,
            "readers": {label: witnesses.digest(lines, with_attacks) for label, lines in self.readers.items()},
            "routes": [(at, *change) for at, update in self.updates for change in witnesses.changes(update)],
        }
        (self.out / f"{self.name}.json.gz").write_bytes(gzip.compress(json.dumps(record).encode()))
