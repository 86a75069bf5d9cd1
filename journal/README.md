# Journal

One file for each key decision: the problem, the options and their numbers, and what went wrong. Figures, file names and words are as they
were at the time. [The manual](../docs/README.md) has the present ones.

[open-bugs-in-detail](open-bugs-in-detail.md) lists each bug that is still open. [`bugs/`](bugs/) has a file for each bug that has been worked on, and [limits-of-the-ledger](limits-of-the-ledger.md) says why some of the ledger's stay.

Where 0.4 replaced an entry's mechanism, the last column names its successor. The old entry stays for its measurements and mistakes.

| the designs of 0.9 | decision |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes |
| [figures-of-0.9](figures-of-0.9.md) | The figures of 0.9, with the raw results |
| [the-formats-of-0.9](the-formats-of-0.9.md) | The formats of 0.9 |
| [whose-addresses](whose-addresses.md) | A customer is its exact name, and ownership comes before sums and masks |
| [copying-beside-the-ledger](copying-beside-the-ledger.md) | When a member may go, given what lies beside the ledger |
| [rules-on-trial](rules-on-trial.md) | A rule is on trial until all its calm has been heard |
| [trimmed-size](trimmed-size.md) | A size that liars cannot raise |
| [an-orders-scope](an-orders-scope.md) | An order's scope is fixed once, in attacks |
| [what-counts-as-protected](what-counts-as-protected.md) | What counts as protected |
| [missing-samples](missing-samples.md) | What a tracker does with missing samples |
| [what-an-excuse-explains](what-an-excuse-explains.md) | An excuse supports clear only for the traffic that it explains |
| [what-an-owner-may-claim](what-an-owner-may-claim.md) | What an owner may claim |
| [a-stale-owner-yields](a-stale-owner-yields.md) | A stale owner yields to a current one |
| [an-alarm-amid-a-campaign](an-alarm-amid-a-campaign.md) | What a large flood waits for at the servers, amid a campaign |
| [the-wait-for-evidence](the-wait-for-evidence.md) | The wait for evidence is the routers' filling of datagrams |
| [reading-in-long-sweeps](reading-in-long-sweeps.md) | What a sample's reading costs, and why calm is read every 25 ms |
| [a-calm-samples-cache-lines](a-calm-samples-cache-lines.md) | What a calm sample's cost fell by, what failed, and what stands in the way |
| [no-shard-waits](no-shard-waits.md) | No shard waits for another, and what a storm still costs |
| [what-split-cells-cost](what-split-cells-cost.md) | What split cells cost, and why two drills still fail |
| [what-a-stream-costs](what-a-stream-costs.md) | A stream's copies follow the loss on its path |
| [one-answer-for-a-crowd](one-answer-for-a-crowd.md) | Requests for the same list share one answer |
| [the-controllers-turn](the-controllers-turn.md) | What a route waits for in the controller |
| [encrypting-reports](encrypting-reports.md) | A cipher for the reports, and what it costs |
| [one-rank-for-a-write](one-rank-for-a-write.md) | One rank for a write in all zones |
| [missed-time-is-a-debt](missed-time-is-a-debt.md) | An owner owes missed time until the ledger has its floods |
| [an-end-restates-its-attack](an-end-restates-its-attack.md) | An end waits for owed time, and restates its attack's start and sizes |
| [doubt-diverts](doubt-diverts.md) | No rule can tell a one-router service from a liar's veto, so doubt diverts |
| [bold-rules-beside-a-silent-cell](bold-rules-beside-a-silent-cell.md) | Guards or a person stand in for a silent cell's calm |
| [short-fragments](short-fragments.md) | A rule for all UDP fragments, and why it was taken back |
| [one-preview](one-preview.md) | One preview for every order |
| [controllers-that-know-less-than-their-twins](controllers-that-know-less-than-their-twins.md) | A controller allows for what its twin sees and it cannot |
| [sums-that-say-what-they-lack](sums-that-say-what-they-lack.md) | Why each sum is null, marked or exact |
| [memory-for-all-trackers](memory-for-all-trackers.md) | One limit of memory for a process's trackers |
| [why-the-limits-are-limits](why-the-limits-are-limits.md) | The two scenes behind each limit, and the cases that have none |
| [tests-that-passed-by-luck](tests-that-passed-by-luck.md) | What other seeds showed in the rig's tests |
| [a-review-of-the-tests-of-0.9](a-review-of-the-tests-of-0.9.md) | A review of the tests that changed, and the open bugs that got one |

