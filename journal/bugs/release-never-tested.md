# CI never built what ships

**Found by.** An independent review of the server and its packaging, by a model.

**How it showed.** Rust 1.95 had [miscompiled this project once](../miscompiled-comparison.md), in release builds only. The search for a second case
was a step to remember, and had not been repeated. CI packaged the debug binary. In a fresh checkout `build-deb` wrote the package to a file named
`target`.

**Cause.** The search was never kept as a program, and nothing made the folder.

**Fix.** CI builds the release with its MIR, and `lab/miscompiled.py` looks in every function for a `bool` that is read on a path that never assigns
it. It first compiles the small program that showed the fault: if that runs wrong and the search does not mark it, the search fails too. The drills of
`tests/drill.rs` then run on the binary from the package.

**Cost.** About three more minutes of CI.

**Test.** `.ci/run`. With this compiler the small program prints 0 for 20, and is marked.
