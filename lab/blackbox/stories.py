"""What operators do, as the manual has it, and then twice, and in the wrong order. Floods go on throughout."""

import random
import re
import shutil
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Timer
from time import sleep

from .shift import Formats, Shift

# Each story, with how many servers it ever has, how many members it starts with, and what its routers export.
STORIES: dict[str, tuple[Callable[[Shift], None], int, int, Formats]] = {}
# A fault counts for 3 s after its end, so the cluster owes everything again after this.
REST_S = 3.5
REFUSED = (1, 2)


def story(
    servers: int = 3, members: int = 3, formats: Formats | None = None
) -> Callable[[Callable[[Shift], None]], None]:
    return lambda function: STORIES.update({function.__name__: (function, servers, members, formats or {})})


def revise(shift: Shift, *options: str) -> None:
    shift.run("init", shift.site.dir, "--update", *options)


def apply(shift: Shift, times: int = 2) -> None:
    for _ in range(times):
        shift.admin("apply", shift.site.dir)


def edit_cluster(shift: Shift, old: str, new: str) -> None:
    path = shift.site.dir / "cluster.toml"
    path.write_text(path.read_text().replace(old, new, 1))


def copy(folder: Path, name: str) -> Path:
    return Path(shutil.copytree(folder, folder.with_name(name)))


def put_back(snapshot: Path, folder: Path) -> None:
    shutil.rmtree(folder)
    shutil.copytree(snapshot, folder)


def is_open(shift: Shift, victim: str) -> bool:
    return any(attack["victim"] == f"{victim}/32" for attack in shift.read("attacks").get("attacks", []))


def is_diverted(shift: Shift, prefix: str) -> bool:
    """By what the steady output was last told."""
    told = re.findall(rf"steady (\w+) {re.escape(prefix)}", (shift.site.folder / "actions.log").read_text())
    return told[-1:] == ["divert"]


def states(shift: Shift) -> dict[int, str]:
    return {row["vantage"]: row["state"] for row in shift.read("vantages").get("vantages", [])}


def expect_shut_out(shift: Shift, name: str) -> None:
    """A server that has learned of its removal exits with an error, and does so at every later start."""
    shift.expect(not shift.site.is_ready(name, 1), f"{name}, which was removed, is not ready")
    code = shift.site.stop(name, signal.SIGKILL)
    shift.expect(code == 2, f"{name}, which was removed, has exited", code)


@story(servers=6)
def members(shift: Shift) -> None:
    """Grows to five, replaces a dead one, and shrinks to three. Old folders and removed servers come back."""
    site = shift.site
    shift.flood(2, 45)
    first = copy(site.dir, "first")
    edit_cluster(shift, "[[cell]]", site.server_table(3) + site.server_table(4) + "[[cell]]")
    shift.admin("apply", site.dir, exits=(2,))  # before `init --update`
    revise(shift)
    shift.admin("apply", site.dir, exits=(2,))  # before the new servers run
    for name in ("s3", "s4"):
        site.install(name)
        site.start(name)
    apply(shift)
    for name in ("s3", "s4"):
        shift.expect(site.is_ready(name), f"{name} gets ready")
        shift.end(shift.down.pop(name))
    shift.admin("apply", first, exits=(2,))
    sleep(REST_S)
    with shift.stopped("s1", "wipe"):  # its cluster.toml still has three members
        shutil.rmtree(site.data("s1"))
    sleep(REST_S)

    shift.stop("s0")
    edit_cluster(shift, site.server_table(0), site.server_table(5))
    revise(shift)
    site.install("s5")
    site.start("s5")
    apply(shift)
    shift.expect(site.is_ready("s5"), "s5 gets ready")
    shift.end(shift.down.pop("s5"))
    shift.end(shift.down["s0"])
    shift.begin_on("absent", "s0")
    site.start("s0")  # the replaced machine is repaired, and boots
    sleep(REST_S)
    expect_shut_out(shift, "s0")

    for server in (1, 3):
        edit_cluster(shift, site.server_table(server), "")
        shift.begin_on("absent", f"s{server}")
    revise(shift)
    crash = Timer(random.uniform(0, 0.05), shift.stop, ["s4"])
    crash.start()
    shift.admin("apply", site.dir, exits=(0, 2))
    crash.join()
    shift.start("s4")
    apply(shift)
    for name in ("s1", "s3"):
        site.stop(name, signal.SIGTERM)
    for name in ("s2", "c0", "s5"):
        sleep(REST_S)
        with shift.stopped(name):
            sleep(1)