| the designs of 0.8 | decision |
|---|---|
| [the-round-of-0.8](the-round-of-0.8.md) | What 0.8 gained, cost and missed |
| [figures-of-0.8](figures-of-0.8.md) | 0.8.0 beside 0.7.0, with the raw results |
| [wide-timing-of-0.8](wide-timing-of-0.8.md) | Every command, path and screen on large inputs |
| [a-block-with-no-name](a-block-with-no-name.md) | A block with no name |
| [a-floods-size-after-a-silence](a-floods-size-after-a-silence.md) | The next flood's size in an open attack, and a lost pulse |
| [one-state-and-its-snapshots](one-state-and-its-snapshots.md) | The servers in a storm: one state, the sampler, and who folds |
| [a-bound-for-the-scribe](a-bound-for-the-scribe.md) | A bound for the scribe's queue |
| [a-campaign-at-the-controller](a-campaign-at-the-controller.md) | Merged rules, escalation, and a large flood amid a campaign |
| [a-change-names-its-base](a-change-names-its-base.md) | A change names its base |
| [a-collector-with-an-empty-disk](a-collector-with-an-empty-disk.md) | A collector with an empty disk |
| [a-judge-that-returns-in-a-campaign](a-judge-that-returns-in-a-campaign.md) | A judge that returns in a campaign |
| [a-kept-flood-that-outlived-its-prefix](a-kept-flood-that-outlived-its-prefix.md) | A kept flood that outlived its prefix |
| [a-lag-is-a-queue-until-a-clock-says-otherwise](a-lag-is-a-queue-until-a-clock-says-otherwise.md) | A lag is a queue until another clock says otherwise |
| [a-rebuilt-zone-that-never-returned](a-rebuilt-zone-that-never-returned.md) | Two faults that were seen once, on a busy machine |
| [alerts-and-hold-timers](alerts-and-hold-timers.md) | Two ends that were no ends |
| [an-alarm-before-its-victims-name](an-alarm-before-its-victims-name.md) | An alarm before its victim's name |
| [an-independent-record-under-faults](an-independent-record-under-faults.md) | An independent record under faults |
| [an-overflow-is-a-gap-in-its-own-place](an-overflow-is-a-gap-in-its-own-place.md) | What a socket loses is a gap in its own place |
| [by-products](by-products.md) | What a named flood brings along |
| [ci-in-stages](ci-in-stages.md) | CI in two stages |
| [copies-that-begin-in-a-pause](copies-that-begin-in-a-pause.md) | Copies that begin in a pause of their router |
| [counting-sources](counting-sources.md) | Ten sources counted as seven |
| [defaults-that-protect](defaults-that-protect.md) | Defaults that protect |
| [effect](effect.md) | Effect: senders sum the routers' marks |
| [the-relay-on-an-idle-machine](the-relay-on-an-idle-machine.md) | The drills, and three layouts on the same floods |
| [doubt-on-few-links](doubt-on-few-links.md) | A third answer for a rise on a few links |
| [faults-that-campaigns-showed-in-the-fold](faults-that-campaigns-showed-in-the-fold.md) | Faults that campaigns showed in the fold |
| [floods-that-fit-no-block](floods-that-fit-no-block.md) | Floods that fit no block |
| [who-listened-to-a-gap](who-listened-to-a-gap.md) | Gaps between pulses, last sights, and another flood's vector |
| [judging-owners-by-what-they-heard](judging-owners-by-what-they-heard.md) | Judging an owner by what it heard |
| [orders-are-confirmed-by-reports](orders-are-confirmed-by-reports.md) | An order is done when a controller's report says so |
| [profiles](profiles.md) | Profiles: servers ask, and senders answer with a whole sample |
| [repeats-under-heavy-loss](repeats-under-heavy-loss.md) | Repeats under heavy loss |
| [reports-through-two-hubs](reports-through-two-hubs.md) | A controller's reports through two hubs |
| [what-the-speed-work-gained](what-the-speed-work-gained.md) | What the speed work gained |
| [the-carrier-on-separate-machines](the-carrier-on-separate-machines.md) | The carrier on separate machines |
| [the-cost-of-a-calm-sample](the-cost-of-a-calm-sample.md) | What a calm sample costs the tracker, excuses for cold keys, and why logs stayed |
| [the-cost-of-a-cold-tracker](the-cost-of-a-cold-tracker.md) | The cost of a cold tracker |
| [the-end-of-forwarding](the-end-of-forwarding.md) | The end of forwarding, and what its owners cost |
| [a-starved-drills-false-clears](a-starved-drills-false-clears.md) | A starved drill's false clears, and a true one after deafness |
| [what-the-relay-spent](what-the-relay-spent.md) | Repeats that fed overload, replays of two cells, and a costly crowd |
| [the-relay](the-relay.md) | The relay |
| [the-relay-under-faults](the-relay-under-faults.md) | An independent record of split cells and lone vantages under faults, and of their upgrade |
| [the-senders-ring](the-senders-ring.md) | The sender's ring, and the tapes of 0.7.0 |
| [the-streams-clock](the-streams-clock.md) | The tracker runs on its stream's clock |
| [the-switch-to-the-relay](the-switch-to-the-relay.md) | The switch to the relay, and the owners in the servers |
| [the-test-of-equal-records](the-test-of-equal-records.md) | The test of equal records, made exact |
| [a-review-of-the-switchs-tests](a-review-of-the-switchs-tests.md) | A review of the changed tests, three false clears, and six proposed limits |
| [the-trackers-layout](the-trackers-layout.md) | The tracker's layout |
| [what-a-restart-forgets](what-a-restart-forgets.md) | What a restart forgets |
| [what-real-routers-export](what-real-routers-export.md) | What real routers export, where the standards leave room |
| [what-syslog-and-messages-lacked](what-syslog-and-messages-lacked.md) | What syslog and the messages lacked |
| [what-the-cures-for-exports-and-by-products-broke](what-the-cures-for-exports-and-by-products-broke.md) | What the cures for exports and by-products broke |
| [what-the-first-fixes-of-0.8-cost](what-the-first-fixes-of-0.8-cost.md) | What the first fixes of 0.8 cost |
| [what-was-done-in-the-ledger](what-was-done-in-the-ledger.md) | What was done about an attack is in the ledger |
| [zones-converge](zones-converge.md) | Zones converge with no person |
| [an-overload-that-fed-itself](an-overload-that-fed-itself.md) | An overload that fed itself, and the false attacks after it |
| [a-large-cell-overloaded-its-owner](a-large-cell-overloaded-its-owner.md) | Why the split drills failed |
| [what-a-campaign-lost](what-a-campaign-lost.md) | Four causes of lost, parted and late floods in a campaign |
| [distant-readers-in-a-campaign](distant-readers-in-a-campaign.md) | Compressed streams, and how soon a hub notices a heal |
| [growth-with-collectors-and-zones](growth-with-collectors-and-zones.md) | Growth with collectors and zones |
| [a-flood-through-one-router](a-flood-through-one-router.md) | Showing unconfirmed floods, with a share for each router |
| [explaining-an-address](explaining-an-address.md) | The tracker gives its own reason |
| [expected-traffic](expected-traffic.md) | Traffic that an operator expects |
| [customers-traffic](customers-traffic.md) | Each customer's traffic, for 13 months |
| [customers-portal](customers-portal.md) | What a customer's token reads, and where its report is built |
| [what-is-new-is-not-flood](what-is-new-is-not-flood.md) | Transfers, cuts around small services, and rules for one source |

