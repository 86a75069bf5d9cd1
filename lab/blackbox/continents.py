"""Times alarms on three continents, in zones or under one ledger, with a member killed at each onset.

    python3 -m lab.blackbox.continents target/release/floodwatch --loss-percent 10
    python3 -m lab.blackbox.continents target/release/floodwatch --one-ledger

Each continent has three sites, a region of eight routers, two collectors and a reader. The hubs are in Europe and America.
Every reader is a `floodwatch watch`. It exits 1 if one misses a flood, or gets a verdict twice or out of order.
"""

import argparse
import json
import multiprocessing
import random
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from . import routers, sites

CONTINENTS = ["eu", "us", "ap"]
# Round trips in milliseconds, between two sites of one continent and between two continents.
NEAR_MS = {(0, 1): 8, (0, 2): 10, (1, 2): 15}
FAR_MS = {(0, 1): 80, (0, 2): 160, (1, 2): 220}
ROUTERS, ROUND_S, FLOOD_S, DOWN_S = 8, 4.0, 1.0, 0.8


def address(continent: int, site: int) -> str:
    return f"192.168.{continent}.{site + 1}"


def place(of: str) -> tuple[int, int]:
    return int(of.split(".")[2]), int(of.split(".")[3]) - 1


class Reader:
    """Notes when each victim is first named, and for how long each region has read unknown."""

    def __init__(self, watch: "subprocess.Popen[str]") -> None:
        self.named, self.seqs, self.faults = dict[str, float](), dict[str, int](), list[str]()
        self.reads, self.unknown_s = dict[str, tuple[str, float]](), dict[str, float]()
        threading.Thread(target=self.follow, args=(watch,), daemon=True).start()

    def follow(self, watch: "subprocess.Popen[str]") -> None:
        for line in watch.stdout or []:
            now, event = time.time(), json.loads(line)
            region = event["region"]
            if event["event"] == "status":
                status, since = self.reads.get(region, ("", now))
                self.unknown_s[region] = self.unknown_s.get(region, 0) + (now - since) * (status == "unknown")
                self.reads[region] = (event["status"], now)
            elif event["event"] == "verdict" and event["seq"] == self.seqs.get(region, event["seq"] - 1) + 1:
                self.seqs[region] = event["seq"]
                self.named |= {it["victim"]: now for it in event["began"] if it["victim"] not in self.named}
            else:
                self.faults.append(line)


class World:
    def __init__(self, exits: ExitStack, options: argparse.Namespace) -> None:
        self.exits, self.options = exits, options
        self.folder = Path(exits.enter_context(tempfile.TemporaryDirectory(prefix="floodwatch-continents-")))
        self.sites = {(it, site): sites.Site(address(it, site)) for it in range(3) for site in range(3)}
        self.loss = multiprocessing.Value("d", 0, lock=False)
        sites.join(exits, list(self.sites.values()), self.path)
        self.running = dict[str, subprocess.Popen[str]]()

    def path(self, source: str, destination: str) -> float | None:
        (here, site), (there, other) = sorted([place(source), place(destination)])
        if here != there and random.random() < self.loss.value:
            return None
        round_trip_ms = NEAR_MS[site, other] if here == there else FAR_MS[here, there]
        return 0 if self.options.no_delay else round_trip_ms / 2000

    def start(self, site: tuple[int, int], command: str, **options: Any) -> "subprocess.Popen[str]":
        with self.sites[site].entered(), (self.folder / "log").open("a") as log:
            arguments = [self.options.binary, *command.split()]
            process = subprocess.Popen(arguments, cwd=self.folder, stderr=log, text=True, **options)
        self.exits.callback(process.wait)
        self.exits.callback(process.kill)
        self.running[command] = process
        return process

    def of(self, continent: int) -> str:
        return "." if self.options.one_ledger else CONTINENTS[continent]

    def server(self, continent: int, site: int) -> str:
        return f"server --config {self.of(continent)}/server-s{continent if self.options.one_ledger else site}.toml"

    def found(self) -> None:
        rows = ["vantage,region,zone,exporter,agent,collectors"]
        for number in range(1, 3 * ROUTERS + 1):
            it = (number - 1) // ROUTERS
            zone, to = "" if self.options.one_ledger else CONTINENTS[it], f"{address(it, 1)}:6343 {address(it, 2)}:6343"
            rows.append(f"{number},{CONTINENTS[it]},{zone},{address(it, 0)},{routers.address(number)},{to}")
        (self.folder / "roster.csv").write_text("\n".join(rows))
        hosts = [f"--hub-hosts={address(0, 0)},{address(1, 0)}"]
        hosts += [f"--zone-hosts={CONTINENTS[it]}={','.join(address(it, k) for k in range(3))}" for it in range(3)]
        hosts = [f"--hosts={','.join(address(it, 0) for it in range(3))}"] if self.options.one_ledger else hosts
        command = [self.options.binary, "init", ".", "--roster=roster.csv", "--tolerated-liars=0.25", *hosts]
        subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.DEVNULL)
        for it in range(3):
            for site in range(1 if self.options.one_ledger else 3):
                self.start((it, site), self.server(it, site))
            for site in (1, 2):
                self.start((it, site), f"collector --config {self.of(it)}/collectors/{address(it, site)}-6343.toml")
        for hub in range(0 if self.options.one_ledger else 2):
            self.start((hub, 0), f"hub --config hub-h{hub}.toml")

    def start_routers(self, it: int) -> Any:
        numbers = dict.fromkeys(range(it * ROUTERS + 1, (it + 1) * ROUTERS + 1), it)
        with self.sites[it, 0].entered():
            return routers.start(self.exits, numbers, [(address(it, k), 6343) for k in (1, 2)], {}, address(it, 0))

    def start_readers(self) -> dict[str, Reader]:
        """Each follows the two servers that are nearest, or both hubs."""
        commands = {}
        for it, name in enumerate(CONTINENTS):
            nearest = [address(k, 0) for k in sorted(range(3), key=lambda k: k != it)] * self.options.one_ledger
            servers = "".join(f" --server https://{server}:7401" for server in nearest)
            commands[name] = (it, f"watch --json --config {self.of(it)}/reader.toml{servers}")
        commands |= {} if self.options.one_ledger else {"hubs, from eu": (0, "watch --json --config reader.toml")}
        return {name: Reader(self.start((it, 0), line, stdout=subprocess.PIPE)) for name, (it, line) in commands.items()}