@story(servers=5)
def ghosts(shift: Shift) -> None:
    """Two administrators apply at once. Two members are replaced, and both boot again from snapshots, as members."""
    site = shift.site
    shift.flood(2, 40)
    snapshots = {name: copy(site.machine(name), f"{name}-snapshot") for name in ("s0", "s1")}
    rival = copy(site.dir, "rival")
    shift.run("init", rival, "--update", *site.lists(customers=5))
    revise(shift, *site.lists(customers=9))
    with ThreadPoolExecutor() as pool:
        said = list(pool.map(lambda folder: shift.admin("apply", folder, exits=(0, 2)), (site.dir, rival)))
    shift.expect(sum("is in force" in text for text in said) == 1, "one of two rival revisions wins", said)
    shift.admin("export", site.dir, "--force")  # the rival may have won
    for old, new in ((0, 3), (1, 4)):
        shift.stop(f"s{old}")
        edit_cluster(shift, site.server_table(old), site.server_table(new))
        revise(shift)
        site.install(f"s{new}")
        site.start(f"s{new}")
        apply(shift)
        shift.expect(site.is_ready(f"s{new}"), f"s{new} gets ready")
        shift.end(shift.down.pop(f"s{new}"))
        shift.end(shift.down[f"s{old}"])
        shift.begin_on("absent", f"s{old}")
        sleep(REST_S)
    for name, snapshot in snapshots.items():
        put_back(snapshot, site.machine(name))
        site.start(name)
    sleep(REST_S)
    for name in snapshots:
        expect_shut_out(shift, name)
    with shift.stopped("s2", "wipe"):  # the one member that they know has the first cluster.toml, and no disk
        shutil.rmtree(site.data("s2"))
        for name in snapshots:
            site.start(name)  # as whatever supervises them might
    sleep(REST_S)
    for name in snapshots:
        expect_shut_out(shift, name)


@story()
def losses(shift: Shift) -> None:
    """Deletes single files of a stopped server, and puts back old ones among the new, and the controller's old state."""
    site = shift.site
    shift.flood(2, 55)
    shift.admin("divert", "100.65.0.0/24")
    shift.soon("it is diverted", lambda: is_diverted(shift, "100.65.0.0/24"), 7)
    state = copy(site.folder / "state", "state.old")
    shift.admin("release", "100.65.0.0/24")
    old = {name: copy(site.data(name) / "log", "old") for name in ("s0", "s1", "s2")}
    for turn, files in enumerate(["slots", "journal-*", "checkpoint", "index*", "places", "journal-a", "kept"] * 2):
        name = f"s{turn % 3}"
        with shift.stopped(name, "rollback"):
            for path in (site.data(name) / "log").glob(files):
                path.unlink()
            for path in old[name].glob(files) if turn >= 7 else ():
                shutil.copy(path, site.data(name) / "log")
            shift.expect(True, f"{'old' if turn >= 7 else 'no'} {files} on {name}")
        if turn == 7:
            state.rename(site.folder / "state.restored")
        sleep(REST_S)


