"""What happens when, drawn beforehand, so that no machine has to be told anything during the run."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path
from random import Random

COLLECTOR_PORT = 6343
# One revision is applied in each period. Its first third is left to that, and one disk is lost in each of the others.
PERIOD_S = 54.0
# A dead member's successor starts this long after its death.
VACANT_S = 5.0
# If it has not been replaced by then, it is brought back on an empty disk, as the runbook has it.
DEAD_S = 20.0


@dataclass
class Fault:
    action: str  # "kill", "pause", "wipe" or "rollback"
    daemon: str
    at_s: float
    for_s: float


@dataclass
class Timetable:
    """Daemons are the servers s0, s1, ..., and the collectors c0 and c1."""

    hosts: dict[str, str]
    members: list[list[str]]  # of each revision, from the first
    faults: list[Fault]

    @classmethod
    def load(cls, folder: Path) -> "Timetable":
        table = json.loads((folder / "timetable.json").read_text())
        return cls(table["hosts"], table["members"], [Fault(**fault) for fault in table["faults"]])

    def save(self, folder: Path) -> None:
        (folder / "timetable.json").write_text(json.dumps(asdict(self), indent=1))

    @property
    def duration_s(self) -> float:
        return len(self.members) * PERIOD_S

    @property
    def servers(self) -> list[str]:
        return [name for name in self.hosts if name[0] == "s"]

    def revision_at(self, at_s: float) -> int:
        return min(len(self.members), max(0, int(at_s // PERIOD_S)) + 1)

    def members_at(self, at_s: float) -> list[str]:
        return self.members[self.revision_at(at_s) - 1]

    def term(self, server: str) -> tuple[float, float]:
        """From when a revision that has it is due until one that lacks it is."""
        periods = [n for n, members in enumerate(self.members) if server in members]
        return periods[0] * PERIOD_S, (periods[-1] + 1) * PERIOD_S

    def address(self, server: str, port: int) -> str:
        """Port 0 takes reports, 1 is the API's, and 2 the peers'. The founders have the usual ones."""
        return f"{self.hosts[server]}:{7400 + 10 * max(0, int(server[1:]) - 2) + port}"

    def api(self, server: str) -> str:
        return f"https://{self.address(server, 1)}"

    def add_server(self, rng: Random, machines: list[str], beside: list[str]) -> str:
        name = f"s{len(self.servers)}"
        self.hosts[name] = rng.choice([host for host in machines if all(self.hosts[s] != host for s in beside)])
        return name

    def add_revision(self, rng: Random, machines: list[str]) -> None:
        """Three members become five, and five three, and after each of those a dead one is replaced."""
        members, count = list(self.members[-1]), 8 - len(self.members[-1])
        if len(self.members) % 2 == 0:
            dead, count = members.pop(rng.randrange(len(members))), len(self.members[-1])
            self.faults.append(Fault("wipe", dead, self.duration_s - VACANT_S, DEAD_S))
        while len(members) < count:
            members.append(self.add_server(rng, machines, members))
        self.members.append(sorted(rng.sample(members, count), key=lambda name: int(name[1:])))

    def add_faults(self, rng: Random, count: int) -> None:
        for period, members in enumerate(self.members):
            for share in (0.35, 0.62):
                action, at_s = rng.choice(["wipe", "rollback"]), (period + share) * PERIOD_S
                self.faults.append(Fault(action, rng.choice(members), at_s, rng.uniform(0, 2)))
        # These fall at any time, and so also on each other, on changes of members and on lost disks.
        while len(self.faults) < count:
            at_s = rng.uniform(3, self.duration_s - 5)
            daemon = rng.choice([*self.members_at(at_s), rng.choice(["c0", "c1"])])
            self.faults.append(Fault(rng.choice(["kill", "pause"]), daemon, at_s, rng.choice([0.05, 0.3, 1, 3])))
        self.faults.sort(key=lambda fault: fault.at_s)


def draw(seed: int, machines: list[str], collectors: list[str], changes: int, faults: int) -> Timetable:
    rng, founders = Random(seed), ["s0", "s1", "s2"]
    table = Timetable(dict(zip(["c0", "c1", *founders], collectors + machines, strict=False)), [founders], [])
    for _ in range(changes):
        table.add_revision(rng, machines)
    if faults:
        table.add_faults(rng, faults)
    return table
