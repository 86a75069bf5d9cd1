# A release build that never read clear

**The problem.** With 20,000 vantages or more, a drill's regions never became clear, and every vantage abstained with "sends no samples". On separate machines,
100,000 vantages gave 20% availability. The same commit had warmed up for the author of the code, whose release builds were incremental.

## Wrong guesses

| guess | what ruled it out |
|---|---|
| The links to the servers were full | 143,000 datagrams a second, of 290 bytes on average, and the servers counted no drops |
| The servers' warnings that they heard no cell | They were from before the generator started, and after it ended |
| One generator process could not play 12,500 vantages | Sixteen processes on each host gave the same 20% |
| The budget of 128 datagrams was too small | 20,000 vantages on one machine failed too, with any number of servers |

Eight variants of one scenario, run side by side, found the edge in 20 s: 19,990 vantages worked, and 20,000 did not. Only one thing differs there. Calm is played in longer spans,
through this function, in which reading found nothing wrong:

```rust
let can_wait = (self.held + self.owed + 1) % 5 != 4;
self.owed += u8::from(can_wait);
can_wait
```

## The cause is in the compiler

A program of 15 lines, which branches on that function's result, counts 20 spans in a debug build and 0 with `-O`. That holds for Rust 1.95.0 and for the nightly of 2026-05-19.
It counts 20 again with `-Zmir-enable-passes=-SimplifyComparisonIntegral`. That pass turns a branch on `x != 4` into a switch on `x`, and deletes the comparison, though the cast still reads it.
So `owed` grew by an undefined value, which was 0. Incremental builds do not inline MIR, and never meet it. Cargo's test builds are incremental, so **no test could have seen it.**

## Was anything else hit?

The fault leaves a mark: a `bool` that the optimised MIR reads and never assigns. We built the workspace with `RUSTFLAGS=--emit=mir cargo build --release --workspace --bins`, and searched
the 325 files for one, dependencies included. The search found the small program's, and this one, and no other. The standard library comes compiled, and was not searched.

| cure | |
|---|---|
| **Write the function with an early return** | Chosen. It is the only place |
| Turn the pass off | It takes a nightly flag |
| Make release builds incremental | It hides the fault only where inlining brings it about |

CI now [repeats the search](bugs/release-never-tested.md). The lesson is to run the build that ships: until then, every figure at that size had come from a build that users never get.

With the cure, the same 100,000 vantages gave 22 wrong verdicts, and alarms 7 ms after their floods. That was the hosts' clocks, up to 150 ms apart, and generators that had started too late.
With the clocks set, p99 was 125 ms and no verdict was wrong.