@story()
def rolling(shift: Shift) -> None:
    """Changes the lists and rotates the secret in mid-flood, with one machine down, and restarts each in turn."""
    site = shift.site
    shift.flood(2, 50)
    with shift.stopped("s2"), shift.stopped("c1"):
        revise(shift, *site.lists(spares=True, customers=9))
        apply(shift)
    shift.soon("a new router counts", lambda: states(shift).get(19) in ("calm", "witness"), 15)
    for name in ("s0", "c0", "s1", "c1", "s2"):
        sleep(REST_S)
        with shift.stopped(name, how=signal.SIGTERM):
            pass
    revise(shift, *site.lists())
    revise(shift, "--rebalance")
    apply(shift)
    shift.run("rotate", "finish", site.dir, exits=REFUSED)
    shift.run("rotate", "start", site.dir)
    shift.run("rotate", "start", site.dir, exits=(0, *REFUSED))
    shift.admin("apply", site.dir, exits=(2,))  # before the servers have their files
    for name in ("s0", "s1", "s2"):
        site.install(name)
        site.processes[name].send_signal(signal.SIGHUP)
    sleep(1)
    apply(shift)
    sleep(REST_S)
    shift.run("rotate", "finish", site.dir)
    apply(shift)
    for name in ("c0", "s0", "c1", "s1"):
        sleep(REST_S)
        with shift.stopped(name):
            sleep(0.5)


def scramble(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(random.randrange(max(1, min(path.stat().st_size, 20_000))))
        file.write(random.randbytes(16))


def halve(path: Path) -> None:
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])


def zero(path: Path) -> None:
    path.write_bytes(bytes(path.stat().st_size))


@story()
def damage(shift: Shift) -> None:
    """Harms one kind of file at a time, on each server in turn, and then a running server's and the collectors'."""
    site = shift.site
    shift.flood(2, 60)
    revise(shift, *site.lists(customers=9))
    apply(shift)
    harms: list[tuple[str, Callable[[Path], None]]] = [
        *((files, scramble) for files in ("slots", "places", "journal-*", "index*", "[clfkr]*")),
        *((files, halve) for files in ("slots", "places", "journal-*", "index*")),
        *((files, zero) for files in ("slots", "journal-*", "index*", "checkpoint")),
        *((files, Path.unlink) for files in ("index*", "places")),
    ]
    for turn, (files, harm) in enumerate(harms):
        name = f"s{turn % 3}"
        with shift.stopped(name, "rollback"):
            for path in (site.data(name) / "log").glob(files):
                harm(path)
            shift.ledger(name, "show", exits=(0, 1))
            shift.expect(True, f"{harm.__name__} {files} of {name}")
        sleep(REST_S)
    for files in ("slots", "index*"):
        for path in (site.data("s0") / "log").glob(files):
            scramble(path)
    with shift.stopped("c0", "wipe"):
        for path in site.machine("c0").glob("*.state*"):
            scramble(path)
    sleep(25)  # its warm-up, and a pass of the scrub
    with shift.stopped("c1"):
        sleep(5)
    sleep(10)


@story()
def restores(shift: Shift) -> None:
    """Puts back old snapshots of whole machines, and backups, whole and cut short, where they are and are not needed."""
    site, backup = shift.site, shift.site.folder / "monday.backup"
    shift.flood(2, 50)
    snapshots = {name: copy(site.machine(name), f"{name}-snapshot") for name in ("s0", "s1", "s2", "c0")}
    shift.admin("backup", backup)
    shift.admin("backup", backup, exits=REFUSED)
    shift.run("ledger", "export", backup)
    short = Path(shutil.copy(backup, backup.with_suffix(".short")))
    halve(short)
    shift.ledger("s0", "restore", backup, exits=REFUSED)  # it is running
    revise(shift, *site.lists(customers=9))
    apply(shift)
    shift.admin("maintenance", "start", "28")
    for name in ("s0", "c0", "s1", "s2", "s0"):
        with shift.stopped(name, "rollback"):
            put_back(snapshots[name], site.machine(name))
        sleep(REST_S)
    with shift.stopped("s1"):
        shift.ledger("s1", "restore", short, exits=REFUSED)
        shift.ledger("s1", "restore", backup)
        shift.ledger("s1", "restore", backup)
        shift.ledger("s1", "recover", exits=(1,))
    sleep(REST_S)
    with shift.stopped("s2", "wipe"):  # a new machine, with the first files, which can still found a ledger
        shutil.rmtree(site.machine("s2"))
        site.install("s2")
    sleep(REST_S)
    # A backup on one empty disk founds another ledger, which the others must shut out.
    with shift.stopped("s0", "wipe"):
        shutil.rmtree(site.data("s0"))
        shift.ledger("s0", "restore", backup)
        site.start("s0")
        shift.expect(not site.is_ready("s0", 4), "a server with another ledger is not ready")
        site.stop("s0", signal.SIGKILL)
        shutil.rmtree(site.data("s0"))
    shift.soon("maintenance outlasts it all", lambda: states(shift).get(28) == "maintenance")


