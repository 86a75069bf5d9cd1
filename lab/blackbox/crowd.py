"""Times the lists of forty operators' pages, with 10,000 open attacks and as many routes, and the alarms meanwhile.

    cargo build --release -p floodwatch -p floodwatch-routers
    python3 -m lab.blackbox.crowd target/release/floodwatch

That needs eight cores, and takes 100 s, on loopback. The server that is asked and the hub share two cores, and the
readers have two. All forty
load both long lists at the same moment, every two seconds, and ask for the page's short ones every second.
It exits 1 if an answer is refused, lacks an attack or takes over a second.
"""

import argparse
import csv
import http.client
import json
import math
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .carrier import layout, meters, witnesses
from .carrier.host import background
from .fanout import spread

READERS, ROUTERS, WARM_UP_S, SETTLE_S, PHASE_S, PROBE_EVERY_S = 40, 100, 25, 15, 10, 0.37
PORTS = {"server": 7401, "hub": 7451}
# Who is asked, and in which coding.
PHASES = [("nobody", ""), ("server", "zstd"), ("server", "identity"), ("hub", "zstd"), ("hub", "identity")]
END_S = SETTLE_S + len(PHASES) * (PHASE_S + 2)
LONG = {"attacks": "/v1/attacks?open=true", "routes": "/v1/diversions?orders=false&protection=true"}
SHORT = ["/v1/attacks?open=true&sort=peak&limit=200", "/v1/cluster", "/v1/coverage", "/v1/regions"]


@dataclass
class Answer:
    kind: str
    is_whole: bool
    took_ms: float
    length: int


def probes() -> dict[str, float]:
    """The onset of each victim's flood."""
    turns = range(int((END_S - SETTLE_S) / PROBE_EVERY_S) - 5)
    return {f"10.{turn % 200}.{turn // 200}.77": SETTLE_S + turn * PROBE_EVERY_S for turn in turns}


def scenario(seed: int, victims: int) -> str:
    text = (
        f"seed = {seed}\nduration_s = {END_S}\n[fleet]\nregions = 1\nvantages = {ROUTERS}\nmax_liars = 1\n[routers]\n"
        f"customers = 200\ncollectors = 1\nmedian_gbps = 1.0\nsamples_per_s = 50.0\nlimit = 10000.0\nwarm_up_s = {WARM_UP_S}\n"
        f"[[attack]]\nregions = 'all'\nat_s = 1\nfor_s = {END_S - 1}\nvectors = ['syn']\npacket_bytes = [40, 60]\ngbps = 0.05\n"
        f"entrances = 10\nvictims = {victims}\n"
    )
    flood = {"site": 0, "for_s": layout.PROBE_S, "vector": "udp", "gbps": 10, "entrances": 20}
    return text + "".join(layout.PROBE.format(victim=victim, at_s=at_s, **flood) for victim, at_s in probes().items())