| the designs of 0.6 | decision |
|---|---|
| [a-full-tracker](a-full-tracker.md) | When a tracker's room is full |
| [baselines-that-remember](baselines-that-remember.md) | Baselines that remember |
| [an-idle-tick](an-idle-tick.md) | A budget for sizes, a timing that misled, and clocks that are wrong together |
| [the-fold-under-test](the-fold-under-test.md) | What older tests, an upgrade and paused daemons found in the fold |
| [the-switch](the-switch.md) | The switch from claims to runs: its cost, and the three tries that were taken back |
| [the-faults-of-0.6](the-faults-of-0.6.md) | What was found, fixed and left open for 0.7.0 |
| [what-0.7-costs](what-0.7-costs.md) | 0.7.0 beside 0.6.0: speed, CPU, floods caught and broken promises |
| [figures-before-0.7](figures-before-0.7.md) | The figures of 0.4.0 and 0.5.0, which the manual no longer gives |
| [vanished-tests](vanished-tests.md) | The tests that went with the claims, and their ports |
| [bgp-speaker](bgp-speaker.md) | A BGP speaker of our own |
| [collector-threads](collector-threads.md) | A collector's threads, and a tracker that keeps up |
| [ending-a-flood](ending-a-flood.md) | A flood ends by a test of its own |
| [controller-follows-changes](controller-follows-changes.md) | The controller's work follows changes |
| [dating-an-onset](dating-an-onset.md) | The same samples give the same onset |
| [mining-rules](mining-rules.md) | Flowspec rules from a flood's own samples |
| [mining-again](mining-again.md) | Mined rules with borrowed signatures, services and stepping down |
| [one-try](one-try.md) | Standing traffic gets one try at a name |
| [notifications](notifications.md) | Telling people |
| [trial](trial.md) | A trial that writes its own roster |
| [a-cell-on-many-cores](a-cell-on-many-cores.md) | What a sample costs, and one cell on many cores |
| [what-reading-costs](what-reading-costs.md) | The reading thread beside its roofline, a million prefixes, and full sockets |
| [a-tracker-short-of-time](a-tracker-short-of-time.md) | Floods that overload lost, and the targets for campaigns that are still missed |
| [an-open-floods-cost](an-open-floods-cost.md) | What open floods and a storm's names cost, and which keys go first |
| [what-calm-and-haste-cost](what-calm-and-haste-cost.md) | What the tracker cost in time and work, and what was won back |
| [the-drills-milliseconds](the-drills-milliseconds.md) | Keeping the log free for alarms, and what a large split cell costs |
| [zones-and-hubs](zones-and-hubs.md) | Zones and hubs |
| [moving-a-region](moving-a-region.md) | Moving a region between zones, which is not released |
| [features-left-out-of-0.7](features-left-out-of-0.7.md) | Six features that did not ship with runs, and how to bring them back |
| [telemetry](telemetry.md) | Profiles, traffic graphs and outbound floods, beside the ledger |
| [customer-portal](customer-portal.md) | Showing a customer only its own attacks |
| [forwarding](forwarding.md) | Victims behind lone vantages and split cells |
| [services of silent routers](services-of-silent-routers.md) | How a judge tells a failover from a flood |
| [forward once](forward-once.md) | Why split cells failed the drills, and how senders came to repeat only what is lost |
| [unheard time](unheard-time.md) | What a judge may say of a time that it did not hear |
| [tapes](tapes.md) | Floods that end while all of their judges are down |
| [spells](spells.md) | The same for floods on whole links |
| [limits-challenged](limits-challenged.md) | Which proposed limits are bugs |
| [review-of-limits-and-tests](review-of-limits-and-tests.md) | The same for later limits, and whether changed promises and tests are as strict |
| [names-from-the-tree](names-from-the-tree.md) | Names from the address tree |
| [parts-of-a-carpet](parts-of-a-carpet.md) | Parts of a carpet that got names of their own |
| [rare-false-attacks](rare-false-attacks.md) | False attacks that take days to show |
| [carpets-still-open](carpets-still-open.md) | What was tried for the faults of carpets that remain |
| [naming-carpets](naming-carpets.md) | A name is as narrow as its flood |
| [one-configuration](one-configuration.md) | One configuration, kept by the ledger |
| [one-rig](one-rig.md) | One rig, and the gate between claims and runs |
| [one-tracker](one-tracker.md) | One tracker decides a group |
| [servers-in-a-campaign](servers-in-a-campaign.md) | A scribe for checkpoints, and one server for a campaign's bulk |
| [recorder-thread](recorder-thread.md) | A thread for recording, and one for consensus |
| [runs-and-one-fold](runs-and-one-fold.md) | Runs, an outbox and one fold |
| [shapes](shapes.md) | What may excuse a flood's shape |
| [sizes-for-people](sizes-for-people.md) | Sizes, totals and gaps as people see them |
| [sizing-a-flood](sizing-a-flood.md) | Sizes come from closed stretches of time |
| [the-bound-on-a-sure-size](the-bound-on-a-sure-size.md) | No size is both right for honest routers and beyond the liars' reach |
| [unconfirmed-floods](unconfirmed-floods.md) | Unconfirmed floods leave a trace |
| [updates-and-orders](updates-and-orders.md) | Verdicts, statuses and orders as one event |
| [watermark](watermark.md) | Time has a watermark |
| [overtaken-and-forgotten](overtaken-and-forgotten.md) | Exports keep their order and their history |
| [what-links-can-tell](what-links-can-tell.md) | Which faults of whole links had a cure |
| [changes-that-knew](changes-that-knew.md) | Only a request that knew of a change may undo it |
| [orders-across-zones](orders-across-zones.md) | Orders across zones |
| [notifier-follows-the-history](notifier-follows-the-history.md) | The notifier follows the history |
| [releasing-tapes](releasing-tapes.md) | When a sender may drop its tape |
| [checks-of-routes-that-are-wrong](checks-of-routes-that-are-wrong.md) | Outside checks of routes that show no fault of Floodwatch |
| [second-review-of-limits-and-tests](second-review-of-limits-and-tests.md) | A second review of the changed limits and tests |

