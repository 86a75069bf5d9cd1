"""Times the streams of forty readers on three continents, as a campaign begins, under loss, and as a cut heals.

    cargo build --release -p floodwatch -p floodwatch-routers
    python3 -m lab.blackbox.fanout target/release/floodwatch

That needs root and 16 cores, and takes a minute and a half. It has the carrier's servers, hubs and readers, but few
routers, which stand beside their one collector. Each hub has one core, which it shares with two readers and with the
process that carries its packets. A verdict's delay counts from its arrival at the first reader.
It exits 1 if a reader lacks a verdict, or gets one twice or out of order.
"""

import argparse
import csv
import json
import math
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from . import sites
from .carrier import layout, meters, witnesses
from .continents import CONTINENTS, FAR_MS

# Site k has region rk, and the hubs have the last two.
SITES, HUBS = range(9), {9: "eu", 10: "us"}
NEAR_MS, ROUTERS, WARM_UP_S = 10, 360, 30
CAMPAIGN_S, CUT_ZONE = 8, "us"
PHASES = {"calm": (0, 8), "onset": (8, 13), "campaign": (13, 21), "new loss": (21, 23), "loss": (23, 33)}
PHASES |= {"cut": (33, 45), "heal": (45, 50)}
END_S = 54

Name = tuple[str, int]


def address(site: int) -> str:
    return f"192.168.0.{site + 1}"


