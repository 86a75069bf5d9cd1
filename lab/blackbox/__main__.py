"""Plays scenarios and operators' stories with every kind of client attached, and checks what those were told.

python3 -m lab.blackbox lab/scenarios/mixed/*.toml members damage
"""

import argparse
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from . import drills, features, shift  # noqa: F401, for its stories
from .corrupt import caught
from .facts import CHECKS, Facts
from .record import Record
from .stories import STORIES


def play(binary: str, folder: Path, loss: int | None, source: Path) -> Record:
    if str(source) in STORIES:
        return shift.play(binary, folder, *STORIES[str(source)])
    shutil.copy(source, folder / "scenario.toml")
    record = drills.play(binary, folder) if loss is None else drills.play_apart(binary, folder, loss)
    shutil.rmtree(folder / "run/deployment/data")
    return record


def strain(record: Record) -> str:
    """How short of CPU the recorder's machine was."""
    loads, stalls = [e.body for e in record.of("load")], [e.got - e.asked for e in record.of("stall")]
    idle, stolen = min((load["idle"] for load in loads), default=1), max((load["stolen"] for load in loads), default=0)
    return f"at worst {idle:.0%} idle, {stolen:.0%} stolen, and a stall of {max(stalls, default=0):.2f} s"


def examine(binary: str, out: Path, loss: int | None, source: Path) -> tuple[str, dict[str, list[str]], set[str]]:
    """A summary, the breaches, and the checks that noticed damage done to a copy of the record."""
    if source.is_dir() and str(source) not in STORIES:
        record = Record.load(source)
    else:
        folder = Path(tempfile.mkdtemp(prefix=f"{source.stem}-", dir=out))
        try:
            record = play(binary, folder, loss, source)
        except RuntimeError as error:
            return str(folder), {"drill": [str(error)]}, set()
        record.save(folder)
        source = folder
    facts = Facts(record)
    breaches = {promise.__name__: found for promise in CHECKS if (found := list(promise(facts)))}
    summary = f"{source}: {len(record.entries)} entries, {len(facts.attacks)} attacks"
    return f"{summary}; {strain(record)}" if breaches else summary, breaches, caught(record)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m lab.blackbox", description=__doc__)
    what = f"a file to play, a run's folder to judge again, or one of the stories {', '.join(STORIES)}"
    parser.add_argument("scenarios", nargs="+", type=Path, help=what)
    parser.add_argument("--binary", default="target/release/floodwatch")
    parser.add_argument("--out", type=Path, default=Path("target/blackbox"), help="where each run's folder goes")
    parser.add_argument("--jobs", type=int, default=1, help="drills at once; allow four cores for each")
    parser.add_argument("--peer-loss", type=int, metavar="PERCENT", help="with TLS, in a private network; needs root")
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    failures, proven = 0, set[str]()
    each = partial(examine, str(Path(args.binary).resolve()), args.out.resolve(), args.peer_loss)
    with ProcessPoolExecutor(args.jobs) as pool:
        for summary, breaches, noticed in pool.map(each, args.scenarios):
            print("BROKEN" if breaches else "held  ", summary, flush=True)
            for promise, cases in breaches.items():
                print(f"    {promise} ({len(cases)}): {'; '.join(cases[:4])}", flush=True)
            failures += bool(breaches)
            proven |= noticed
    print(f"{len(args.scenarios) - failures} of {len(args.scenarios)} held")
    print(f"{len(proven)} of {len(CHECKS)} checks caught a corrupted record")
    for name in sorted({promise.__name__ for promise in CHECKS} - proven):
        print(f"    not shown to fail: {name}")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