| routers and collectors | decision | replaced in 0.4 by |
|---|---|---|
| [collectors](collectors.md) | Collectors, and a fixed budget for reports | |
| [collector-speed](collector-speed.md) | The collector's roofline, and what each change gained | |
| [page-sizes](page-sizes.md) | Small pages against full ones, on a flooded link | |
| [acknowledgements](acknowledgements.md) | A fixed rate of reports against acknowledgements | |
| [routers-habits](routers-habits.md) | Weighing and placing samples as they arrive | |
| [netflow-decoder](netflow-decoder.md) | Reading IPFIX and NetFlow, and the speed of every format | |
| [cached-flows](cached-flows.md) | When a cached flow counts | |
| [following-a-revision](following-a-revision.md) | How collectors take a revision, and maintenance | |
| [sflow-decoder](sflow-decoder.md) | Our own decoder, and counting in constant memory | its meter: routers-habits |
| [lumpy-exporters](lumpy-exporters.md) | When a sampled packet passed | routers-habits |
| [fan-in](fan-in.md) | Steady reports to one judge in turn | collectors |
| [repetition](repetition.md) | Getting reports through a flooded link | collectors |

| detection | decision | replaced in 0.4 by |
|---|---|---|
| [victims-rule](victims-rule.md) | One rule for floods by victim, and what each part earns | |
| [thin-floods](thin-floods.md) | What each demand of the rule costs in floods caught | |
| [floods-that-are-over](floods-that-are-over.md) | Five ways in which a flood that is over looked recent | |
| [split-cells](split-cells.md) | Collectors of one cell confirm a flood together | |
| [bounds](bounds.md) | Every bound between the socket and the ledger, and whom it is charged to | |
| [victims-cost](victims-cost.md) | What following victims costs | |
| [whole-links](whole-links.md) | One rule for whole links, and what each mechanism earns | |
| [late-exports](late-exports.md) | Why a backlog is no flood, and why a crowd of 2.9 times still is | |
| [onset-to-reader](onset-to-reader.md) | Each millisecond of an alarm, and when it waits for a victim | |
| [aggregator](aggregator.md) | Count witnesses against the roster, beside a geometric median | its thresholds: whole-links |
| [confirmation-rule](confirmation-rule.md) | Slots of 10 ms, and a report the moment that they confirm | whole-links |
| [baseline](baseline.md) | What a vantage learns as normal, and when it may relearn | whole-links |
| [shared-spikes](shared-spikes.md) | False alarms from noise that a whole region shares | whole-links |
| [holding-an-alarm](holding-an-alarm.md) | Holding an alarm near the threshold, and letting it go | whole-links |
| [real-traffic](real-traffic.md) | The scorer on real TCP | whole-links |
| [evidence](evidence.md) | Kind, targets and rates that liars cannot steer | victims-rule |
| [kinds](kinds.md) | A right kind, or none | victims-rule |

