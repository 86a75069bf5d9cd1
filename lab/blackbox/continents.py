"""Times alarms on three continents, in zones and under one ledger, with a member killed at each onset.

    cargo build --release -p floodwatch -p floodwatch-routers
    python3 -m lab.blackbox.continents target/release/floodwatch

That needs root and 32 idle cores, and takes nine minutes. `--routers 2500` fits 8 cores.

Each continent has three sites. Each site has a region of routers, their two collectors, and a `floodwatch watch`.
A quarter of the routers hide the floods. The hubs are in Europe and America, each with a reader of its own.
It exits 1 if a reader misses a flood, is told of one that there was not, or gets a verdict twice or out of order.
"""

import argparse
import csv
import json
import math
import multiprocessing
import random
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from . import sites

CONTINENTS = ["eu", "us", "ap"]
# Site k is on continent k // 3, and has region rk.
SITES, HUB_SITES = range(9), [0, 3]
# Round trips in milliseconds, between two sites of one continent and between two continents.
NEAR_MS = {(0, 1): 8, (0, 2): 10, (1, 2): 15}
FAR_MS = {(0, 1): 80, (0, 2): 160, (1, 2): 220}
GUARD, LOSS = 4, 0.1
WARM_UP_S, SETTLE_S, FLOOD_S = 35, 3, 1.5


def address(site: int) -> str:
    return f"192.168.0.{site + 1}"


