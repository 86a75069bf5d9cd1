"""Follows the changelog's steps from the last release to this one and back, with a BIRD that must lose no route.

    unshare -n sh -c 'ip link set lo up; python3 -m lab.blackbox.changelog floodwatch-0.7.0 target/release/floodwatch zones'

The deployment has two zones with hubs and twin collectors, or with `lone` one cluster of lone vantages. At the upgrade
it has open attacks, a confirmed blackhole, a route in hold-down, an order, and a flood that only its senders know of.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from . import routers
from .provisioning import read

ZONES = ["eu", "us"]
ROUTERS = [range(1, 9), range(11, 19)]
HELD, OPEN, CONFIRMED, KEPT, LATER = "10.0.1.7", "10.1.2.7", "10.0.9.9", "10.1.5.5", "10.0.6.6"
ORDERED = "10.0.200.0/24"
RULES = """allow = ["10.0.0.0/8"]
hold_s = 600
[[policy]]
[[policy]]
prefixes = ["10.0.9.0/24"]
action = "blackhole"
confirm = true
[output.edge]
kind = "bgp"
neighbor = "127.0.0.1"
local_address = "127.0.0.2"
port = 1179
local_as = 64500
peer_as = 64500
router_id = "192.0.2.2"
divert = { next_hop_v4 = "192.0.2.66" }
blackhole = { next_hop_v4 = "192.0.2.99" }
"""
BIRD = """router id 192.0.2.1;
protocol bgp floodwatch {
    local 127.0.0.1 port 1179 as 64500; neighbor 127.0.0.2 as 64500; passive; strict bind;
    graceful restart; error wait time 1, 1; ipv4 { import all; export none; };
}
"""


def wait_until(what: str, holds: Callable[[], object], within_s: float = 60) -> None:
    began = time.time()
    while time.time() < began + within_s:
        with suppress(OSError):
            if holds():
                print(f"{time.time() - began:5.1f} s  {what}", flush=True)
                return
        time.sleep(0.2)
    raise AssertionError(f"never: {what}")


class Site:
    def __init__(self, binary: Path, folder: Path, has_zones: bool, exits: ExitStack) -> None:
        self.binary, self.folder, self.has_zones, self.exits = binary, folder, has_zones, exits
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.clusters = [f"prod/{zone}" for zone in ZONES] if has_zones else ["prod"]
        self.servers = [f"server --config {it}/server-s{n}.toml" for it in self.clusters for n in range(3)]
        self.servers += [f"hub --config prod/hub-h{n}.toml" for n in range(2 * has_zones)]
        self.apis = [7401 + 100 * k + 10 * n for k in range(len(self.clusters)) for n in range(3)] + [7451] * has_zones
        self.controller = "controller --config prod/tokens/edge.toml --name edge --rules rules.toml --state-dir state"
        self.speaker = "bgp --rules rules.toml --state-dir state"
        self.senders: list[str] = []
        self.pipes: dict[int, Any] = {}

    def run(self, command: str) -> str:
        done = subprocess.run([self.binary, *command.split()], cwd=self.folder, capture_output=True, text=True, check=False)
        assert done.returncode == 0, f"{command}: {done.stdout}{done.stderr}"
        return done.stdout

    def admin(self, command: str) -> str:
        return self.run(f"{command} --config prod/admin.toml")

    def start(self, *commands: str, program: str | None = None) -> None:
        for command in commands:
            with (self.folder / f"{command.split()[0]}.log").open("a") as log:
                words = [program or self.binary, *command.split()]
                self.running[command] = process = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log)
            self.exits.callback(process.wait)
            self.exits.callback(process.kill)

    def stop(self, *commands: str) -> None:
        for command in commands:
            self.running[command].terminate()
        for command in commands:
            self.running.pop(command).wait(20)

    def start_servers(self) -> None:
        self.start(*self.servers)
        urls = [f"http://127.0.0.1:{port}" for port in self.apis]
        wait_until("the servers answer", lambda: all("incomplete" not in read(f"{url}/v1/attacks") for url in urls))

    def found(self) -> None:
        rows = ["vantage,region,zone,exporter,collectors"]
        for region, numbers in enumerate(ROUTERS):
            ports = [6343 + 2 * region, 6344 + 2 * region]
            zone, collectors = (ZONES[region], " ".join(f"127.0.0.1:{p}" for p in ports)) if self.has_zones else ("", "")
            rows += [f"{n},r{region},{zone},{routers.address(n)},{collectors}" for n in numbers]
            if self.has_zones:
                self.senders += [f"collector --config prod/{zone}/collectors/127.0.0.1-{port}.toml" for port in ports]
            else:
                self.senders += [f"vantage --config prod/vantages/{n}.toml --sflow 127.0.0.1:{6400 + n}" for n in numbers]
            for n in numbers:
                to = [("127.0.0.1", port) for port in (ports if self.has_zones else [6400 + n])]
                self.pipes[n] = routers.start(self.exits, {n: region}, to, {}, None)
        files = {"roster.csv": "\n".join(rows), "rules.toml": RULES, "bird.conf": BIRD}
        for name, text in (files | {"prefixes.csv": "prefix,customer\n10.0.0.0/16,acme\n10.1.0.0/16,shop"}).items():
            (self.folder / name).write_text(text)
        self.run("init prod --roster roster.csv --prefixes prefixes.csv --max-liars 1 --base-port 7400")
        self.start_servers()
        self.run("token add prod edge --role controller")
        self.admin("apply prod")
        self.start("-f -c bird.conf -s bird.sock", program="bird")
        self.start(*self.senders, self.speaker, self.controller)

    def flood(self, victim: str, for_s: float) -> None:
        entrances = list(ROUTERS[int(victim.split(".")[1])])[:4]
        for number in entrances:
            self.pipes[number].send(routers.Flood(victim, "syn", entrances, time.time() + for_s))

    def get(self, path: str) -> Any:
        return read(f"http://127.0.0.1:{self.apis[-1]}{path}")

    def attacks(self, victim: str) -> list[dict[str, Any]]:
        return [it for it in self.get("/v1/attacks")["attacks"] if it["victim"] == f"{victim}/32"]

    def is_open(self, victim: str) -> bool:
        return any(it["ended_ms"] is None for it in self.attacks(victim))

    def history(self) -> list[list[dict[str, Any]]]:
        return [self.get(f"/v1/regions/r{region}/verdicts")["verdicts"] for region in range(len(ROUTERS))]

    def routes(self) -> set[str]:
        words = ["birdc", "-s", "bird.sock", "show", "route"]
        lines = subprocess.run(words, cwd=self.folder, capture_output=True, text=True, check=False).stdout.splitlines()
        return {line.split()[0] for line in lines if line.startswith("10.")}

    def is_known(self) -> bool:
        return all(it["status"] != "unknown" for it in self.get("/v1/regions")["regions"])


def build_up(site: Site, open_for_s: float) -> None:
    site.found()
    wait_until("every region is known", site.is_known)
    time.sleep(20)
    site.flood(HELD, 3)
    site.flood(OPEN, open_for_s)
    site.flood(CONFIRMED, open_for_s)
    wait_until("three attacks", lambda: all(map(site.attacks, (HELD, OPEN, CONFIRMED))))
    wait_until("a proposal", lambda: "proposed" in json.dumps(site.get("/v1/diversions")))
    site.admin(f"confirm {site.attacks(CONFIRMED)[0]['id']}")
    site.admin(f"divert {ORDERED}")
    wait_until("the first attack's end, and four routes", lambda: not site.is_open(HELD) and len(site.routes()) == 4)


def save(site: Site) -> None:
    """Steps 2 and 3."""
    for cluster in site.clusters:
        site.admin(f"backup {Path(cluster).name}.backup" + site.has_zones * f" --zone {Path(cluster).name}")
    site.stop(site.controller)
    for name in ("prod", "state"):
        shutil.copytree(site.folder / name, site.folder / "copy" / name, ignore=shutil.ignore_patterns("data", "*.sock"))


def upgrade(site: Site, binary: Path) -> None:
    """Steps 4 to 7."""
    site.binary = binary
    site.stop(*site.servers)
    time.sleep(1)
    site.flood(KEPT, 3)
    time.sleep(7)
    site.start_servers()
    for command in [*site.senders, site.speaker]:
        site.stop(command)
        site.start(command)
    site.start(site.controller)
    if site.has_zones:
        site.run("init prod --update")
        site.admin("apply prod")


def go_back(site: Site, binary: Path) -> None:
    site.stop(site.controller, *site.servers, *site.senders, site.speaker)
    site.binary = binary
    for name in ("prod", "state"):
        shutil.rmtree(site.folder / name)
        shutil.copytree(site.folder / "copy" / name, site.folder / name)
    for cluster in site.clusters:
        site.run(f"ledger restore {Path(cluster).name}.backup --config {cluster}/server-s0.toml")
    site.start_servers()
    site.start(*site.senders, site.speaker, site.controller)


def check(site: Site, earlier: Path, binary: Path) -> None:
    build_up(site, open_for_s=85)
    past, routes, lost, upgraded = site.history(), site.routes(), set[str](), threading.Event()

    def watch_routes() -> None:
        while not upgraded.wait(0.1):
            lost.update(routes - site.routes())

    def has_the_past() -> bool:
        fields = ("seq", "epoch", "status", "began", "ended")
        pairs = (pair for old, new in zip(past, site.history(), strict=True) for pair in zip(old, new[: len(old)], strict=True))
        return all(old[field] == new[field] for old, new in pairs for field in fields)

    threading.Thread(target=watch_routes, daemon=True).start()
    save(site)
    upgrade(site, binary)
    wait_until("the same history", has_the_past)
    wait_until("the flood that the senders kept", lambda: site.attacks(KEPT))
    wait_until("every region is known", site.is_known)
    site.flood(LATER, 8)
    wait_until("a route for a new flood", lambda: f"{LATER}/32" in site.routes())
    wait_until("its profile", lambda: site.get(f"/v1/attacks/{site.attacks(LATER)[0]['id']}/profile")["sources"])
    assert site.is_open(OPEN) and site.is_open(CONFIRMED), "an open attack was ended in mid-flood"
    wait_until("every attack's end", lambda: not site.get("/v1/attacks?open=true")["attacks"], 100)
    upgraded.set()
    for attack in site.get("/v1/attacks")["attacks"]:
        print(f"{attack['victim']}: {(attack['ended_ms'] - attack['began_ms']) / 1000:.1f} s at {attack['peak_pps']:.2g} pps")
    assert not lost, f"the router lost {lost}"
    assert len(site.get("/v1/attacks")["attacks"]) == 5, "five floods are not five attacks"
    go_back(site, earlier)
    wait_until("the same history again", has_the_past)
    wait_until("the routes of the backup's time", lambda: site.routes() >= routes and f"{LATER}/32" not in site.routes())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("earlier", type=Path)
    parser.add_argument("binary", type=Path)
    parser.add_argument("layout", choices=["zones", "lone"])
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="floodwatch-changelog-"))
    print(f"The files and logs are in {folder}, which is removed if all holds.")
    with ExitStack() as exits:
        check(Site(args.earlier.resolve(), folder, args.layout == "zones", exits), args.earlier.resolve(), args.binary.resolve())
    shutil.rmtree(folder)
    print("all held")


if __name__ == "__main__":
    main()