| the ledger | decision | replaced in 0.4 by |
|---|---|---|
| [one-log](one-log.md) | One log for everything, its members, and checkpoints | |
| [attack-records](attack-records.md) | How attacks begin, change and end in verdicts | |
| [dating-attacks](dating-attacks.md) | Who remembers a flood's start and end, and floods that return | |
| [one-time](one-time.md) | One estimate of the time, from a majority's clocks | |
| [clear-in-a-flood](clear-in-a-flood.md) | Why calm links must wait for a flood to be recorded | |
| [rare-seeds](rare-seeds.md) | Leases, kept floods and dates under rare faults | |
| [restored-machines](restored-machines.md) | Restored and paused machines, what no design can tell, and retired members | |
| [ledger-format-2](ledger-format-2.md) | A store that starts at once and survives damage | |
| [upgrading-the-ledger](upgrading-the-ledger.md) | From format 1 to 2 | |
| [apply](apply.md) | Changing the members with no stop | |
| [ledger-against-raft](ledger-against-raft.md) | Why not openraft | |
| [ledger](ledger.md) | Paxos with no proposer | its log for each region: one-log |
| [ledger-recovery](ledger-recovery.md) | Old and empty disks, and the operator's commands | its commands: apply |
| [catching-up](catching-up.md) | Copying a long history quickly | one-log |
| [ledger-store](ledger-store.md) | The file on disk | ledger-format-2 |
| [leases-and-statuses](leases-and-statuses.md) | From findings to verdicts, without trusting a server's clock | in part: attack-records, one-time |