def far_ms(site: int, other: int) -> int:
    return FAR_MS.get((min(site, other) // 3, max(site, other) // 3), 0)


def round_trip_ms(site: int, other: int) -> int:
    return far_ms(site, other) or NEAR_MS.get((min(site, other) % 3, max(site, other) % 3), 0)


@dataclass
class Round:
    """A flood on each continent, and the members that die as those begin."""

    at_s: float
    victims: dict[int, str]
    doomed: list[int]


@dataclass
class Phase:
    name: str
    is_delayed: bool = True
    loss: float = 0
    rounds: list[Round] = field(default_factory=list)


class Reader:
    """Notes when each victim is first named, and when a region has read unknown."""

    def __init__(self, watch: "subprocess.Popen[str]") -> None:
        self.named, self.seqs, self.faults = dict[str, float](), dict[str, int](), list[str]()
        self.unknown = dict[str, list[list[float]]]()
        threading.Thread(target=self.follow, args=(watch,), daemon=True).start()

    def follow(self, watch: "subprocess.Popen[str]") -> None:
        for line in watch.stdout or []:
            now, event = time.time(), json.loads(line)
            region = event.get("region")
            if event["event"] == "status":
                spells = self.unknown.setdefault(region, [])
                for last in spells[-1:]:
                    last[1] = min(last[1], now)
                spells += [[now, math.inf]] if event["status"] == "unknown" else []
            elif event["event"] == "verdict" and event["seq"] == self.seqs.get(region, event["seq"] - 1) + 1:
                self.seqs[region] = event["seq"]
                self.faults += [line for it in event["began"] if it["victim"] and it["victim"] in self.named]
                self.named = {it["victim"]: now for it in event["began"] if it["victim"]} | self.named
            else:
                self.faults.append(line)

    def unknown_share(self, start: float, end: float) -> float:
        spells = (spell for own in self.unknown.values() for spell in own)
        total = sum(max(0, min(end, until) - max(start, since)) for since, until in spells)
        return total / (end - start) / len(self.unknown) if self.unknown else 1


class World:
    def __init__(self, exits: ExitStack, options: argparse.Namespace, has_zones: bool) -> None:
        self.exits, self.options, self.has_zones = exits, options, has_zones
        self.members = list(SITES if has_zones else SITES[::3])
        # A member takes longer to join again across continents.
        self.round_s, self.down_s = (2.0, 0.5) if has_zones else (4.0, 1.0)
        self.folder = Path(exits.enter_context(tempfile.TemporaryDirectory(prefix="floodwatch-continents-")))
        self.sites = [sites.Site(address(site)) for site in SITES]
        self.loss, self.is_delayed = (multiprocessing.Value("d", 0, lock=False) for _ in range(2))
        sites.join(exits, self.sites, self.path)
        self.servers = dict[int, subprocess.Popen[str]]()

    def path(self, source: str, destination: str) -> float | None:
        here, there = int(source[-1]) - 1, int(destination[-1]) - 1
        is_lost = far_ms(here, there) and random.random() < self.loss.value
        return None if is_lost else self.is_delayed.value * round_trip_ms(here, there) / 2000

    def run(self, program: str, command: str) -> None:
        subprocess.run([program, *command.split()], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def start(self, site: int, command: str, **options: Any) -> "subprocess.Popen[str]":
        log_path = (self.options.logs or self.folder) / f"{command.split()[0]}-{site}.log"
        with self.sites[site].entered(), log_path.open("a") as log:
            arguments = [self.options.binary, *command.split()]
            process = subprocess.Popen(arguments, cwd=self.folder, stderr=log, text=True, **options)
        self.exits.callback(process.wait)
        self.exits.callback(process.kill)
        return process

    def deployment(self, site: int) -> str:
        return f"prod/{CONTINENTS[site // 3]}" if self.has_zones else "prod"

    def start_server(self, site: int) -> None:
        number = site % 3 if self.has_zones else site // 3
        self.servers[site] = self.start(site, f"server --config {self.deployment(site)}/server-s{number}.toml")

    def write_scenario(self, phases: list[Phase]) -> None:
        """It also gives each phase its rounds."""
        draw, at_s, tables = random.Random(self.options.seed), 0.0, list[str]()
        customers = max(1, round(self.options.routers / len(SITES) / GUARD / 10))
        entrances = math.ceil(self.options.routers / len(SITES)) - customers * GUARD
        for phase in phases:
            at_s += SETTLE_S
            for number in range(self.options.rounds if self.has_zones else self.options.rounds // 3):
                flooded, onset_s, victims = SITES[number % 3 :: 3], at_s + draw.random() * 0.05, {}
                for site in flooded:
                    customer = site * customers + draw.randrange(customers)
                    victims[site] = f"10.{customer}.{len(tables) % 256}.{77 + len(tables) // 256}/32"
                    tables.append(
                        f"[[attack]]\nregions = ['r{site}']\nvictim = '{victims[site]}'\nat_s = {onset_s}\n"
                        f"for_s = {FLOOD_S}\nvectors = ['{draw.choice(['syn', 'rst', 'udp', 'icmp'])}']\n"
                        f"packet_bytes = [40, 84]\ngbps = {10 * 4 ** draw.random()}\nskew = 1.0\nlie = 'hide'\n"
                        f"entrances = {math.ceil(entrances * 0.05 ** draw.random())}\n"
                    )
                # One ledger can spare only one member, whichever continents are flooded.
                phase.rounds.append(Round(onset_s, victims, self.members[draw.randrange(3) :: 3]))
                at_s += self.round_s
        (self.folder / "scenario.toml").write_text(
            f"seed = {self.options.seed}\nduration_s = {at_s}\n"
            f"[fleet]\nregions = {len(SITES)}\nvantages = {entrances * len(SITES)}\n"
            f"[routers]\ncustomers = {customers}\nguards = {GUARD}\nliars = 0.25\ncollectors = {2 * len(SITES)}\n"
            f"median_gbps = 1.0\nsamples_per_s = 140.0\nlimit = 10000.0\nwarm_up_s = {WARM_UP_S}\n{''.join(tables)}"
        )

    def write_deployment(self) -> list[int]:
        """Gives each router's site."""
        self.run(self.options.generator, "dump scenario.toml . --no-datagrams")
        rows = list(csv.DictReader((self.folder / "roster.csv").read_text().splitlines()))
        homes = [int(row["region"][1:]) for row in rows]

        def init(folder: str, has_zones: bool, hosts: str) -> None:
            for row, site in zip(rows, homes, strict=True):
                row["collectors"] = f"{address(site)}:6343 {address(site)}:6344"
                row["zone"] = CONTINENTS[site // 3] if has_zones else ""
            lines = [",".join(rows[0]), *(",".join(row.values()) for row in rows)]
            (self.folder / "roster.csv").write_text("\n".join(lines))
            lists = "--roster roster.csv --prefixes prefixes.csv --tolerated-liars 0.25"
            self.run(self.options.binary, f"init {folder} {lists} {hosts}")

        one = f"--hosts {','.join(map(address, SITES[::3]))}"
        zones = [f"--zone-hosts {CONTINENTS[k // 3]}={','.join(map(address, SITES[k : k + 3]))}" for k in SITES[::3]]
        zones.append(f"--hub-hosts {','.join(map(address, HUB_SITES))}")
        init("prod", self.has_zones, " ".join(zones) if self.has_zones else one)
        # This one runs nowhere. It tells the drill's routers where to send.
        init("deployment", False, one)
        (self.folder / "scenario.toml").rename(self.folder / "deployment/scenario.toml")
        return homes

    def start_all(self, homes: list[int]) -> float:
        """Gives the time from which the rounds count."""
        for site in self.members:
            self.start_server(site)
        for hub, site in enumerate(HUB_SITES if self.has_zones else []):
            self.start(site, f"hub --config prod/hub-h{hub}.toml")
        t0_ms = int((time.time() + WARM_UP_S) * 1000)
        for site in SITES:
            for port in (6343, 6344):
                self.start(site, f"collector --config {self.deployment(site)}/collectors/{address(site)}-{port}.toml")
        firsts = [k for k, site in enumerate(homes) if k == 0 or homes[k - 1] != site]
        for first, end in zip(firsts, [*firsts[1:], len(homes)], strict=True):
            for part in range(first, end, 500):
                routers = f"--range {part}-{min(part + 500, end) - 1}"
                self.start(homes[first], f"drill-part routers --dir . --out . --t0-ms {t0_ms} {routers}")
        return t0_ms / 1000

    def start_reader(self, site: int, at_hub: bool) -> Reader:
        """One that reads no hub begins with the two nearest members."""
        members = sorted(self.members, key=lambda member: round_trip_ms(site, member))[:3]
        apis = [f"{address(site)}:7451"] if at_hub else [f"{address(member)}:7401" for member in members]
        command = f"watch --json --config {'prod' if at_hub else self.deployment(site)}/reader.toml"
        servers = "".join(f" --server https://{api}" for api in apis)
        return Reader(self.start(site, command + servers, stdout=subprocess.PIPE))

    def play(self, phase: Phase, t0: float) -> None:
        self.loss.value, self.is_delayed.value = phase.loss, phase.is_delayed
        for each in phase.rounds:
            time.sleep(max(0, t0 + each.at_s - time.time()))
            for site in each.doomed:
                self.servers[site].kill()
            time.sleep(self.down_s)
            for site in each.doomed:
                self.servers[site].wait()
                self.start_server(site)
        time.sleep(self.round_s - self.down_s)


def spread(times_ms: list[float]) -> str:
    ranked = sorted(times_ms)
    return "".join(f"{ranked[math.ceil(len(ranked) * share) - 1]:6.0f}" if ranked else " " * 6 for share in (0.5, 0.99, 1))


def measure(options: argparse.Namespace, has_zones: bool, phases: list[Phase]) -> list[str]:
    """Prints a line for each phase, and gives the faults."""
    with ExitStack() as exits:
        world = World(exits, options, has_zones)
        world.write_scenario(phases)
        t0 = world.start_all(world.write_deployment())
        time.sleep(WARM_UP_S / 2)
        near = {site: world.start_reader(site, False) for site in SITES}
        hubs = {site: world.start_reader(site, True) for site in HUB_SITES if has_zones}
        for phase in phases:
            world.play(phase, t0)
        time.sleep(1)
    readers, faults = [*near.values(), *hubs.values()], list[str]()
    for phase in phases:
        near_ms, hubs_ms = list[float](), list[float]()
        for each in phase.rounds:
            for site, victim in each.victims.items():
                took = {reader: 1000 * (reader.named.get(victim, math.inf) - t0 - each.at_s) for reader in readers}
                near_ms.append(max(took[reader] for own, reader in near.items() if not far_ms(own, site)))
                hubs_ms += sorted(took[reader] - far_ms(own, site) / 2 for own, reader in hubs.items())[-1:]
                faults += [f"{phase.name}: {victim} was missed"] if math.inf in near_ms[-1:] + hubs_ms[-1:] else []
        start, end = t0 + phase.rounds[0].at_s, t0 + phase.rounds[-1].at_s + world.round_s
        unknown = max(reader.unknown_share(start, end) for reader in readers)
        print(f"{phase.name:22}{len(near_ms):6}  {spread(near_ms)}  {spread(hubs_ms)}{unknown:9.2%}", flush=True)
    victims = {victim for phase in phases for each in phase.rounds for victim in each.victims.values()}
    faults += {f"{victim} had no flood" for reader in readers for victim in reader.named.keys() - victims}
    return faults + sorted({fault[:300] for reader in readers for fault in reader.faults})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("--generator", type=lambda path: Path(path).resolve(), help="default: `routers`, beside it")
    parser.add_argument("--routers", type=int, default=10_000, help="10,000 at most")
    parser.add_argument("--rounds", type=int, default=48, help="of each phase; one ledger gets a third as many")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", choices=["zones", "one-ledger"])
    parser.add_argument("--logs", type=Path, help="a folder in which the daemons' logs are kept")
    options, faults = parser.parse_args(), []
    options.generator = options.generator or options.binary.with_name("routers")
    print("Milliseconds from onset to the continent's slowest reader, and to the slower hub less half its round trip")
    print(f"{'':22}floods     p50   p99  most     p50   p99  most  unknown")
    if options.only != "one-ledger":
        phases = [Phase("zones, no delay", is_delayed=False), Phase("zones"), Phase("zones, 10% loss", loss=LOSS)]
        faults += measure(options, True, phases)
    if options.only != "zones":
        faults += measure(options, False, [Phase("one ledger"), Phase("one ledger, 10% loss", loss=LOSS)])
    sys.exit("\n".join([f"{len(faults)} faults, such as:", *faults[:2]]) if faults else None)


if __name__ == "__main__":
    main()
