"""Runs every kind of client against a cluster, and writes down what each is told."""

import gc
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
from contextlib import contextmanager, suppress
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import Any

from .record import SETTLE_S, Entry, Json, Record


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
    # Unlike ca.pem, this is also good for servers that are added later.
    authority = tomllib.loads((folder / "run/deployment/reader.toml").read_text())["ca"]
    return [urllib.request.HTTPSHandler(context=ssl.create_default_context(cadata=authority))]


class Clients:
    def __init__(self, binary: str, folder: Path, scenario: Json) -> None:
        run = json.loads((folder / "run/run.json").read_text())
        self.controller_config = "admin"
        self.binary, self.folder = binary, folder
        self.apis = [server["api"] for server in run["servers"]]
        self.headers = {"Authorization": f"Bearer {run['token']}"} if run["token"] else {}
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), *trust(folder, self.apis[0]))
        self.record = Record(scenario, run["t0_unix_ms"] / 1000, [])
        self.admin_token = tomllib.loads((folder / "run/deployment/admin.toml").read_text())["token"]
        self.newest: dict[str, int] = {}
        self.first_cursor: str | None = None
        self.done = threading.Event()

    def now(self) -> float:
        return time.time() - self.record.t0

    def note(self, client: str, kind: str, asked: float, body: Json) -> None:
        self.record.entries.append(Entry(client, kind, asked, self.now(), body))

    def command(self, *words: str, config: str = "reader") -> list[str]:
        return [self.binary, *words, "--config", str(self.folder / f"run/deployment/{config}.toml")]

    def until(self, after_end_s: float) -> None:
        """Waits for a time after the scenario's end, which an operator's story only sets when it gets there."""
        while self.now() < self.record.duration + after_end_s and not self.done.wait(0.02):
            pass

    def get(self, server: int, path: str, post: Json | None = None, token: str = "") -> tuple[int, bytes]:
        """The HTTP status and body; 0 for no answer."""
        headers = {"Authorization": f"Bearer {token or self.admin_token}"} if post else self.headers
        try:
            body = json.dumps(post).encode() if post else None
            request = urllib.request.Request(self.apis[server] + path, body, headers)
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
            if refusal.code == 409:
                return None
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
        self.until(SETTLE_S - 3)
        if self.stream(f"late/{server}", server, self.first_cursor, float("inf")) is None:
            self.stream(f"late/{server}", server, None, float("inf"))

    def list_attacks(self) -> None:
        """Takes the open attacks from one server, and follows their cursor on another."""
        while not self.done.wait(0.1):
            asked = self.now()
            code, body = self.get(random.randrange(len(self.apis)), "/v1/attacks?open=true")
            if code == 200:
                client, answer = f"lister/{asked:.3f}", json.loads(body)
                self.note(client, "open", asked, answer)
                self.stream(client, random.randrange(len(self.apis)), answer["cursor"], 2)

    def take_stock(self, server: int) -> None:
        """Once all is over, reads every attack since t0, page by page, and all orders and diversions."""
        self.until(SETTLE_S - 1.5)
        asked, attacks, paging = self.now(), list[Json](), "limit=7"
        while (reply := self.get(server, f"/v1/attacks?since={self.record.t0 * 1000:.0f}&{paging}"))[0] == 200:
            page = json.loads(reply[1])
            attacks += page["attacks"]
            if page["next"] is None:
                self.note(f"stock/{server}", "attacks", asked, {"attacks": attacks})
                break
            paging = f"limit={20 * len(attacks) + 7}&before={page['next']}"
        for kind, path in (("orders", "/v1/orders?all=true"), ("diversions", "/v1/diversions")):
            code, body = self.get(server, path)
            if code == 200:
                self.note(f"stock/{server}", kind, asked, json.loads(body))

    def watch(self, client: str, sleeps: bool) -> None:
        # In its own session, since a stopped process is hung up on if its group loses its shell.
        command = self.command("watch", "--json")
        with running(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, start_new_session=True) as process:
            reader = threading.Thread(target=self.read_watch, args=(client, process))
            reader.start()
            while sleeps and not self.done.wait(random.uniform(3, 5)) and self.now() < self.record.duration:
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
            self.note(client, kind, started, {"regions": [body]} if kind == "status" else body)

    def run(self, command: list[str]) -> tuple[float, int, list[Json]]:
        asked = self.now()
        result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
        return asked, result.returncode, [json.loads(line) for line in result.stdout.splitlines() if line[:1] == "{"]

    def status(self) -> None:
        while not self.done.wait(0.15):
            asked, code, lines = self.run(self.command("status", "--json"))
            self.note("status", "status", asked, {"regions": [], "exit": code} | (lines[0] if lines else {}))

    def history(self) -> None:
        while not self.done.wait(0.4) and self.now() < self.record.duration + SETTLE_S - 2:
            asked, code, lines = self.run(self.command("history", "--json", "--last", "3"))
            self.note("history", "page", asked, {"exit": code, "verdicts": lines})

    def backup(self) -> None:
        """Keeps the last few verdicts of each region from each backup."""
        path = self.folder / "ledger.backup"
        while not self.done.wait(5) and self.now() < self.record.duration:
            asked, code, _ = self.run(self.command("backup", str(path), config="admin"))
            tails: dict[str, list[Json]] = {}
            # Line by line, since splitting a long backup at once holds up every other client.
            with suppress(FileNotFoundError), path.open() as lines:
                for verdict in (row for row in map(json.loads, lines) if "region" in row):
                    tails[verdict["region"]] = [*tails.get(verdict["region"], [])[-2:], verdict]
            self.note("backup", "page", asked, {"exit": code, "verdicts": [v for t in tails.values() for v in t]})
            path.unlink(missing_ok=True)

    def notice_stalls(self, clients: list[threading.Thread]) -> None:
        """Notes when this process was itself held up, which the cluster is not to blame for."""
        while any(client.is_alive() for client in clients):
            asked = self.now()
            time.sleep(0.01)
            if self.now() - asked > 0.05:
                self.note("recorder", "stall", asked, {})

    def gauge_machine(self) -> None:
        """Notes each second's shares of idle time and of time that a hypervisor took, which explain late runs."""

        def ticks() -> list[int]:
            return [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]

        asked, before = self.now(), ticks()
        while not self.done.wait(1):
            after = ticks()
            spent = [new - old for old, new in zip(before, after, strict=True)]
            self.note("recorder", "load", asked, {"idle": spent[3] / sum(spent), "stolen": spent[7] / sum(spent)})
            asked, before = self.now(), after

    def spare_the_record(self) -> None:
        """Keeps Python's garbage collector from going through all entries, which would stop every client."""
        while not self.done.wait(1):
            gc.collect()
            gc.freeze()

    def guard(self, job: Callable[[], None]) -> None:
        """A client that dies must fail the run, not leave a thinner record that passes."""
        try:
            job()
        except Exception as error:
            self.note("recorder", "exit", 0, {"early": repr(error)})
            raise

    def play(self, *others: Callable[[], None]) -> Record:
        jobs = [*others, self.hop, self.drop_in, self.list_attacks, self.status, self.history, self.backup]
        jobs += [
            self.gauge_machine,
            self.spare_the_record,
            partial(self.watch, "watch", sleeps=False),
            partial(self.watch, "sleeper", sleeps=True),
        ]
        for job in (self.poll, self.page, self.follow, self.come_back, self.take_stock):
            jobs += [partial(job, server) for server in range(len(self.apis))]
        threads = [threading.Thread(target=self.guard, args=(job,)) for job in jobs]
        threads.append(threading.Thread(target=self.notice_stalls, args=(threads.copy(),)))
        for thread in threads:
            thread.start()
        try:
            self.until(SETTLE_S)
        finally:
            self.done.set()
            for thread in threads:
                thread.join()
        self.record.entries.sort(key=lambda entry: entry.got)
        return self.record