class World:
    def __init__(self, exits: ExitStack, options: argparse.Namespace) -> None:
        self.exits, self.options, self.cores = exits, options, sorted(os.sched_getaffinity(0))
        self.folder = Path(exits.enter_context(tempfile.TemporaryDirectory(prefix="floodwatch-crowd-")))
        self.asked = dict[str, subprocess.Popen[bytes]]()
        self.lines = list[tuple[float, bytes]]()
        os.sched_setaffinity(0, self.cores[-2:])
        self.write_deployment()
        self.t0 = round(time.time() + WARM_UP_S, 3)
        self.start_all()

    def run(self, program: Path, command: str) -> None:
        subprocess.run([program, *command.split()], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def start(self, command: str, cores: list[int] | None = None, stdout: int | None = None) -> "subprocess.Popen[bytes]":
        words = ["taskset", "-c", ",".join(map(str, cores or self.cores[2:-2])), self.options.binary, *command.split()]
        with ((self.options.logs or self.folder) / f"{command.split()[0]}.log").open("a") as log:
            process = subprocess.Popen(words, cwd=self.folder, stdout=stdout or log, stderr=log)
        self.exits.callback(process.wait)
        self.exits.callback(process.kill)
        return process

    def write_deployment(self) -> None:
        (self.folder / "scenario.toml").write_text(scenario(self.options.seed, self.options.victims))
        self.run(self.options.generator, "dump scenario.toml . --no-datagrams")
        rows = list(csv.DictReader((self.folder / "roster.csv").read_text().splitlines()))
        # The first runs nowhere. It tells the drill's routers where to send.
        for folder, zone in (("deployment", ""), ("prod", "eu")):
            rows = [row | {"collectors": "127.0.0.1:6343", "zone": zone} for row in rows]
            lines = [",".join(rows[0]), *(",".join(row.values()) for row in rows)]
            (self.folder / "roster.csv").write_text("\n".join(lines))
            self.run(self.options.binary, f"init {folder} --roster roster.csv --prefixes prefixes.csv --max-liars 1")
        (self.folder / "scenario.toml").rename(self.folder / "deployment/scenario.toml")
        (self.folder / "rules.toml").write_text(layout.RULES.format(neighbor="127.0.0.1", port=layout.BGP_PORT))
        self.token = tomllib.loads((self.folder / "prod/admin.toml").read_text())["token"]

    def start_all(self) -> None:
        background(witnesses.play_router, ("127.0.0.1", layout.BGP_PORT), [])
        self.asked["server"] = self.start("server --config prod/eu/server-s0.toml", self.cores[:2])
        self.asked["hub"] = self.start("hub --config prod/hub-h0.toml", self.cores[:2])
        for number in (1, 2):
            self.start(f"server --config prod/eu/server-s{number}.toml")
        self.start("collector --config prod/eu/collectors/127.0.0.1-6343.toml")
        self.start(f"drill-part routers --dir . --out . --t0-ms {round(self.t0 * 1000)} --range 0-{ROUTERS - 1}")
        self.start("controller --config prod/eu/admin.toml --rules rules.toml --state-dir state")
        self.start("bgp --rules rules.toml --state-dir state")
        self.wait_until(-5)
        server = f"--server http://127.0.0.1:{PORTS['server']}"
        watch = self.start(f"watch --json --config prod/eu/reader.toml {server}", stdout=subprocess.PIPE)
        background(witnesses.stamp, watch.stdout, self.lines)

    def wait_until(self, at_s: float) -> None:
        time.sleep(max(0, self.t0 + at_s - time.time()))

    def connect(self, whom: str, path: str, coding: str) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection("127.0.0.1", PORTS[whom], timeout=30)
        connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}", "Accept-Encoding": coding})
        return connection

    def poll(self, phase: tuple[str, str], kind: str, path: str, times: list[float]) -> list[Answer]:
        """An answer that takes too long makes it skip the requests that were due meanwhile."""
        (whom, coding), answers, buffer = phase, [], bytearray(1 << 20)
        for at_s in (at_s for at_s in times if time.time() < self.t0 + at_s + 0.5):
            self.wait_until(at_s)
            with closing(self.connect(whom, path, coding)) as connection:
                response = connection.getresponse()
                length = sum(iter(partial(response.readinto, buffer), 0))
            is_whole = response.status == 200 and not response.getheader("floodwatch-missed")
            answers.append(Answer(kind, is_whole, 1000 * (time.time() - self.t0 - at_s), length))
        return answers

    def play(self, phase: tuple[str, str], start_s: float) -> list[Answer]:
        self.wait_until(start_s - 1.5)
        with ThreadPoolExecutor(READERS * (len(LONG) + len(SHORT))) as pool:
            polls = []
            for reader in range(READERS if phase[0] in PORTS else 0):
                seconds = [start_s + second for second in range(PHASE_S)]
                polls += [pool.submit(self.poll, phase, kind, path, seconds[::2]) for kind, path in LONG.items()]
                polls += [pool.submit(self.poll, phase, "short", it, [at + reader / READERS for at in seconds]) for it in SHORT]
        self.wait_until(start_s + PHASE_S)
        return [answer for poll in polls for answer in poll.result()]

    def count(self, whom: str, path: str, field: str) -> int:
        with closing(self.connect(whom, path, "identity")) as connection:
            return len(json.load(connection.getresponse())[field])

    def cpu_s(self) -> list[float]:
        return [meters.of_process(process.pid)[0] for process in self.asked.values()]

    def alarms_ms(self, start_s: float) -> list[float]:
        events = ((at, json.loads(line)) for at, line in self.lines if b'"udp"' in line)
        named = {it["victim"]: at - self.t0 for at, event in events for it in event.get("began", [])}
        onsets = ((victim, at_s) for victim, at_s in probes().items() if start_s <= at_s < start_s + PHASE_S)
        return [1000 * (named.get(f"{victim}/32", math.inf) - at_s) for victim, at_s in onsets]


