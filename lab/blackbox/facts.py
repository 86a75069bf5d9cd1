"""What the checks share: the ledger and the attacks that a record shows."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from ipaddress import ip_network
from math import inf
from typing import cast

from .record import Entry, Json, Record, Span

Breaches = Iterator[str]
Check = Callable[["Facts"], Breaches]
CHECKS: list[Check] = []

STOPPERS = ("kill", "power-cut", "wipe", "rollback", "pause", "isolate", "absent", "refound", "halt")
# The recorder shares a machine with the drill, so what it times can be this late.
LAG_S = 0.25


def check(function: Check) -> Check:
    CHECKS.append(function)
    return function


def where(entry: Entry, region: str = "") -> str:
    return f"{entry.client} {region} at {entry.got:.3f}"


def inside(prefix: str, others: list[str]) -> bool:
    inner = ip_network(prefix)
    return any(inner.overlaps(o) and inner.prefixlen >= o.prefixlen for o in map(ip_network, others))


def overlapping(spans: list[Span], start: float, end: float) -> list[Span]:
    return [s for s in spans if s.start < end and start < s.end]


def is_plain(flood: Json) -> bool:
    """Whether chance cannot hide it: abrupt, steady, and large at enough routers."""
    if "gbps" in flood:
        steady = not any(key in flood for key in ("ramp_s", "pulse_s", "hop_s", "scrubbed_after_s", "loss"))
        return steady and "within_ms" in flood
    strong = flood["intensity"] >= 1 and flood.get("seen_by", 1) >= 0.7 and not flood.get("ramp_s")
    return bool(strong and flood["kind"] != "mimic" and flood.get("expect", "deadline") == "deadline")


@dataclass
class Attack:
    """An attack as its verdicts tell it, and when each was first shown to anyone."""

    region: str
    began: Json
    first_seq: int
    opened: float
    ended: Json | None = None
    last_seq: float = inf
    closed: float = inf

    @property
    def victim(self) -> str | None:
        return cast(str | None, self.began["victim"])

    @property
    def began_ms(self) -> int:
        """Its end may have restated it."""
        return cast(int, {**self.began, **(self.ended or {})}["began_ms"])

    def is_open_at(self, seq: int) -> bool:
        return self.first_seq <= seq < self.last_seq


class Facts:
    """A record, with the ledger that its clients saw between them."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.ledger: dict[str, dict[int, Json]] = defaultdict(dict)
        self.shown_at: dict[tuple[str, int], float] = {}
        self.rises: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for entry, verdict in record.verdicts():
            region, seq = verdict["region"], verdict["seq"]
            self.ledger[region].setdefault(seq, verdict)
            self.shown_at.setdefault((region, seq), entry.got)
            if seq > self.highest(region):
                self.rises[region].append((entry.got, seq))
        # Outputs keep their own times, so they date a verdict truly even while the recorder is held up.
        for entry in (e for e in record.of("action") if e.body["event"] == "verdict"):
            key = entry.body["region"], entry.body["seq"]
            self.shown_at[key] = min(entry.got, self.shown_at.get(key, inf))
        self.attacks: dict[str, Attack] = {}
        for _, verdict in self.news():
            region, seq = verdict["region"], verdict["seq"]
            for began in verdict["began"]:
                self.attacks[began["id"]] = Attack(region, began, seq, self.shown_at[region, seq])
            for ended in verdict["ended"]:
                if attack := self.attacks.get(ended["id"]):
                    attack.ended, attack.last_seq, attack.closed = ended, seq, self.shown_at[region, seq]

    def open_at(self, region: str, seq: int) -> set[str]:
        return {name for name, attack in self.attacks.items() if attack.region == region and attack.is_open_at(seq)}

    def highest(self, region: str, before: float = float("inf")) -> int:
        count = bisect_left(self.rises[region], (before, 0))
        return self.rises[region][count - 1][1] if count else 0

    def news(self) -> Iterator[tuple[Json, Json]]:
        """Each verdict that was decided during the run, after the one before it."""
        for verdicts in self.ledger.values():
            for seq, verdict in sorted(verdicts.items()):
                if seq - 1 in verdicts and self.record.decided(verdict) > -0.2:
                    yield verdicts[seq - 1], verdict

    def outputs(self) -> list[list[Entry]]:
        actions = self.record.of("action")
        return [[e for e in actions if e.client == f"output/{name}"] for name in ("steady", "flaky")]