def play(world: World) -> tuple[dict[str, Reader], list[tuple[int, str, float]]]:
    """Gives the readers, and each flood's continent, victim and onset."""
    world.found()
    pipes, onsets = [world.start_routers(it) for it in range(3)], []
    time.sleep(20)
    readers = world.start_readers()
    time.sleep(4)
    world.loss.value = world.options.loss_percent / 100
    for reader in readers.values():
        reader.unknown_s.clear()
    for number in range(world.options.rounds):
        time.sleep(random.random() * 0.2)
        # One ledger can spare only one member, whichever continent is flooded.
        doomed = [number % 3] if world.options.one_ledger else range(3)
        for it in range(3):
            victim, entrances = f"10.{it}.{number}.77", list(range(it * ROUTERS + 1, (it + 1) * ROUTERS + 1))
            onsets.append((it, f"{victim}/32", time.time()))
            pipes[it].send(routers.Flood(victim, "syn", entrances, time.time() + FLOOD_S))
            if it in doomed:
                world.running[world.server(it, 0)].kill()
        time.sleep(DOWN_S)
        for it in doomed:
            world.start((it, 0), world.server(it, 0))
        time.sleep(ROUND_S - DOWN_S)
    return readers, onsets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: str(Path(path).resolve()))
    parser.add_argument("--rounds", type=int, default=50, help="each has a flood on every continent")
    parser.add_argument("--loss-percent", type=float, default=0, help="of the packets between continents, each way")
    parser.add_argument("--no-delay", action="store_true", help="as on loopback")
    parser.add_argument("--one-ledger", action="store_true", help="with a member on each continent, and no zones")
    options, faults = parser.parse_args(), []
    with ExitStack() as exits:
        readers, onsets = play(World(exits, options))
    print("reader         flood in   median   p90   slowest ms   unknown")
    for name, reader in readers.items():
        faults += reader.faults
        for it, region in ((it, own) for it, own in enumerate(CONTINENTS) if name in (own, "hubs, from eu")):
            own = [(victim, onset) for continent, victim, onset in onsets if continent == it]
            faults += [f"{name} has missed {victim}" for victim, _ in own if victim not in reader.named]
            times = sorted(1000 * (reader.named.get(victim, float("inf")) - onset) for victim, onset in own)
            median, p90, share = times[len(times) // 2], times[len(times) * 9 // 10], reader.unknown_s.get(region, 0)
            print(f"{name:14} {region:8} {median:8.0f} {p90:5.0f} {times[-1]:12.0f} {share / len(own) / ROUND_S:9.2%}")
    sys.exit("\n".join(faults) or None)


if __name__ == "__main__":
    main()
