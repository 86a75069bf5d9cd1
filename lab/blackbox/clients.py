"""Runs every kind of client against a drill's cluster, and writes down what each is told."""

import json
import random
import signal
import ssl
import subprocess
import threading
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import Any

from . import apart
from .record import ALLOW, HOLD_S, SETTLE_S, Entry, Json, Record

# Logs the time and the event. Until the Unix time in $2, it refuses about one delivery in three.
HOOK = """event=$(cat); [ "$(date +%s)" -lt "$2" ] && [ $((1$(date +%N) % 3)) = 0 ] && exit 1
echo "$(date +%s.%N) $1 $3 $4 $event" >> "$0" """


@contextmanager
def running(command: list[str], **options: Any) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def trust(folder: Path, api: str) -> list[urllib.request.HTTPSHandler]:
    if not api.startswith("https:"):
        return []
    return [urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=folder / "run/deployment/ca.pem"))]


class Clients:
    def __init__(self, binary: str, folder: Path, scenario: Json) -> None:
        run = json.loads((folder / "run/run.json").read_text())
        self.binary, self.folder = binary, folder
        self.apis = [server["api"] for server in run["servers"]]
        self.headers = {"Authorization": f"Bearer {run['token']}"} if run["token"] else {}
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), *trust(folder, self.apis[0]))
        self.record = Record(scenario, run["t0_unix_ms"] / 1000, [])
        self.duration = float(scenario["duration_s"])
        self.newest: dict[str, int] = {}
        self.first_cursor: str | None = None
        self.done = threading.Event()

    def now(self) -> float:
        return time.time() - self.record.t0

    def note(self, client: str, kind: str, asked: float, body: Json) -> None:
        self.record.entries.append(Entry(client, kind, asked, self.now(), body))

    def command(self, *words: str, config: str = "reader") -> list[str]:
        return [self.binary, *words, "--config", str(self.folder / f"run/deployment/{config}.toml")]

    def get(self, server: int, path: str) -> tuple[int, bytes]:
        """The HTTP status and body; 0 for no answer."""
        try:
            request = urllib.request.Request(self.apis[server] + path, headers=self.headers)
            with self.opener.open(request, timeout=3) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, b""
        except (OSError, HTTPException):
            return 0, b""

    def poll(self, server: int) -> None:
        while not self.done.wait(0.05):
            asked = self.now()
            code, body = self.get(server, "/v1/regions")
            if code == 200:
                self.note(f"poll/{server}", "status", asked, json.loads(body))
            asked = self.now()
            self.note(f"poll/{server}", "ready", asked, {"code": self.get(server, "/readyz")[0]})

    def page(self, server: int) -> None:
        """Asks for the history just short of the newest verdict, where a lagging server would be caught."""
        while not self.done.wait(0.03):
            if self.newest:
                region = next(reversed(self.newest.copy()))
                after, asked = max(0, self.newest.get(region, 0) - random.choice((1, 1, 3))), self.now()
                code, body = self.get(server, f"/v1/regions/{region}/verdicts?after={after}&limit=9")
                if code == 200:
                    self.note(f"page/{server}", "page", asked, {"region": region, "after": after} | json.loads(body))

    def stream(self, client: str, server: int, cursor: str | None, events: float) -> str | None:
        """Reads up to so many events, and returns the cursor that resumes after them."""
        headers = self.headers | ({"Last-Event-ID": cursor} if cursor else {})
        request = urllib.request.Request(self.apis[server] + "/v1/stream", headers=headers)
        asked, fields = self.now(), dict[str, str]()
        try:
            with self.opener.open(request, timeout=2) as reply:
                for line in reply:
                    if line != b"\n":
                        name, _, value = line.decode().partition(":")
                        fields[name] = value.strip()
                    elif "data" in fields:
                        self.on_event(client, asked, fields)
                        cursor, fields, events = fields.get("id", cursor), {}, events - 1
                        if events <= 0 or self.done.is_set():
                            break
        except urllib.error.HTTPError as refusal:
            self.note(client, "refused", asked, {"code": refusal.code})
        except (OSError, HTTPException):
            pass
        return cursor

    def on_event(self, client: str, asked: float, fields: dict[str, str]) -> None:
        body = json.loads(fields["data"])
        self.note(client, fields["event"], asked, body)
        if fields["event"] == "verdict" and client.startswith("follow"):
            self.newest[body["region"]] = max(self.newest.pop(body["region"], 0), body["seq"])

    def follow(self, server: int) -> None:
        cursor = None
        while not self.done.wait(0.05):
            cursor = self.stream(f"follow/{server}", server, cursor, float("inf"))

    def hop(self) -> None:
        """Changes server every few events, so that cursors from the middle of a burst get used."""
        cursor = None
        while not self.done.wait(0.01):
            cursor = self.stream("hop", random.randrange(len(self.apis)), cursor, random.randint(1, 9))
            self.first_cursor = self.first_cursor or cursor

    def drop_in(self) -> None:
        while not self.done.wait(0.05):
            self.stream(f"fresh/{self.now():.3f}", random.randrange(len(self.apis)), None, 2)

    def come_back(self, server: int) -> None:
        """Resumes, once all is over, from the run's first cursor."""
        self.done.wait(self.duration + SETTLE_S - 3 - self.now())
        self.stream(f"late/{server}", server, self.first_cursor, float("inf"))

    def watch(self, client: str, sleeps: bool) -> None:
        with running(self.command("watch", "--json"), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            reader = threading.Thread(target=self.read_watch, args=(client, process))
            reader.start()
            while sleeps and not self.done.wait(random.uniform(3, 5)) and self.now() < self.duration:
                process.send_signal(signal.SIGSTOP)
                time.sleep(random.uniform(0.5, 4))
                process.send_signal(signal.SIGCONT)
            self.done.wait()
            self.note(client, "exit", 0, {"early": process.poll()})
            process.kill()
            reader.join()

    def read_watch(self, client: str, process: "subprocess.Popen[str]") -> None:
        started = self.now()
        for line in process.stdout or ():
            body = json.loads(line)
            kind = body.pop("event")
            self.note(client, kind, started, body if kind == "verdict" else {"regions": [body]})

    def run(self, command: list[str]) -> tuple[float, int, list[Json]]:
        asked = self.now()
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        return asked, result.returncode, [json.loads(line) for line in result.stdout.splitlines() if line[:1] == "{"]

    def status(self) -> None:
        while not self.done.wait(0.15):
            asked, code, lines = self.run(self.command("status", "--json"))
            self.note("status", "status", asked, {"regions": [], "exit": code} | (lines[0] if lines else {}))

    def history(self) -> None:
        while not self.done.wait(0.4) and self.now() < self.duration + SETTLE_S - 2:
            asked, code, lines = self.run(self.command("history", "--json", "--last", "3"))
            self.note("history", "page", asked, {"exit": code, "verdicts": lines})

    def backup(self) -> None:
        """Keeps the last few verdicts of each region from each backup."""
        path = self.folder / "ledger.backup"
        while not self.done.wait(5) and self.now() < self.duration:
            asked, code, _ = self.run(self.command("backup", str(path), config="admin"))
            tails: dict[str, list[Json]] = {}
            # Line by line, since splitting a long backup at once holds up every other client.
            with suppress(FileNotFoundError), path.open() as lines:
                for verdict in (row for row in map(json.loads, lines) if "seq" in row):
                    tails[verdict["region"]] = [*tails.get(verdict["region"], [])[-2:], verdict]
            self.note("backup", "page", asked, {"exit": code, "verdicts": [v for t in tails.values() for v in t]})
            path.unlink(missing_ok=True)

    def control(self) -> None:
        """Kills the controller again and again: sometimes a standby takes over, sometimes none is left."""
        log, rules = self.folder / "actions.log", self.folder / "rules.toml"
        log.write_text("")
        outputs = [
            f'[output.{name}]\nkind = "command"\nprogram = "/bin/sh"\nargs = '
            + json.dumps(["-c", HOOK, str(log), name, f"{refuses_until:.0f}"])
            for name, refuses_until in (("steady", 0), ("flaky", self.record.t0 + self.duration))
        ]
        rules.write_text("\n".join([f"allow = {json.dumps(ALLOW)}", f"hold_s = {HOLD_S}", *outputs]))
        command = self.command("controller", "--rules", str(rules), "--state-dir", str(self.folder / "state"))
        with (self.folder / "controller.log").open("w") as errors:
            while not self.done.is_set():
                started = self.now()
                with running(command, stderr=errors) as first:
                    self.done.wait(random.uniform(2, 4))
                    with running(command, stderr=errors) as standby:
                        self.done.wait(random.uniform(0.2, 2))
                        self.note("controller", "exit", started, {"early": first.poll()})
                        first.kill()
                        started = self.now()
                        last = self.now() > self.duration - 8
                        self.done.wait(None if last else random.uniform(0.05, 4))
                        self.note("controller", "exit", started, {"early": standby.poll()})
                self.done.wait(random.uniform(0, 4))
        self.read_actions(log)

    def read_actions(self, log: Path) -> None:
        for line in log.read_text().splitlines():
            at, output, verb, subject, event = line.split(" ", 4)
            if event:  # empty if the controller was killed between starting the program and writing to it
                got, body = float(at) - self.record.t0, json.loads(event)
                action = body | {"argv": [verb, subject]}
                self.record.entries.append(Entry(f"output/{output}", "action", got, got, action))

    def notice_stalls(self) -> None:
        """Notes when this process was itself held up, which the cluster is not to blame for."""
        while not self.done.is_set():
            asked = self.now()
            time.sleep(0.01)
            if self.now() - asked > 0.05:
                self.note("recorder", "stall", asked, {})

    def guard(self, job: Callable[[], None]) -> None:
        """A client that dies must fail the run, not leave a thinner record that passes."""
        try:
            job()
        except Exception as error:
            self.note("recorder", "exit", 0, {"early": repr(error)})
            raise

    def play(self) -> Record:
        jobs: list[Callable[[], None]] = [self.hop, self.drop_in, self.status, self.history, self.backup, self.control]
        jobs += [
            self.notice_stalls,
            partial(self.watch, "watch", sleeps=False),
            partial(self.watch, "sleeper", sleeps=True),
        ]
        for job in (self.poll, self.page, self.follow, self.come_back):
            jobs += [partial(job, server) for server in range(len(self.apis))]
        threads = [threading.Thread(target=self.guard, args=(job,)) for job in jobs]
        for thread in threads:
            thread.start()
        try:
            time.sleep(self.duration + SETTLE_S - self.now())
        finally:
            self.done.set()
            for thread in threads:
                thread.join()
        self.record.entries.sort(key=lambda entry: entry.got)
        return self.record


def record(binary: str, folder: Path) -> Record:
    """Plays the folder's scenario.toml. The drill's own result becomes one more entry."""
    scenario = folder / "scenario.toml"
    command = [binary, "drill", str(scenario), "--run-dir", str(folder / "run"), "--linger-s", f"{SETTLE_S + 1:.0f}"]
    with (folder / "drill.log").open("w") as log, running(command, stdout=log, stderr=log) as drill:
        while not (folder / "run/run.json").exists():
            with suppress(subprocess.TimeoutExpired):
                raise RuntimeError(f"the drill exited {drill.wait(0.02)} before it began")
        clients = Clients(binary, folder, tomllib.loads(scenario.read_text()))
        clients.play()
        clients.note("drill", "exit", 0, {"early": drill.wait(60) or None})
        return clients.record


def record_apart(binary: str, folder: Path, loss_percent: int) -> Record:
    """The same with TLS and tokens, and with loss between the servers."""
    with (folder / "drill.log").open("w") as log, ThreadPoolExecutor(1) as pool:
        drill = apart.Drill(binary, folder, log)
        drill.prepare(loss_percent)
        result = pool.submit(drill.play)
        while not (folder / "run/run.json").exists():
            with suppress(TimeoutError):
                raise RuntimeError(f"the drill ended with {result.result(0.02)} before it began")
        clients = Clients(binary, folder, drill.plan.scenario)
        clients.play()
        clients.note("drill", "exit", 0, {"early": result.result() or None})
        return clients.record