def measure(world: World) -> list[str]:
    """Prints a line for each phase, and gives the faults."""
    faults, rows = [], []
    with closing(world.connect("server", LONG["routes"], "identity")) as connection:
        # The page of 0.8.0 judged the protection by itself.
        if connection.getresponse().status == http.HTTPStatus.BAD_REQUEST:
            LONG["routes"] = LONG["routes"].removesuffix("&protection=true")
    world.wait_until(SETTLE_S - 2)
    counts = {(whom, it): world.count(whom, LONG[kind], it) for whom in PORTS for kind, it in zip(LONG, ["attacks", "diversions"], strict=True)}
    print(*(f"{count} {field} at the {whom}." for (whom, field), count in counts.items()))
    faults += ["a list lacks a tenth or more"] * (min(counts.values()) < 0.9 * world.options.victims)
    for turn, phase in enumerate(PHASES):
        start_s, by_kind = SETTLE_S + turn * (PHASE_S + 2), defaultdict[str, list[Answer]](list)
        before, began = world.cpu_s(), time.time()
        for answer in world.play(phase, start_s):
            by_kind[answer.kind].append(answer)
            faults += [f"{' in '.join(phase)}: {answer.kind} refused or incomplete"] * (not answer.is_whole)
            faults += [f"{' in '.join(phase)}: {answer.kind} over 1 s"] * (answer.took_ms > 1000)
        cores = [(now - then) / (time.time() - began) for then, now in zip(before, world.cpu_s(), strict=True)]
        screen_mb = sum(max((it.length for it in by_kind[kind]), default=0) for kind in LONG) / 1e6
        times = "".join(spread([it.took_ms for it in by_kind[kind]]) for kind in (*LONG, "short"))
        answered = sum(it.is_whole for kind in LONG for it in by_kind[kind])
        rows.append((start_s, f"{' '.join(phase):16}{answered:5}{times}{screen_mb:7.1f}{cores[0]:7.2f}{cores[1]:6.2f}"))
    world.wait_until(END_S)
    print(f"Whole long lists, of {READERS * PHASE_S}. Milliseconds at p50, p99 and most. Both lists' megabytes. Cores")
    print(f"{'':16}lists{'attacks':>18}{'routes':>18}{'short':>18}     MB server   hub{'alarms':>18}")
    for start_s, row in rows:
        print(row + spread(world.alarms_ms(start_s)))
    return faults


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("--generator", type=lambda path: Path(path).resolve(), help="default: `routers`, beside it")
    parser.add_argument("--victims", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--logs", type=Path, help="a folder in which the daemons' logs are kept")
    options = parser.parse_args()
    options.generator = options.generator or options.binary.with_name("routers")
    with ExitStack() as exits:
        faults = measure(World(exits, options))
    sys.exit("\n".join(f"{count} times: {fault}" for fault, count in Counter(faults).items()) if faults else None)


if __name__ == "__main__":
    main()
