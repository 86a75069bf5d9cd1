# Configuration and placement

## Problem

A cluster has up to a few hundred servers, thousands of vantages that are not trusted, and readers. Servers must agree on
rosters and judges exactly, or two of them count different quorums. A vantage must hold nothing that speaks for another.
And all of it has to change while the cluster runs.

## One edited file, and the rest issued from it

| option | why not |
|---|---|
| keep the configuration in the ledger | A lost majority would take the rosters with it, and the ledger would need a second kind of record. Not built. |
| a random key for each vantage, listed on the servers | 10,000 secrets to distribute, and a new list for each new vantage. Not built. |
| **keys derived from one secret, the vantage's number and a generation** | Chosen. `cluster.toml` holds no secret, and a rotation is one line in it. |

Issuing 10,000 vantages' files takes 0.7 s. They are not synced, since they can be issued again; the secrets are.

Formats hold names, never indexes into the configuration, so a cursor or a stored verdict survives a new region. A
`revision` number tells a rolling change (different revisions may talk) from a mistake (one revision, two contents).

A vantage's traffic source is a command-line option, not part of its issued file. Otherwise a new issue would overwrite
what its host's operator had set.

## Placement

Plain rendezvous hashing balances the number of cells, but cost follows rosters, which are uneven. So large cells choose
first and pass over a server that has 1.2 times the mean load. The risk is that one more server moves all three of a cell's
judges, which would blind it until its vantages get new files. A test grows a cluster of 64 uneven cells from 3 to 20 servers,
one at a time, and every cell keeps a judge at each step. That is not a guarantee, so `check --against` names any cell that
would keep none, and `judges` pins one.

## What messy files found

Running 60 spreadsheet variants of one roster through `init` found a silent loss. Lines that began with `#` were read as
comments, so a row whose number was the spreadsheet error `#N/A` vanished from the roster. There are no comments now.
Reading the results also showed that `EU` beside `eu` would make two regions, and that `europe.` was a valid name. Both are refused.
`vantages = "1,000"` would have been the vantages 1 and 0, so a number with a leading zero is refused too.