@story()
def recovery(shift: Shift) -> None:
    """Loses two disks, and later all three, with an attack open and an order standing. No verdict is in doubt."""
    site, names, backup = shift.site, ("s0", "s1", "s2"), shift.site.folder / "last.backup"
    shift.admin("divert", "100.65.0.0/24")
    revise(shift, *site.lists(spares=True))
    apply(shift)
    shift.admin("maintenance", "start", "28")
    for lost in (2, 3):
        victim = shift.flood(2, 24)
        shift.flooding.clear()
        sleep(8)
        for name in names:
            shift.stop(name, "refound")
        slots = {name: re.findall(r"last slot\D*(\d+)", shift.ledger(name, "show")) for name in names}
        best = max(names, key=lambda name: int(slots[name][0]))
        backup.unlink(missing_ok=True)
        shift.ledger(best, "backup", backup)
        for name in (name for name in names if name != best or lost == 3):
            shutil.rmtree(site.data(name))
        for name in names:  # before any command
            site.start(name)
        shift.expect(not site.is_ready(best, 2), f"{lost} lost disks stop the cluster")
        for name in names:
            site.stop(name, signal.SIGKILL)
        if lost == 3:
            shift.ledger(best, "restore", backup, exits=REFUSED)  # its own cluster.toml is a revision behind
            site.install(best)
        for _ in range(2):
            shift.ledger(best, *(["recover", "--accept-risk"] if lost == 2 else ["restore", str(backup)]))
        for name in (name for name in names if name != best):
            shutil.rmtree(site.data(name))
        shift.start(*names)
        shift.flooding.set()
        sleep(8)
        shift.expect(is_open(shift, victim), "the attack is still open")
        shift.expect(is_diverted(shift, "100.65.0.0/24"), "the order still stands")
        known = states(shift)
        shift.expect(known.get(28) == "maintenance" and 29 in known, "maintenance and the revision last", known)
    shift.admin("release", "100.65.0.0/24")


@story()
def maintenance(shift: Shift) -> None:
    """Takes routers out and brings them back, twice and backwards, in mid-flood and over a restart of everything."""
    shift.admin("maintenance", "end", "21-22")
    shift.admin("maintenance", "start", "21-27", exits=REFUSED)  # one router is no more than may lie
    shift.admin("maintenance", "start", "999", exits=REFUSED)
    for _ in range(2):
        shift.admin("maintenance", "start", "25-28")
    shift.admin("maintenance", "start", "21-23", exits=REFUSED)  # too many, with those that are out
    sleep(1)
    unseen = shift.flood(2, 4, (5, 6, 7, 8), is_owed=False)
    sleep(3)
    shift.expect(not is_open(shift, unseen), "routers that are out begin no attack")
    sleep(REST_S)
    shift.flood(2, 15)
    shift.admin("maintenance", "end", "25-26")
    for name in ("s0", "s1", "s2"):
        shift.stop(name)
    shift.admin("maintenance", "end", "27", exits=REFUSED)
    shift.start("s0", "s1", "s2")
    out = [27, 28]
    shift.soon("just those are out", lambda: [n for n, s in states(shift).items() if s == "maintenance"] == out)
    shift.admin("maintenance", "start", "27-28", "--for", "3s")
    shift.soon("the time runs out", lambda: "maintenance" not in states(shift).values(), 8)
    sleep(15)
    victim = shift.flood(2, 6, (5, 6, 7, 8), is_owed=False)
    shift.soon("routers that are back count", lambda: is_open(shift, victim), 2)
    for _ in range(2):
        shift.admin("maintenance", "end", "21-28")


