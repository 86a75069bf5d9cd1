"""Holds the hosts' records against the generator's truth. Times are seconds from t0, by the first host's clock."""

import bisect
import gzip
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from ipaddress import IPv4Address, IPv4Network
from itertools import pairwise
from pathlib import Path
from typing import Any

from .hops import BRANCHES, CAUSES, LEGS, Stamps
from .layout import CUT_ZONE, END_S, HOSTS, ORDERED, PROBE_S, WARM_UP_S, ZONES, zone_of
from .meters import print_usage

# The p99 from a probe's onset to its zone's slowest reader, to that zone's router, and to the slowest reader of all.
TARGETS_MS = {"zone": 160, "router": 250, "all": 1000}
# How long an attack may outlast its flood, and how far into a probe its region may still read clear.
LINGER_S, STALE_S = 25, 1.2

Phases = dict[str, tuple[float, float]]
Name = tuple[str, int]


@dataclass
class Flood:
    region: str
    victim: IPv4Address
    onset: float
    end: float
    # Without its loudest router. A flood is confirmed only if this is over the floor.
    believed_pps: float
    verdicts: list[Name] = field(default_factory=list)

    @property
    def zone(self) -> str:
        return ZONES[int(self.region[1:]) // 3]

    @property
    def is_probe(self) -> bool:
        return math.isclose(self.end - self.onset, PROBE_S, abs_tol=0.01)

    def begins_in(self, other: "Flood | None") -> bool:
        return other is not None and other.region == self.region and other.onset < self.onset < other.end


@dataclass
class Reader:
    name: str
    zone: str
    is_at_hub: bool
    arrivals: dict[Name, float]
    statuses: list[tuple[float, str, str, str]]

    def spells(self, region: str) -> list[tuple[float, float, str, str]]:
        own = [it for it in self.statuses if it[1] == region]
        ends = [it[0] for it in own[1:]] + [END_S]
        return [(at, end, status, reason) for (at, _, status, reason), end in zip(own, ends, strict=False)]


class Clock:
    """A queue delays an exchange one way only, so it goes by the quickest exchange of the nearest ten."""

    def __init__(self, record: dict[str, Any]) -> None:
        self.t0, self.exchanges = record["t0"], record["clock"]

    def true(self, at: float) -> float:
        place = bisect.bisect(self.exchanges, [at])
        nearest = self.exchanges[max(0, place - 5) : place + 5]
        return float(at - self.t0 - min(nearest, key=lambda it: it[1])[2])


class Run:
    def __init__(self, folder: Path, out: Path) -> None:
        self.wrong = defaultdict[str, list[str]](list)
        records = {
            path.name.split(".")[0]: json.loads(gzip.decompress(path.read_bytes())) for path in out.rglob("*.json.gz")
        }
        clocks = {host: Clock(record) for host, record in records.items()}
        self.wrong["hosts with no record"] = [host for host in HOSTS if host not in records]
        self.t0, self.floods = clocks["hub0"].t0, []
        for event in json.loads((folder / "truth.json").read_text())["events"]:
            clock = clocks[f"routers{event['cell']}"]
            onset = clock.true(clock.t0 + event["at"] - WARM_UP_S)
            region, victim = f"r{event['cell']}", IPv4Network(event["dst"])[0]
            self.floods.append(Flood(region, victim, onset, onset + event["for"], event["believed_pps"]))
        # A probe that was drawn on a victim of the campaign only adds to an attack that is open.
        campaign = {flood.victim: flood for flood in self.floods if not flood.is_probe}
        self.untimed = [it for it in self.floods if it.is_probe and it.begins_in(campaign.get(it.victim))]
        self.floods = [flood for flood in self.floods if flood not in self.untimed]
        self.floods.sort(key=lambda flood: flood.victim)
        self.stamps = Stamps(out, lambda host, at: clocks[host].true(at))
        self.forms: dict[Name, int] = {}
        self.readers = [
            self.reader(host, label, seen, clocks[host])
            for host, record in records.items()
            for label, seen in record["readers"].items()
        ]
        self.routes = {
            zone_of(host): [(clocks[host].true(at), prefix, is_on) for at, prefix, is_on in record["routes"]]
            for host, record in records.items()
            if record["routes"]
        }
        self.match(records["hub0"]["readers"]["hub0"]["attacks"])

    def reader(self, host: str, label: str, seen: dict[str, Any], clock: Clock) -> Reader:
        name, last = f"{host}/{label}", dict[str, int]()
        for _, region, seq, form in seen["verdicts"]:
            self.wrong["verdicts out of order"] += [f"{name} {region} {seq}"] * (seq != last.get(region, 0) + 1)
            self.wrong["verdicts in two forms"] += [name] * (self.forms.setdefault((region, seq), form) != form)
            last[region] = seq
        arrivals = {(region, seq): clock.true(at) for at, region, seq, _ in seen["verdicts"]}
        statuses = [(clock.true(at), region, status, reason) for at, region, status, reason in seen["statuses"]]
        return Reader(name, zone_of(host), label.startswith("hub"), arrivals, statuses)

    def first_shown(self, verdict: Name) -> float:
        return min(reader.arrivals.get(verdict, math.inf) for reader in self.readers)

    def match(self, attacks: list[Any]) -> None:
        """Gives each flood the verdicts that name it. A name may be as wide as its /24."""
        ends = {id: self.first_shown((region, seq)) for region, seq, step, id, *_ in attacks if step == "ended"}
        for region, seq, _, id, victim, began_ms in (attack for attack in attacks if attack[2] == "began"):
            shown, what = self.first_shown((region, seq)), f"{id} on {victim}"
            floods = self.floods
            if victim:
                name = IPv4Network(victim) if "." in victim else IPv4Network("0.0.0.0")
                first = bisect.bisect_left(floods, name[0], key=lambda flood: flood.victim)
                floods = floods[first : bisect.bisect_right(floods, name[-1], key=lambda flood: flood.victim)]
                self.wrong["too wide"] += [what] * (name.prefixlen < 24)
            began = began_ms / 1000 - self.t0
            floods = [it for it in floods if it.region == region and it.onset <= shown and began <= it.end]
            self.wrong["with no victim, beside the named"] += [f"{id} from {began:.1f} s"] * (not victim)
            self.wrong["innocent"] += [f"{what} at {shown:.1f} s"] * (not floods)
            if victim and floods:
                for flood in floods:
                    flood.verdicts.append((region, seq))
                end, ended = max(flood.end for flood in floods), ends.get(id, math.inf)
                self.wrong["ended in mid-flood"] += [f"{what} at {ended:.1f} s"] * (ended < end)
                self.wrong["left open"] += [f"{what} until {ended:.1f} s"] * (ended > end + LINGER_S)
        for flood in self.floods:
            what = f"{flood.victim} from {flood.onset:.1f} s, with {flood.believed_pps:.0f} pps beyond its loudest"
            self.wrong["never recorded"] += [what] * (not flood.verdicts)
            self.wrong["recorded twice"] += [what] * (len(flood.verdicts) > 1)

    def check_readers_and_routers(self) -> None:
        spans = {(flood.region, flood.onset + STALE_S, flood.end) for flood in self.floods if not flood.is_probe}
        for reader in self.readers:
            owed = [name for name in self.forms if reader.is_at_hub or ZONES[int(name[0][1:]) // 3] == reader.zone]
            missed = [name for name in owed if name not in reader.arrivals and self.first_shown(name) < END_S]
            self.wrong["readers that lack verdicts"] += [f"{reader.name} lacks {len(missed)}"] * bool(missed)
            for region, start, end in spans:
                clear = [it for it in reader.spells(region) if it[2] == "clear" and it[0] < end and it[1] > start]
                self.wrong["clear in a flood"] += [f"{reader.name} {region} at {it[0]:.1f} s" for it in clear]
        for zone in ZONES:
            held = {prefix for prefix, is_on in {it[1]: it[2] for it in self.routes.get(zone, [])}.items() if is_on}
            for prefix in sorted(held ^ {prefix for prefix, stands in ORDERED.items() if stands}):
                self.wrong["routes amiss at the end"].append(f"{zone} {'has' if prefix in held else 'lacks'} {prefix}")

    def delays_ms(self, flood: Flood, cut: tuple[float, float], routed: dict[str, float]) -> dict[str, float]:
        """A reader beyond the cut is owed the verdict only after that has healed."""

        def took(readers: list[Reader]) -> float:
            times = (
                min((it.arrivals.get(name, math.inf) for name in flood.verdicts), default=math.inf) for it in readers
            )
            return 1000 * (max(times) - flood.onset)

        near = [it for it in self.readers if not it.is_at_hub and it.zone == flood.zone]
        far = [it for it in self.readers if it.is_at_hub]
        if cut[0] <= flood.onset <= cut[1]:
            far = [it for it in far if (it.zone == CUT_ZONE) == (flood.zone == CUT_ZONE)]
        router_ms = 1000 * (routed.get(f"{flood.victim}/32", math.inf) - flood.onset)
        return {"zone": took(near), "router": router_ms, "all": took(near + far)}

    def path_ms(self, flood: Flood, took: dict[str, float], cut: tuple[float, float]) -> dict[str, float]:
        def hosts(kind: str) -> list[str]:
            return [host for host in HOSTS if host.startswith(kind) and zone_of(host) == flood.zone]

        stamps, verdict = self.stamps, flood.verdicts[0]
        zone, router, everyone = (flood.onset + took[to] / 1000 for to in TARGETS_MS)
        hubs = [host for host in HOSTS if host.startswith("hub")]
        if cut[0] <= flood.onset <= cut[1]:
            hubs = [host for host in hubs if (zone_of(host) == CUT_ZONE) == (flood.zone == CUT_ZONE)]
        shown, read = (min(stamps.shown(hosts(kind), *verdict)) for kind in ("server", "controller"))
        at_hubs = max(stamps.shown(hubs, *verdict))
        times = [flood.onset, *stamps.up_to_offer(f"{flood.victim}/32", flood.onset), shown, zone]
        seconds = [end - start for start, end in pairwise(times)]
        seconds += [read - shown, router - read, at_hubs - shown, everyone - at_hubs]
        # A frame's lag is stamped at its end.
        seconds.append(stamps.longest("exported", [f"routers{flood.region[1:]}"], flood.onset, times[2] + 0.05))
        seconds += [stamps.longest(hop, hosts("server"), times[5], shown) for hop in ("folded", "synced")]
        return dict(zip(LEGS | BRANCHES | CAUSES, (1000 * it for it in seconds), strict=True)) | took

    def unknown_share(self, start: float, end: float) -> float:
        """Of its own zone's regions, at the worst placed reader."""

        def share(reader: Reader) -> float:
            spells = [it for region in {it[1] for it in reader.statuses} for it in reader.spells(region)]
            return sum(max(0, min(end, it[1]) - max(start, it[0])) for it in spells if it[2] == "unknown") / 3

        return max(share(reader) for reader in self.readers if not reader.is_at_hub) / (end - start)


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(len(values) * share) - 1]


def print_hops(paths: list[tuple[Flood, dict[str, float]]]) -> None:
    """The slowest hundredth is judged twice: by the zone's slowest reader, and by the slowest of all."""
    print(f"\n{len(paths)} probes by hop. Milliseconds at p50, p90, p99 and most, and the mean of the slowest 1%")
    slowest = {to: sorted(paths, key=lambda it: -it[1][to])[: math.ceil(len(paths) / 100)] for to in ("zone", "all")}
    for name, words in (LEGS | {"zone": "all of the above"} | BRANCHES | {"all": "from the onset"} | CAUSES).items():
        figures = [percentile([path[name] for _, path in paths], share) for share in (0.5, 0.9, 0.99, 1)]
        tail = slowest["all" if name in ("hubs", "far stream", "all") else "zone"]
        figures.append(sum(path[name] for _, path in tail) / len(tail))
        print(f"{name:11}", *(f"{it:7.1f}" for it in figures), words)
    for to, tail in slowest.items():
        print(f"The slowest to {to}:")
        for flood, path in tail:
            print(f"    {flood.region} at {flood.onset:5.1f} s:", ", ".join(f"{k} {ms:.0f}" for k, ms in path.items()))


def judge(folder: Path, out: Path, phases: Phases) -> bool:
    run = Run(folder, out)
    run.check_readers_and_routers()
    routed = {prefix: at for routes in run.routes.values() for at, prefix, is_on in reversed(routes) if is_on}
    cut = phases.get("cut", (0, 0))
    delays = [(flood, run.delays_ms(flood, cut, routed)) for flood in run.floods]
    probes = [(flood.onset, took) for flood, took in delays if flood.is_probe]
    print(f"{len(run.readers)} readers. Milliseconds at p50, p99 and most")
    print(f"{'':18}floods", *(f"{name:>20}" for name in TARGETS_MS), " unknown")

    def print_row(name: str, own: list[dict[str, float]], note: str = "") -> None:
        figures = ([percentile([took[to] for took in own], share) for share in (0.5, 0.99, 1)] for to in TARGETS_MS)
        print(f"{name:18}{len(own):6}", *(f" {p50:5.0f} {p99:6.0f} {most:6.0f}" for p50, p99, most in figures), note)

    for name, (start, end) in phases.items():
        own = [took for onset, took in probes if start <= onset < end]
        print_row(name, own, f"{run.unknown_share(start, end):8.2%}")
        print_usage(out, start, end)
    print_row("all probes", [took for _, took in probes])
    print(f"    {len(run.untimed)} more fell on victims of the campaign, and are not timed")
    print_row("the campaign", [took for flood, took in delays if not flood.is_probe])
    named = [(flood, took) for flood, took in delays if flood.is_probe and flood.verdicts]
    print_hops([(flood, run.path_ms(flood, took, cut)) for flood, took in named])
    wrong = {kind: cases for kind, cases in run.wrong.items() if cases}
    for kind, cases in wrong.items():
        print(f"WRONG: {len(cases)} {kind}, such as {'; '.join(cases[:3])}")
    missed = [to for to, ms in TARGETS_MS.items() if percentile([took[to] for _, took in probes], 0.99) > ms]
    print(f"Targets missed: {', '.join(missed) or 'none'}")
    return not wrong and not missed
