"""Follows each timed flood through the daemons' stamps, along the path that first reached a reader."""

import bisect
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path

# Each leg of the path, up to the zone's slowest reader. They add up to the whole.
LEGS = {
    "export": "the onset, to the first sample's arrival at a collector",
    "evidence": "until the samples make it an attack",
    "weighing": "until the tracker hands its run to the outbox",
    "outbox": "until the run is sent",
    "uplink": "until a server reads it",
    "fold": "until a server offers its verdict",
    "commit": "until a server shows the verdict",
    "stream": "until the zone's slowest reader has it",
}
# These begin when a server shows the verdict.
BRANCHES = {
    "controller": "until the zone's controller reads it",
    "speaker": "from there, until the router has the route",
    "hubs": "until the last hub in reach shows it",
    "far stream": "from there, until the slowest reader of all has it",
}
# The longest of each kind while the flood was on its way.
CAUSES = {
    "lag": "of the routers' generator",
    "round": "of a recorder, after the run came",
    "sync": "of a server's disk, after the run came",
}


class Stamps:
    """`true` turns a host's Unix time into seconds from t0."""

    def __init__(self, out: Path, true: Callable[[str, float], float]) -> None:
        # By hop and victim: when it was stamped, by which process, and the run's onset and confirmation.
        self.runs = defaultdict[tuple[str, str], list[tuple[float, str, float, float]]](list)
        # By host and region: each verdict's number, and when it was shown or read.
        self.verdicts = defaultdict[str, dict[str, list[tuple[int, float]]]](lambda: defaultdict(list))
        # By hop and host: when a piece of work ended, and how many seconds it took.
        self.spans = defaultdict[tuple[str, str], list[tuple[float, float]]](list)
        for path in out.rglob("*.hops"):
            host = path.name.split("-")[0]
            for line in path.read_text().splitlines()[:-1]:
                micros, hop, *details = line.split()
                at = true(host, int(micros) / 1e6)
                for first, *rest in (detail.split(",") for detail in details):
                    if hop in ("shown", "read"):
                        self.verdicts[host][first].append((int(rest[0]), at))
                    elif hop in ("exported", "folded", "synced"):
                        self.spans[hop, host].append((at, int(first) / 1e6))
                    else:
                        began, confirmed = [true(host, int(ms) / 1e3) for ms in rest] or (at, at)
                        self.runs[hop, first].append((at, path.stem, began, confirmed))
        for spans in self.spans.values():
            spans.sort()

    def first(self, hop: str, victim: str, after: float, process: str = "") -> tuple[float, str, float, float]:
        stamps = (it for it in self.runs[hop, victim] if it[0] >= after and it[1].startswith(process))
        return min(stamps, default=(math.inf, "", math.inf, math.inf))

    def shown(self, hosts: Iterable[str], region: str, seq: int) -> list[float]:
        return [min((at for n, at in self.verdicts[host][region] if n >= seq), default=math.inf) for host in hosts]

    def longest(self, hop: str, hosts: Iterable[str], start: float, end: float) -> float:
        """Of the pieces of work that ended in that time."""

        def within(spans: list[tuple[float, float]]) -> list[tuple[float, float]]:
            return spans[bisect.bisect(spans, (start,)) : bisect.bisect(spans, (end,))]

        return max((took for host in hosts for _, took in within(self.spans[hop, host])), default=0)

    def up_to_offer(self, victim: str, onset: float) -> list[float]:
        """When each leg ended, from `export` to `fold`."""
        sent, sender, *_ = self.first("sent", victim, onset)
        named, _, began, confirmed = self.first("named", victim, onset, sender)
        return [began, confirmed, named, sent, *(self.first(hop, victim, onset)[0] for hop in ("received", "offered"))]
