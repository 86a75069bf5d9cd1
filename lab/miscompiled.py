"""Fails if Rust's optimiser has deleted a comparison whose result is still read.

    RUSTFLAGS=--emit=mir cargo build --release && python3 -m lab.miscompiled target/release/deps

Rust 1.95 does that to a comparison that is both branched on and cast, in builds that are not incremental, so no test
can see it. It leaves a mark in the optimised MIR: a `bool` that is read on a path on which nothing has assigned it.
"""

import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

FUNCTION = re.compile(r"^fn (.*?)\n(.*?)^}", re.MULTILINE | re.DOTALL)
BOOL = re.compile(r"let (?:mut )?(_[1-9]\d*): bool;")
BLOCK = re.compile(r"^    (bb\d+)[^\n]*{\n(.*?)^    }", re.MULTILINE | re.DOTALL)
STATEMENT = re.compile(r"\s*(?:(_\d+) = |StorageLive\((_\d+)\))?(.*)")
READ = re.compile(r"\b(?:copy|move) (_\d+)\b")

# It prints 20 if it is compiled right.
PROBE = """
struct Span { held: u8, owed: u8 }
impl Span {
    fn can_wait(&mut self) -> bool {
        let can_wait = (self.held + self.owed + 1) % 5 != 4;
        self.owed += u8::from(can_wait);
        can_wait
    }
}
fn main() {
    let (mut span, mut spans) = (Span { held: std::hint::black_box(0), owed: 0 }, 0);
    for _ in 0..80 {
        if !span.can_wait() {
            (span.owed, spans) = (0, spans + 1);
        }
    }
    print!("{spans}");
}
"""


def reads_unassigned(body: str) -> bool:
    """Follows each block's successors, with the locals that may still be unassigned as it is entered."""
    bools, blocks = set(BOOL.findall(body)), dict(BLOCK.findall(body))
    entered: dict[str, set[str]] = {}
    waiting = [("bb0", bools)]
    while waiting:
        block, unassigned = waiting.pop()
        if block not in blocks or (block in entered and unassigned <= entered[block]):
            continue
        entered[block] = entered.get(block, set()) | unassigned
        unassigned, last = set(entered[block]), ""
        for line in blocks[block].splitlines():
            statement = STATEMENT.match(line)
            assert statement
            assigned, revived, rest = statement.groups()
            if rest.startswith("//"):
                continue
            if not unassigned.isdisjoint(READ.findall(rest)):
                return True
            unassigned, last = (unassigned | bools & {revived}) - {assigned}, rest
        waiting += [(target, unassigned) for target in re.findall(r"\bbb\d+\b", last.rpartition("->")[2])]
    return False


def marked(path: Path) -> list[str]:
    functions = FUNCTION.findall(path.read_text(errors="replace"))
    return [f"{path.name}: {name}" for name, body in functions if BOOL.search(body) and reads_unassigned(body)]


def faults(folder: Path) -> Iterator[str]:
    with tempfile.TemporaryDirectory() as work:
        probe = Path(work, "probe")
        subprocess.run(["rustc", "-O", "--emit=mir,link", "-o", probe, "-"], input=PROBE, text=True, check=True)
        if subprocess.check_output(probe) != b"20" and not marked(probe.with_suffix(".mir")):
            yield "the search misses a program that this compiler gets wrong"
    files = sorted(folder.glob("*.mir"))
    if not files:
        yield f"{folder} holds no MIR"
    with ProcessPoolExecutor() as pool:
        for found in pool.map(marked, files):
            yield from found


if __name__ == "__main__":
    sys.exit("\n".join(faults(Path(sys.argv[1]))) or None)
