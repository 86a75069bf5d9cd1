# The ledger's limits, and why they stay

Each was looked at again for a fix that risks no verdict. The tests are in `lab/modelcheck/tests/limits.rs`, and for retired members in `tests/runbooks/members.rs`. [Restored machines](restored-machines.md) has the argument for snapshots that show no sign.

| limit | why |
|---|---|
| Most members are restored from old disks at once, and shown verdicts are lost | Take a verdict that only they held. Every machine is then exactly as after a power cut before it, from which they must go on. Only a witness outside the members could tell, and waiting for one makes it a member. |
| Two retired members on old disks, beside a third that is rebuilt from files of that time, serve the old history | The same: the three are as they were on some past day, with one lost disk. They stop if they reach any server that knows of the removal. |
| `start-without`, `recover` and going back to 0.3.0 can lose shown verdicts | Each exists to go on without the disks that alone may hold them. The first two say so, and change nothing without `--accept-risk`. `recover` now also names each hole in what it keeps. |
| Of three, one that restarts within a minute of another's death waits | Let A be dead, B restarted and C running. B may be on an old disk, and A and B may have recorded a verdict that C missed. B and C cannot tell that from a plain restart. So either old disks are not borne, or they wait. A shorter minute would narrow this, and widen the next. |
| A fenced member cannot stand in until it is readmitted | After the fence the other two are a ledger of two, which bears one old disk. The survivor may be that one, and the third has missed everything. The planted bug `AnyMajorityReadmits` takes this shortcut, and changes a shown slot. |
| Five members that all start at once need about seven round trips, and more if their starts fall unevenly. Three need about three | Two of five disks may be lost, so each calls the roll twice in each of its two rounds, and calls it again when another goes on to its second. The planted bug `NoRollCall` saves that time, and answers a read from behind a shown slot. |
| A slot after the last checkpoint that every disk has lost stops a start | It may have changed the members, or the revision. Servers that went on without it could be the wrong majority, so that takes an operator's word, and a new ledger. |
| `recover` uses the number of a region's last verdict again, if that slot held it | Nothing that is left says which regions the slot was about. To skip a number in each would tell every reader of a lost verdict that most never had. The new ledger's identity tells readers to start over. |
| With a company's CA, a server needs the file that names a peer on a host that it does not know | That CA signs for any host of the company, so the host's name is all that tells a member from a stranger. Without a quorum, only the file can give the name. |

What was fixed is that [a fenced member said it was ready](bugs/ready-before-readmitted.md), which led operators into the last of these.

A server now starts [on a full disk](bugs/start-on-a-full-disk.md), [while DNS is down](bugs/start-without-dns.md), and [where no large packet passes](bugs/no-link-without-large-packets.md). These limits cost only time:

- A first start needs DNS and space. It has no earlier answer to go by, and a ledger that is on no disk would promise nothing.
- A start needs TCP, so it is slow behind a full link. A member must merge whole votes and checkpoints before its own counts, and those fit no datagram.
- `backup` waits 30 s for a frozen server before it asks the next. It cannot tell that from a slow disk or link, and each change of server starts the copy again.
- A folder that was empty at the upgrade holds a `ledger.redb` that 0.3.0 refuses, so going back needs it emptied. That file is all that keeps 0.3.0 from starting a second ledger there, and 0.3.0 looks nowhere else, so it cannot lie in `log`.
  I tried a symbolic link from that name to `log`. 0.3.0 then refused the folder while `log` was there, and started once it was gone. But it kept its ledger under the name `log`, where the next upgrade failed, and where the steps for going back would have deleted it.
