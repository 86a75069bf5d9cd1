# A stale owner yields to a current one

## The problem

Any one owner's run makes an attack, so that no failure hides a flood. So the least informed owner decided what was false: one that had [missed a row](bugs/a-cut-off-owner-attacked-expected-traffic.md), [replayed by later rows](bugs/a-replay-judged-the-past-by-later-rows.md), [kept old baselines](bugs/a-returning-owner-named-grown-services.md) or [seen only a carpet's end](bugs/a-restarted-server-added-a-carpets-parts.md). Each needed one ordinary fault, with sound owners watching.

## Options

These were argued, and only the last was built.

- **Silence stale owners.** After an outage all are stale, and a lone survivor must name floods.
- **Refuse their runs at admission.** An admission is never taken back, and the current owner may die in mid-flood.
- **Cut the run by a current owner's watch, at each review.** The ledger keeps each owner's watch for that. It is `fold/stale.rs`.

Hiding a flood is worse than a false attack, so every doubt falls towards recording:

- The current watch must be unbroken from the run's onset. An owner that became warm inside a flood may have learned it.
- It must reach a second past the run's confirmation, so that the current owner had its own chance to name it.
- It is not current while its tracker doubts any traffic, nor for time whose new runs the ledger may lack, since a watch can overtake those.
- It must have lost or thinned the samples of no router.
- Nothing is cut inside an open attack.

## Where the first plan was wrong

- **A missed onset is not enough for doubt.** An owner behind flow caches has listened for no time by that measure, so every cached flood would have waited for the slower twin. It counts only inside a wider attack, where it explains a wrong name.
- **A run does not become sound once it has newer baselines.** A flood lasts at a lower limit than it needs for a name, so a service could pass for confirmed. The mark stays, and costs nothing if the current owner names the flood too.
- **A run's version is not enough.** It is the version of the last report, and a returning owner takes the new one 2 s before its false run ends.
- **The server that folds is often the stale one.** The first version asked only that server's own earlier versions. In the rig, a returning server then recorded its own false runs in both scenes that tried it. Now a change that it cannot know puts the run in doubt.
- **An owner with no held run may have seen the flood.** The simulator lost a real flood this way. A restarted judge's run was better informed, so it stood in for two sound runs, and the fold let those go. Their owners' watches then counted against the only run that was left. Such runs are now kept while a run in doubt waits.
- **A doubt that ends in a name is no break.** Each carpet is a block with no name for its first moments. That broke every current watch at just the onset that mattered, and the real cluster still recorded a replayed carpet twice. The watch now waits up to 3 s for such a doubt to pass.
- **Hearing more than f witnesses is not hearing the flood.** That was the first rule, and an independent tester lost real floods by it. With one loud entrance missed and the other trimmed, the rest was under the floor, so the current owner saw nothing and overruled the owner that did. Now no router may be missed. The price is that a cell with a silent router gets nothing from this rule until that router is in maintenance.
- **Newer terms are no staleness in a live owner.** A floor that is lowered in mid-flood names a run whose onset lies before that row. That put the up-to-date owner in doubt, and an independent tester saw it wait 3.5 s for a twin that lacked the row. Now only a replay is doubted for later rows.
- **A router that is left out may be in service.** A twin that [had missed the end of a maintenance](bugs/a-collector-missed-the-end-of-a-maintenance.md) missed no router by its own count, and an independent tester lost three floods of three by it.
- **A stale run need not end by itself.** One at 88% of a raised floor [kept its region unknown](bugs/a-stale-run-kept-its-region-unknown.md).
- **Not every owner is worth waiting for.** At first a run in doubt waited for any owner that had not spoken lately. Now an owner says so when it becomes current, and only those are waited for.

The rig's servers had never borrowed each other's baselines, nor kept earlier versions across a restart. They now do both, as the daemons do.

## Cost

- A run in doubt waits up to 3 s if a current owner has died within the last 65 s. Other runs wait for nothing.
- A region reads unknown while a stale owner follows a flood that a current one does not see. That is about 3 s after a cut heals, or 15 s if the traffic is just under its limit. It lasts as long as a cut that passes only the owner's own datagrams.

## Left open

- A collector that never gets one line card's exports, which its twin does get, passes for current. This was argued, and not shown.
- If all owners miss a service's growth, it is named.
- A stale owner that stays in touch holds an open attack open until it takes the row that would end it.
