# Routers, collectors and prefixes in the configuration

## Problem

A carrier has up to 100,000 routers, 20,000 guards and 200,000 prefixes, kept in spreadsheets. All servers must agree on them,
one revision must travel as one value, and files of 0.3.0 must load unchanged. The importer also lost rows: an unclosed quote
dropped the rest of a roster, and `check --against` called the result valid. A column named `site` was ignored, so a region
silently became one cell.

## One file

| option | why not |
|---|---|
| `cluster.toml` names the CSV files | A revision is then several files, which can be copied apart. Not built. |
| a table for each prefix | 200,000 tables that repeat their customer and guards. Not built. |
| **a table for each customer, guards and limits** | Chosen. The format's number stays 1, since every new key is optional. |

Each collector's file holds the whole prefix list, so that one file is all that a host needs. That costs disk: 569 MB for 80
collectors at the size above. The list is formatted once and appended to each.

| at that size, optimised debug build, busy machine | CPU | peak memory |
|---|---|---|
| `init` | 6.9 s | 218 MB |
| `init --update` | 8.9 s | 503 MB |
| `check` | 2.0 s | 346 MB |

Reading TOML builds its whole tree first, so a server should need about as much as `check` for a moment; that was not measured.

`check` of 256 servers was reported to take 115 s, because it read and placed the cluster again for each server's file. It now
does that once, and hashes each pair of cell and server once: under 0.1 s with 256 cells.

## A collector's number

A key derives from it, so it must never come back. A hash of the address would return with the address, and revive a revoked
key. So numbers only rise, and a retired collector's table stays.

## An unclosed quote

The CSV library is lenient by design, and a note of several lines is legitimate. Two checks tell them apart. An empty row is
appended, and must come out as a row. And no field may hold a line that reads as a row, which catches two stray quotes that close
each other. The library's line count leaves out blank lines, so those are added back.

Refusing every unknown column would have broken the example in 0.3.0's own manual. They are named instead, and refused only when
they look like a column that is missing. Of 124 spreadsheet variants of the two lists, none was misread; 41 were refused with
their cause, one of them needlessly (`1E+00` as a router's number).

## Judges that move

My first version let placement move judges, and only made sure that each cell kept one. That was wrong: collectors send to the
judges in their files, so after growing from three members to five a cell had one judge that heard it, and killing that one
blinded it. An update now keeps every judge that still exists, and `--rebalance` moves one at a time. They are kept apart from
the operator's pins, or rebalancing could not know which it may move.

## The authority

A browser was told to trust an authority that could sign any name until the year 4096. Constraining the authority itself would
make every running server refuse a new one, whose host is outside the constraint. So only `ca.pem` is constrained: a second
certificate with the same name and key, issued again at each update. Servers and readers keep the first, which they use for
nothing else. rustls and curl take it, and rustls refuses other names under it. No browser was tried.
