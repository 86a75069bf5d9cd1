"""A deployment on loopback, made and run as the manual says, with a folder for each machine."""

import random
import shutil
import signal
import socket
import struct
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

from . import routers

REGIONS = 3
ROUTERS_PER_REGION = 8
# Each region has one more router, which exports all along but starts off the roster.
REGION_OF = {10 * region + n + 1: region for region in range(REGIONS) for n in range(ROUTERS_PER_REGION + 1)}
SPARES = [10 * region + ROUTERS_PER_REGION + 1 for region in range(REGIONS)]


def reserve_ports(exits: ExitStack) -> int:
    """The first of a hundred ports. Holding the last keeps other runs out of them."""
    lock = exits.enter_context(socket.socket())
    # Any outgoing connection may take a port from here up, even that of a server which is down for a moment.
    ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0]) // 100 * 100
    for base in random.sample(range(ephemeral - 2700, ephemeral, 100), 27):
        with suppress(OSError):
            lock.bind(("127.0.0.1", base + 99))
            return base
    raise RuntimeError("no free ports")


def write_lists(folder: Path, collectors: list[str], source: str | None, spares: bool, customers: int) -> list[str]:
    """Writes the roster and the prefix list, and gives the options that name them. Routers may share a source."""
    rows = [
        f"{n},r{region},{source or routers.address(n)},{routers.address(n) if source else ''},{' '.join(collectors)}"
        for n, region in REGION_OF.items()
        if spares or n not in SPARES
    ]
    roster, prefixes = folder / "roster.csv", folder / "prefixes.csv"
    roster.write_text("\n".join(["vantage,region,exporter,agent,collectors", *rows]))
    prefixes.write_text("\n".join(["prefix,customer", *(f"10.{n}.0.0/16,customer-{n}" for n in range(customers))]))
    return ["--roster", str(roster), "--prefixes", str(prefixes)]


class Deployment:
    """Its machines are the servers s0, s1, ... and the collectors c0 and c1."""

    def __init__(self, binary: str, folder: Path, exits: ExitStack) -> None:
        self.binary, self.folder, self.exits = binary, folder, exits
        self.dir = folder / "run/deployment"
        self.base = reserve_ports(exits)
        self.collector_ports = [self.base + 90, self.base + 91]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        (folder / "run/logs").mkdir(parents=True)
        shim = Path(__file__).with_name("clock.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "clock.so", shim, "-ldl"], check=True)

    def lists(self, spares: bool = False, customers: int = REGIONS) -> list[str]:
        return write_lists(self.folder, [f"127.0.0.1:{port}" for port in self.collector_ports], None, spares, customers)

    def found(self, servers: int) -> None:
        options = ["--servers", str(servers), "--base-port", str(self.base), "--max-liars", "1", *self.lists()]
        subprocess.run([self.binary, "init", self.dir, *options], check=True, capture_output=True)
        for name in [*(f"s{n}" for n in range(servers)), "c0", "c1"]:
            self.install(name)
            self.start(name)

    def machine(self, name: str) -> Path:
        return self.folder / "run/machines" / name

    def config(self, name: str) -> str:
        return str(self.machine(name) / "config.toml")

    def data(self, name: str) -> Path:
        return self.machine(name) / "data" / name

    def install(self, name: str) -> None:
        self.machine(name).mkdir(parents=True, exist_ok=True)
        if name[0] == "s":
            shutil.copy(self.dir / "cluster.toml", self.machine(name))
            shutil.copy(self.dir / f"server-{name}.toml", self.config(name))
        else:
            shutil.copy(self.dir / f"collectors/127.0.0.1-{self.collector_ports[int(name[1])]}.toml", self.config(name))

    def set_clock(self, name: str, offset_s: int) -> None:
        with (self.folder / f"{name}.clock").open("r+b") as file:
            file.write(struct.pack("q", offset_s))

    def clock_env(self, name: str) -> dict[str, str]:
        path = self.folder / f"{name}.clock"
        if not path.exists():
            path.write_bytes(bytes(8))
        return {"LD_PRELOAD": str(self.folder / "clock.so"), "CLOCK_OFFSET": str(path)}

    def start(self, name: str) -> None:
        command = [self.binary, "server" if name[0] == "s" else "collector", "--config", self.config(name)]
        with (self.folder / f"run/logs/{name}.log").open("a") as log:
            process = self.exits.enter_context(
                subprocess.Popen(command, stdout=log, stderr=log, env=self.clock_env(name))
            )
        self.exits.callback(process.kill)
        self.processes[name] = process

    def stop(self, name: str, how: signal.Signals) -> int:
        process = self.processes.pop(name)
        process.send_signal(how)
        return process.wait(20)

    def api(self, server: int) -> str:
        return f"http://127.0.0.1:{self.base + 10 * server + 1}"

    def is_ready(self, name: str, within_s: float = 20) -> bool:
        opener, end = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.time() + within_s
        while time.time() < end and self.processes[name].poll() is None:
            with suppress(OSError), opener.open(self.api(int(name[1])) + "/readyz", timeout=1):
                return True
            time.sleep(0.05)
        return False

    def server_table(self, server: int) -> str:
        port = self.base + 10 * server
        addresses = f'reports = "127.0.0.1:{port}"\npeer = "127.0.0.1:{port + 2}"\napi = "{self.api(server)}/"'
        return f'[[server]]\nname = "s{server}"\nmember = true\n{addresses}\n\n'