| servers | decision | replaced in 0.4 by |
|---|---|---|
| [links-between-servers](links-between-servers.md) | Datagrams first, and why not QUIC | |
| [across-sites](across-sites.md) | Where the round trips go; copies of the stream, and amended ballots | |
| [large-fleet](large-fleet.md) | 100,000 to a million vantages, the pace of events, and overload | |
| [daemons](daemons.md) | A log, a name lookup and a crowd that cannot stop a daemon | |
| [junk](junk.md) | Junk on the report port | |
| [memory](memory.md) | Why a server's size crept up | |
| [ingest](ingest.md) | Taking in reports cheaply | a datagram for each vantage: collectors |
| [peer-links](peer-links.md) | TCP links between servers | in part: links-between-servers |
| [full-links](full-links.md) | Datagrams beside TCP when a server's link is full | links-between-servers |
| [overload](overload.md) | Notes, repeats and backlogs that kept a full host full | its notes and repeats: collectors |

| readers and the controller | decision | replaced in 0.4 by |
|---|---|---|
| [desired-tables](desired-tables.md) | Each output's table as a pure function | |
| [what-a-confirmation-approves](what-a-confirmation-approves.md) | Why a confirmation covers only what was proposed | 0.7 |
| [mitigating-attacks](mitigating-attacks.md) | Planning routes and rules on attacks | its plan, in 0.6: desired-tables |
| [operators-orders](operators-orders.md) | Orders in the ledger | |
| [one-cursor](one-cursor.md) | One cursor, and what a stream costs | |
| [readers-and-attacks](readers-and-attacks.md) | One set of rules for readers, and the open attacks | |
| [searching-attacks](searching-attacks.md) | Searching attacks, and where their sizes are kept | |
| [stream](stream.md) | Serving a thousand subscribers | in part: one-cursor |
| [merging-two-streams](merging-two-streams.md) | Readers with no failover gap | in part: readers-and-attacks |
| [a-reader-beside-slow-servers](a-reader-beside-slow-servers.md) | Why a new reader cannot tell slow servers from its own fast clock | |
| [page-leases](page-leases.md) | Leases in a browser | in part: readers-and-attacks |
| [controller-reconciliation](controller-reconciliation.md) | No orphaned diversion, and no missed one | its plan: mitigating-attacks |

