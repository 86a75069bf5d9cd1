"""An operator's shift: floods come and go while a story works on the deployment, and all that it does is written down."""

import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import count
from multiprocessing.connection import Connection
from pathlib import Path

from . import mitigation, routers
from .clients import Clients
from .deployment import REGION_OF, REGIONS, Deployment
from .exports import SAMPLING
from .record import Json, Record

WARM_UP_S = 20
# A story that takes longer has hung.
LONGEST_S = 400.0
# By default floods enter by these routers of their region, counted from 1.
ENTRANCES = (1, 2, 3, 4)

# The routers that export something other than sFlow.
Formats = dict[int, str]


class Floods:
    """Sends floods through the routers, and adds each to the record's scenario."""

    def __init__(self, clients: Clients, generator: Connection) -> None:
        self.clients, self.generator, self.scenario = clients, generator, clients.record.scenario
        self.hosts = count(1)
        self.flooding, self.sending = threading.Event(), threading.Lock()
        self.flooding.set()

    def flood(
        self,
        region: int,
        for_s: float,
        entrances: tuple[int, ...] = ENTRANCES,
        is_owed: bool = True,
        victim: str = "",
        vector: str = "",
    ) -> str:
        """One through a single router cannot be told from a lie, so an attack for it would be false."""
        with self.sending:
            victim = victim or f"10.{region}.{next(self.hosts) % 256}.77"
            vector, through = vector or random.choice(["syn", "ntp"]), [10 * region + n for n in entrances]
            table: Json = {"regions": [f"r{region}"], "victim": victim, "vectors": [vector], "gbps": None}
            # Half the samples that the promised 150 ms need, and a tick of the generator.
            table |= {"at_s": self.clients.now(), "for_s": for_s} | ({"within_ms": 300} if is_owed else {})
            table["pps"] = len(through) * routers.FLOOD_SAMPLES_PER_S * SAMPLING
            self.scenario.setdefault("attack" if len(through) > 1 else "lone", []).append(table)
            self.generator.send(routers.Flood(victim, vector, through, time.time() + for_s))
        return victim

    def keep_flooding(self) -> None:
        """r0 always has an attack open, and r1 goes from clear to attack and back. r2 is the story's."""
        for turn in count():
            if self.clients.done.wait(random.uniform(1.2, 1.8)):
                return
            if self.flooding.is_set():
                self.flood(0, 3)
                if turn % 4 == 0:
                    self.flood(1, 2)

    def stop_flooding(self) -> None:
        """Ends the scenario, once the last flood is over."""
        self.flooding.clear()
        ends = [table["at_s"] + table["for_s"] for table in self.scenario["attack"]]
        self.scenario["duration_s"] = max([self.clients.now() + 3, *ends]) + 0.1


class Shift(Floods):
    def __init__(self, site: Deployment, clients: Clients, generator: Connection) -> None:
        super().__init__(clients, generator)
        self.site = site
        self.down: dict[str, Json] = {}

    def expect(self, held: bool, what: str, said: object = "") -> None:
        self.clients.note("operator", "step", self.clients.now(), {"held": held, "what": what, "said": str(said)})

    def run(self, *words: str | Path, exits: tuple[int, ...] = (0,)) -> str:
        result = subprocess.run([self.site.binary, *words], capture_output=True, text=True, timeout=90, check=False)
        said = f"exit {result.returncode}: {result.stdout}{result.stderr}"
        self.expect(
            result.returncode in exits, " ".join(word.name if isinstance(word, Path) else word for word in words), said
        )
        return result.stdout

    def admin(self, *words: str | Path, exits: tuple[int, ...] = (0,)) -> str:
        return self.run(*words, "--config", self.site.dir / "admin.toml", exits=exits)

    def ledger(self, name: str, *words: str | Path, exits: tuple[int, ...] = (0,)) -> str:
        return self.run("ledger", *words, "--config", self.site.config(name), exits=exits)

    def read(self, *words: str) -> Json:
        return dict(json.loads(self.admin(*words, "--json", exits=(0, 1, 3)) or "{}"))

    def soon(self, what: str, holds: Callable[[], object], within_s: float = 5) -> None:
        end = time.time() + within_s
        while not (held := bool(holds())) and time.time() < end:
            time.sleep(0.2)
        self.expect(held, what)

    def begin(self, action: str, **where: list[int] | list[str]) -> Json:
        table: Json = {"action": action, "at_s": self.clients.now(), "for_s": LONGEST_S, **where}
        self.scenario["fault"].append(table)
        return table

    def end(self, table: Json) -> None:
        table["for_s"] = self.clients.now() - table["at_s"]

    def begin_on(self, action: str, name: str) -> Json:
        return self.begin(action, **{"servers" if name[0] == "s" else "collectors": [int(name[1])]})

    def stop(self, name: str, action: str = "kill", how: signal.Signals = signal.SIGKILL) -> None:
        self.down[name] = self.begin_on(action, name)
        code = self.site.stop(name, how)
        self.expect(code == (0 if how == signal.SIGTERM else -how), f"{name} runs until it is stopped", code)

    def start(self, *names: str) -> None:
        for name in names:
            self.site.start(name)
        for name in names:
            self.expect(name[0] == "c" or self.site.is_ready(name), f"{name} gets ready")
            self.end(self.down.pop(name))

    @contextmanager
    def stopped(self, name: str, action: str = "kill", how: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        self.stop(name, action, how)
        yield
        self.start(name)

    def cut_off(self, collector: int, for_s: float) -> None:
        """From the routers, which go on numbering what they send."""
        self.begin("cut", collectors=[collector])["for_s"] = for_s
        with self.sending:
            self.generator.send(routers.Cut(collector, time.time() + for_s))

    def tell(self, story: Callable[["Shift"], None]) -> None:
        try:
            time.sleep(3)
            story(self)
            for name, process in self.site.processes.items():
                self.expect(process.poll() is None, f"{name} runs to the end", process.poll())
        finally:
            self.stop_flooding()


def play(
    binary: str, folder: Path, story: Callable[[Shift], None], servers: int, members: int, formats: Formats
) -> Record:
    """Starts so many members. The clients also try the addresses of the other servers, which the story may add."""
    with ExitStack() as exits:
        site = Deployment(binary, folder, exits)
        generator = routers.start(
            exits, REGION_OF, [("127.0.0.1", port) for port in site.collector_ports], formats, None
        )
        site.found(members)
        time.sleep(WARM_UP_S)
        apis = [{"api": site.api(n)} for n in range(servers)]
        (folder / "run/run.json").write_text(
            json.dumps({"t0_unix_ms": time.time() * 1000, "token": None, "servers": apis})
        )
        scenario: Json = {"duration_s": LONGEST_S, "attack": [], "fault": [], "routers": {"warm_up_s": WARM_UP_S}}
        scenario["fleet"] = {"regions": REGIONS, "servers": servers, "members": members}
        clients = Clients(binary, folder, scenario)
        shift = Shift(site, clients, generator)
        shift.down = {f"s{n}": shift.begin_on("absent", f"s{n}") for n in range(members, servers)}
        jobs = mitigation.jobs(clients, site.clock_env("controller"))
        return clients.play(*jobs, shift.keep_flooding, lambda: shift.tell(story))