def zone_of(site: int) -> str:
    return HUBS.get(site) or CONTINENTS[site // 3]


def scenario(seed: int, victims: int) -> str:
    times = {"end_s": END_S, "warm_up_s": WARM_UP_S, "campaign_s": CAMPAIGN_S, "campaign_for_s": END_S - CAMPAIGN_S}
    sizes = {"routers": ROUTERS, "customers": layout.CUSTOMERS, "victims": -(-victims // len(SITES))}
    draw, text = random.Random(seed), layout.SCENARIO.format(seed=seed, **sizes, **times)
    text = text.replace("collectors = 18", "collectors = 9")
    for site in SITES:
        first_s = draw.random() * layout.PROBE_EVERY_S
        for turn in range(int(END_S / layout.PROBE_EVERY_S) - 2):
            victim, at_s = f"10.{site * layout.CUSTOMERS}.{turn}.77", first_s + turn * layout.PROBE_EVERY_S
            flood = {"for_s": layout.PROBE_S, "vector": "udp", "gbps": 2, "entrances": 20}
            text += layout.PROBE.format(site=site, victim=victim, at_s=at_s, **flood)
    return text


def note_arrivals(watch: "subprocess.Popen[bytes]", into: Path) -> None:
    lines = list[tuple[float, bytes]]()
    witnesses.stamp(watch.stdout or [], lines)
    into.write_text(json.dumps(witnesses.digest(lines, with_attacks=False)["verdicts"]))


class World:
    def __init__(self, exits: ExitStack, options: argparse.Namespace) -> None:
        self.exits, self.options, self.cores = exits, options, sorted(os.sched_getaffinity(0))
        self.folder = Path(exits.enter_context(tempfile.TemporaryDirectory(prefix="floodwatch-fanout-")))
        self.sites = [sites.Site(address(site)) for site in (*SITES, *HUBS)]
        self.loss, self.is_cut = (multiprocessing.Value("d", 0, lock=False) for _ in range(2))
        self.processes = dict[tuple[str, int, int], subprocess.Popen[bytes]]()
        self.noters = list[multiprocessing.Process]()
        for site, own in enumerate(self.sites):
            self.move_to(site)
            carrier = multiprocessing.Process(target=sites.carry, args=(own, self.sites, self.path))
            carrier.start()
            exits.callback(carrier.kill)

    def move_to(self, site: int) -> None:
        """What this process starts from now on has that site's cores."""
        os.sched_setaffinity(0, [self.cores[site - len(SITES)]] if site in HUBS else self.cores[len(HUBS) :])

    def path(self, source: str, destination: str) -> float | None:
        here, there = sorted(CONTINENTS.index(zone_of(int(it.split(".")[3]) - 1)) for it in (source, destination))
        crosses_cut = here != there and CONTINENTS.index(CUT_ZONE) in (here, there)
        is_lost = (self.is_cut.value and crosses_cut) or random.random() < self.loss.value
        return None if is_lost else FAR_MS.get((here, there), NEAR_MS) / 2000

    def run(self, program: Path, command: str) -> None:
        subprocess.run([program, *command.split()], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def start(self, kind: str, site: int, command: str, **options: Any) -> "subprocess.Popen[bytes]":
        self.move_to(site)
        key = kind, site, sum(it[:2] == (kind, site) for it in self.processes)
        log_path = (self.options.logs or self.folder) / "{}-{}-{}.log".format(*key)
        with self.sites[site].entered(), log_path.open("w") as log:
            # What makes the verdicts must not take the cores of what carries them.
            words = ["nice", f"-n{10 * (kind in ('collector', 'routers'))}", self.options.binary, *command.split()]
            process = subprocess.Popen(words, cwd=self.folder, stderr=log, **options)
        self.processes[key] = process
        self.exits.callback(process.wait)
        self.exits.callback(process.kill)
        return process

    def write_deployment(self) -> list[int]:
        """Gives each router's site."""
        self.move_to(0)
        (self.folder / "scenario.toml").write_text(scenario(self.options.seed, self.options.victims))
        self.run(self.options.generator, "dump scenario.toml . --no-datagrams")
        rows = list(csv.DictReader((self.folder / "roster.csv").read_text().splitlines()))
        homes = [int(row["region"][1:]) for row in rows]

        def init(folder: str, hosts: str) -> None:
            for row, site in zip(rows, homes, strict=True):
                row["collectors"] = f"{address(site)}:6343"
                row["zone"] = zone_of(site) if folder == "prod" else ""
            lines = [",".join(rows[0]), *(",".join(row.values()) for row in rows)]
            (self.folder / "roster.csv").write_text("\n".join(lines))
            self.run(self.options.binary, f"init {folder} --roster roster.csv --prefixes prefixes.csv --max-liars 1 {hosts}")

        zones = [f"--zone-hosts {zone_of(k)}={','.join(map(address, SITES[k : k + 3]))}" for k in SITES[::3]]
        init("prod", f"{' '.join(zones)} --hub-hosts {','.join(map(address, HUBS))}")
        # This one runs nowhere. It tells the drill's routers where to send.
        init("deployment", f"--hosts {','.join(map(address, SITES[::3]))}")
        (self.folder / "scenario.toml").rename(self.folder / "deployment/scenario.toml")
        return homes

    def start_daemons(self, homes: list[int]) -> float:
        """Gives the time from which the phases count."""
        t0_ms = int((time.time() + WARM_UP_S) * 1000)
        for hub, site in enumerate(HUBS):
            self.start("hub", site, f"hub --config prod/hub-h{hub}.toml")
        for site in SITES:
            own, first = f"prod/{zone_of(site)}", homes.index(site)
            self.start("server", site, f"server --config {own}/server-s{site % 3}.toml")
            self.start("collector", site, f"collector --config {own}/collectors/{address(site)}-6343.toml")
            routers = f"--range {first}-{first + homes.count(site) - 1}"
            self.start("routers", site, f"drill-part routers --dir . --out . --t0-ms {t0_ms} {routers}")
        return t0_ms / 1000

    def start_reader(self, site: int, first: int | None) -> None:
        """It begins with that one of its zone's servers, or else reads the hubs."""
        members = [site // 3 * 3 + ((first or 0) + k) % 3 for k in range(3)]
        kind, folder, apis = ("far", "prod", HUBS) if first is None else ("near", f"prod/{zone_of(site)}", members)
        servers = "".join(f" --server https://{address(api)}:7401" for api in apis)
        watch = self.start(kind, site, f"watch --json --config {folder}/reader.toml{servers}", stdout=subprocess.PIPE)
        into = self.folder / f"{kind}-{site}-{len(self.noters)}.arrivals"
        self.noters.append(multiprocessing.Process(target=note_arrivals, args=(watch, into)))
        self.noters[-1].start()

    def usage(self) -> Counter[str]:
        """The mean CPU milliseconds of each kind of process, and the packets that a hub has sent and received."""
        used, counts = Counter[str](), Counter(kind for kind, *_ in self.processes)
        for (kind, *_), process in self.processes.items():
            used[kind] += round(1000 * meters.of_process(process.pid)[0] / counts[kind])
        devices = Path(f"/proc/{self.processes['hub', min(HUBS), 0].pid}/net/dev").read_text()
        figures = devices.partition("wan:")[2].split()
        return used + Counter({"packets in": int(figures[1]), "packets out": int(figures[9])})

    def play(self, t0: float) -> dict[str, Counter[str]]:
        self.move_to(0)
        usages = {}
        for name, (start, end) in PHASES.items():
            time.sleep(max(0, t0 + start - time.time()))
            self.loss.value, self.is_cut.value = self.options.loss * ("loss" in name), name == "cut"
            before = self.usage()
            time.sleep(max(0, t0 + end - time.time()))
            usages[name] = self.usage() - before
        time.sleep(max(0, t0 + END_S - time.time()))
        for process in self.processes.values():
            process.kill()
        for noter in self.noters:
            noter.join()
        return usages


def spread(times_ms: list[float]) -> str:
    ranked = sorted(times_ms) or [math.nan]
    return "".join(f"{ranked[math.ceil(len(ranked) * share) - 1]:6.0f}" for share in (0.5, 0.99, 1))


def judge(folder: Path, t0: float, usages: dict[str, Counter[str]]) -> list[str]:
    """Prints a line for each phase, and gives the faults."""
    faults, arrivals = list[str](), defaultdict[Name, dict[tuple[str, int, str], float]](dict)
    for path in folder.glob("*.arrivals"):
        (kind, site, number), last = path.stem.split("-"), dict[str, int]()
        for at, region, seq, _ in json.loads(path.read_text()):
            faults += [f"{path.stem} has {region} {seq} out of order"] * (seq != last.get(region, seq - 1) + 1)
            last[region], arrivals[region, seq][kind, int(site), number] = seq, at - t0
    print("Milliseconds at p50, p99 and most. CPU milliseconds a second for each process, and a hub's packets a second")
    columns = ["server", "hub", "near", "far", "packets in", "packets out"]
    print(f"{'':9}verdicts{'the zone':>18}{'every reader':>18}", *(f"{it:>{max(6, len(it))}}" for it in columns))
    for phase, (start, end) in PHASES.items():
        near_ms, all_ms = list[float](), list[float]()
        for (region, seq), times in arrivals.items():
            if start <= (first := min(times.values())) < end - (phase == "loss"):
                faults += [f"{region} {seq} reached {len(times)} readers"] * (len(times) != 9 + len(SITES) + 2 * len(HUBS))
                is_cut_off = zone_of(int(region[1:])) == CUT_ZONE
                owed = [at for it, at in times.items() if phase != "cut" or (zone_of(it[1]) == CUT_ZONE) == is_cut_off]
                near_ms.append(1000 * (max(at for it, at in times.items() if it[0] == "near") - first))
                all_ms.append(1000 * (max(owed) - first))
        rates = (f"{usages[phase][it] / (end - start):{max(6, len(it))}.0f}" for it in columns)
        print(f"{phase:9}{len(all_ms):8}{spread(near_ms)}{spread(all_ms)}", *rates)
    return faults


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("--generator", type=lambda path: Path(path).resolve(), help="default: `routers`, beside it")
    parser.add_argument("--victims", type=int, default=10_000)
    parser.add_argument("--loss", type=float, default=0.02, help="the share of all packets that is lost in those phases")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--logs", type=Path, help="a folder in which the daemons' logs are kept")
    options = parser.parse_args()
    options.generator = options.generator or options.binary.with_name("routers")
    multiprocessing.set_start_method("fork")
    with ExitStack() as exits:
        world = World(exits, options)
        t0 = world.start_daemons(world.write_deployment())
        time.sleep(max(0, t0 - 10 - time.time()))
        for site in SITES:
            for first in (0, 1, 2, None):
                world.start_reader(site, first)
        for site in [*HUBS, *HUBS]:
            world.start_reader(site, None)
        faults = judge(world.folder, t0, world.play(t0))
    sys.exit("\n".join([f"{len(faults)} faults, such as:", *faults[:2]]) if faults else None)


if __name__ == "__main__":
    main()