| configuration | decision |
|---|---|
| [configuration](configuration.md) | One edited file, derived keys, and placement |
| [lists-and-collectors](lists-and-collectors.md) | The two lists, collectors' ids, kept judges and the authority |
| [guards-from-routes](guards-from-routes.md) | Proposing guards from a BGP table |
| [credentials](credentials.md) | Tokens, rotation, units and alerts |

| checks and measurements | subject | of release |
|---|---|---|
| [routers-generator](routers-generator.md) | A generator of routers, and what it found | 0.4 |
| [packed-fleet](packed-fleet.md) | Playing counters through collectors | 0.4 |
| [simulating-attacks](simulating-attacks.md) | Simulating attacks, members and machines, and what that found | 0.4 |
| [upgrade-rehearsal](upgrade-rehearsal.md) | An upgrade in mid-flood, and a deployment from the docs | 0.4 |
| [manual](manual.md) | Every command of the manual tried, and its two rewritings | 0.4, 0.6 |
| [traffic-model](traffic-model.md) | What the generator of counters makes | 0.1 to 0.3 |
| [drill-lag](drill-lag.md) | Why the counter drills were late, and four faults behind them | 0.4 |
| [miscompiled-comparison](miscompiled-comparison.md) | A release build that never read clear | 0.4 |
| [generator-cost](generator-cost.md) | Playing 100,000 vantages on one machine | 0.1 to 0.3 |
| [searching-liar](searching-liar.md) | The adversary that optimises, and what the evaluation found | 0.1 to 0.3 |
| [ledger-checking](ledger-checking.md) | The model check, and the ledger's bugs | 0.1 to 0.3 |
| [simulator](simulator.md) | The whole cluster in virtual time, and its finds | 0.1 to 0.3 |
| [drill](drill.md) | Faults on real processes, and the audit | 0.1 to 0.3 |
| [five-members-and-power-cuts](five-members-and-power-cuts.md) | Five members, one-way cuts and lost unsynced writes, on real processes | 0.1 to 0.3 |
| [real-machines](real-machines.md) | Power loss, partitions and scale on separate machines | 0.1 to 0.3 |
| [independent-check](independent-check.md) | Every promise, checked from outside | 0.1 to 0.4 |
| [assumptions](assumptions.md) | The code against the specifications that it relies on | 0.1 to 0.3 |
| [second-review](second-review.md) | A review of the code, the defaults and the checks that were changed | 0.1 to 0.3 |
| [looser-checks](looser-checks.md) | A review of the checks that were eased after they failed | 0.5 |
| [first-use](first-use.md) | A deployment from the docs alone | 0.1 to 0.3 |
| [baseline-commit](baseline-commit.md) | The commit that speed is measured against | 0.1 to 0.3 |
| [speed](speed.md) | That comparison, and the profiles behind each miss | 0.1 to 0.3 |