@story()
def orders(shift: Shift) -> None:
    """Gives the commands twice, and while servers and the controller are down. A controller is back within 4 s."""
    wide, narrow, brief, within_s = "100.66.0.0/23", "100.66.1.0/24", "100.67.0.0/24", 7
    shift.admin("resume")
    shift.admin("confirm", "r2-99-1", exits=REFUSED)
    for _ in range(2):
        shift.admin("divert", narrow)
    shift.soon("it is diverted", lambda: is_diverted(shift, narrow), within_s)
    with shift.stopped("s0"):
        shift.admin("release", wide)
        shift.soon("one release ends both orders", lambda: not is_diverted(shift, narrow), within_s)
        shift.admin("divert", narrow)
    shift.soon("a later order beats a release", lambda: is_diverted(shift, narrow), within_s)
    shift.admin("divert", brief, "--for", "9s")
    shift.soon("it is diverted for a time", lambda: is_diverted(shift, brief), within_s)
    for name in ("s0", "s1"):
        shift.stop(name)
    shift.admin("release", narrow, exits=REFUSED)
    sleep(6)  # floods go unrecorded
    shift.stop("s2")
    shift.start("s0", "s1", "s2")
    shift.soon("its time runs out", lambda: not is_diverted(shift, brief), 2 * within_s)
    for _ in range(2):
        shift.admin("release", narrow)
    shift.soon("it is released", lambda: not is_diverted(shift, narrow), within_s)


@story()
def clocks(shift: Shift) -> None:
    """Steps one clock at a time, back and forth, and restarts its machine with it."""
    shift.flood(2, 60)
    day = 86_400
    for name, offset_s in (("s0", -day), ("c0", day), ("s1", day), ("c1", -5), ("s2", -2), ("c0", 2), ("s0", 1)):
        step = shift.begin_on("clock-step", name)
        shift.site.set_clock(name, offset_s)
        sleep(4)
        with shift.stopped(name):
            pass
        sleep(4)
        shift.site.set_clock(name, 0)
        shift.end(step)
        sleep(REST_S + 3)
    for offset_s in (day, -day, 0):
        shift.site.set_clock("controller", offset_s)
        sleep(8)


@story()
def gaps(shift: Shift) -> None:
    """One collector hears no router for a while, and a flood begins or ends about when it hears them again."""
    for turn, (for_s, onset_s) in enumerate([(2, 2.05), (2, 1.7), (0.6, 0.6), (5, 4.9), (2, 0.2), (1.2, 1.5)]):
        shift.cut_off(turn % 2, for_s)
        sleep(onset_s)
        shift.flood(2, 1.5)
        sleep(for_s - onset_s + REST_S + 1)


@story()
def bereaved(shift: Shift) -> None:
    """One member dies. Another restarts within the minute, which takes a command, and after it, which takes none."""
    site = shift.site
    shift.stop("s2")
    sleep(REST_S)
    shift.stop("s0")
    site.start("s0")
    shift.expect(not site.is_ready("s0", 3), "it waits for the dead member")
    shift.ledger("s0", "start-without", "s2", "--accept-risk", exits=REFUSED)  # it is running
    site.stop("s0", signal.SIGKILL)
    shift.ledger("s0", "start-without", "s2", exits=(1,))
    for _ in range(2):
        shift.ledger("s0", "start-without", "s2", "--accept-risk")
    shift.start("s0")
    sleep(70)
    for name, action in (("s1", "kill"), ("s0", "wipe")):
        shift.stop(name, action)
        if action == "wipe":
            shutil.rmtree(site.data(name))
        started = shift.clients.now()
        shift.start(name)
        shift.expect(shift.clients.now() < started + 5, f"{name} is back within 5 s, with no command")
        sleep(REST_S)
    shift.start("s2")
    sleep(REST_S)
    with shift.stopped("s1"):  # the others go on only if the third has been taken back
        sleep(REST_S)
