"""What clients were told, and the scenario that they were told it in."""

import json
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from functools import cache
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# The controller's rules, which the checks must know too.
HOLD_S = 1.5
MAX_HOLD_S = 3.0
ALLOW = ["0.0.0.0/1", "128.0.0.0/2", "192.0.0.0/5", "200.0.0.0/5", "2000::/3"]
# After the scenario: time for the cluster to heal, the last alarm to close and its hold to pass.
SETTLE_S = 12.0
# A client leaves a server that is silent or confirms nothing for a second, once its last lease has ended.
MOVE_S = 2.0


@dataclass(slots=True)
class Entry:
    """One answer or event. Times are seconds from t0; an event was `asked` for when its stream was."""

    client: str  # "poll/2" polls server 2; a later "/" starts a detail, such as a stream's number
    kind: str
    asked: float
    got: float
    body: Json

    @property
    def role(self) -> str:
        return self.client.split("/")[0]


@dataclass(frozen=True)
class Span:
    """One repeat of a flood or a fault."""

    start: float
    end: float
    table: Json


@dataclass
class Record:
    """Its queries remember their answers, so ask them only once the run is over."""

    scenario: Json
    t0: float
    entries: list[Entry]

    def __post_init__(self) -> None:
        self.of, self.spans = cache(self.find_entries), cache(self.find_spans)

    @classmethod
    def load(cls, folder: Path) -> "Record":
        head, *lines = (folder / "record.jsonl").read_text().splitlines()
        return cls(**json.loads(head), entries=[Entry(**json.loads(line)) for line in lines])

    def save(self, folder: Path) -> None:
        rows = [{"t0": self.t0, "scenario": self.scenario}, *map(asdict, self.entries)]
        (folder / "record.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))

    def find_entries(self, kind: str, *roles: str) -> list[Entry]:
        return [e for e in self.entries if e.kind == kind and (not roles or e.role in roles)]

    def statuses(self, *roles: str) -> Iterator[tuple[Entry, Json]]:
        return ((e, status) for e in self.of("status", *roles) for status in e.body["regions"])

    def verdicts(self) -> Iterator[tuple[Entry, Json]]:
        """Every copy of every verdict, however it was read, less the readable time that the commands add."""
        for e in self.entries:
            if e.kind in ("verdict", "page"):
                for verdict in e.body.get("verdicts", [e.body]):
                    yield e, {key: value for key, value in verdict.items() if key != "decided_at"}

    def awake(self, start: float, end: float) -> float:
        """The time from start to end, less the recorder's own stalls."""
        return end - start - sum(max(0, min(end, e.got) - max(start, e.asked)) for e in self.of("stall"))

    def since_t0(self, unix_ms: float) -> float:
        return unix_ms / 1000 - self.t0

    def decided(self, verdict: Json) -> float:
        return self.since_t0(verdict["epoch"] * 50)

    def find_spans(self, table: str, region: str | None = None) -> list[Span]:
        end = self.duration
        return [
            Span(start, min(start + row["for_s"], end), row)
            for row in self.scenario.get(table, [])
            if region is None or row.get("regions") == "all" or region in row.get("regions", [])
            for n in range(row.get("repeat", 1))
            if (start := row["at_s"] + n * row.get("every_s", 0)) < end
        ]

    def floods(self, region: str) -> list[Span]:
        """Those on counters and those through routers."""
        return self.spans("flood", region) + self.spans("attack", region)

    def is_blind(self, region: str, start: float, end: float) -> bool:
        """Whether the region's reports may be lost or withheld, counting 3 s of recovery or a collector's warm-up."""
        lost = self.spans("drowning", region) + self.spans("fault", region)
        if any(s.start <= end and start <= s.end + 3 for s in lost):
            return True
        warm_up_s = self.scenario.get("routers", {}).get("warm_up_s", 30)
        out = {
            collector
            for s in self.spans("fault")
            for collector in s.table.get("collectors", [])
            if s.start <= end and start <= s.end + 3 + (warm_up_s if s.table["action"] == "wipe" else 0)
        }
        return len(out) > 1

    def present(self) -> list[int]:
        """The servers that belong to the cluster at the end."""
        gone = [s for s in self.spans("fault") if s.table["action"] == "absent" and s.end >= self.duration]
        return [n for n in range(self.servers) if not any(n in s.table["servers"] for s in gone)]

    def is_refounded(self, before: float) -> bool:
        """Whether an operator has founded a new ledger, which voids every cursor."""
        return any(s.table["action"] == "refound" and s.start < before for s in self.spans("fault"))

    def faults(self, start: float, end: float) -> list[Span]:
        """The servers' faults that touch a stretch of time, counting 3 s of recovery."""
        spans = self.spans("fault")
        return [s for s in spans if "servers" in s.table and s.start <= end and start <= s.end + 3]

    def victims(self, fault: Span) -> set[int]:
        """The servers that a fault may have hit."""
        servers = fault.table.get("servers", [])
        return set(range(self.servers) if isinstance(servers, str) else servers)

    def faulty(self, start: float, end: float) -> int:
        """The most servers that may be faulty or recovering. Each turn of "busiest" may be another server."""
        hit = [s.table["servers"] for s in self.faults(start, end) if s.table["action"] != "absent"]
        listed = {server for servers in hit if isinstance(servers, list) for server in servers}
        return self.servers if "all" in hit else len(listed) + hit.count("busiest")

    def working(self, start: float, end: float) -> bool:
        """Whether the ledger can spare all those: one server with three members, and two with five."""
        return self.faulty(start, end) <= (self.members - 1) // 2

    def delay_s(self, start: float, end: float) -> float:
        """The network's delay, and the time to move on if both of a client's servers may have failed."""
        return self.network_s + (MOVE_S if self.faulty(start, end) > 1 else 0)

    @property
    def duration(self) -> float:
        return float(self.scenario["duration_s"])

    @property
    def servers(self) -> int:
        return int(self.scenario.get("fleet", {}).get("servers", 3))

    @property
    def members(self) -> int:
        return int(self.scenario.get("fleet", {}).get("members", min(self.servers, 3)))

    @property
    def network_s(self) -> float:
        return float(10 + 4 * self.scenario.get("network", {}).get("rtt_ms", 0)) / 1000

    @property
    def skew_s(self) -> float:
        return float(self.scenario.get("traffic", {}).get("clock_skew_ms", 2)) / 1000
