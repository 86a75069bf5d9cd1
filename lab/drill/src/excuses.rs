//! What a plan's faults forbid, and what they excuse.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwatch_audit::{Span, Truth, UnixUs};
use floodwatch_routers::Carrier;
use floodwatch_synth::World;
use floodwatch_synth::scenario::{Action, Layout};

use crate::plan::{CUTS, Fault, KILLS, Plan, Route};
use crate::readers;
use crate::records::FaultLags;

/// A restarted server needs its peers for this long, so another fault by then is a second fault.
const REJOIN: Duration = Duration::from_secs(2);
/// A server whose clock jumps ahead reads unknown for this long, until it believes its peers.
const OUTVOTED: Duration = Duration::from_millis(600);

pub fn add_to(truth: &mut Truth, plan: &Plan, fleet: &Layout) {
    let mut in_force: Vec<&Fault> = Vec::new();
    for fault in &plan.faults {
        let Fault { server, action, span, .. } = *fault;
        if CUTS.contains(&action) && is_cut_off(fault, plan, fleet) {
            truth.cut_off.push((server, span));
        }
        if is_absent(action) {
            truth.absent.push((server, span));
        }
        truth.faulty.push(span);
        // Of two members each is needed to commit, but either can judge and tell the time for both.
        let still_votes = matches!(action, Action::Deaf | Action::ClockStep);
        if server < fleet.members() && fleet.members() <= if still_votes { 1 } else { 2 } {
            truth.outages.push(span);
        }
        in_force.retain(|earlier| out(earlier).contains(span.start));
        in_force.push(fault);
        excuse_overlap(truth, fault, &in_force, fleet);
    }
}

/// One collector of a region's two excuses nothing. Without both, the region cannot be known.
pub fn add_collectors_to(truth: &mut Truth, plan: &Plan, carrier: &Carrier, lags: &FaultLags) {
    let learning = Duration::from_secs_f64(carrier.table.warm_up_s);
    let is_away = |fault: &Fault| match fault.action {
        Action::Wipe => out(fault).extended(learning),
        _ => fault.span.extended(REJOIN),
    };
    for region in 0..carrier.cells.len() {
        let (name, collectors) =
            (World::region_name(region), &carrier.routers[carrier.entrances(region).start].collectors);
        let of = |k: usize| plan.faults.iter().filter(move |fault| fault.server == k);
        for one in of(collectors[0]) {
            for other in of(collectors[collectors.len() - 1]) {
                let away = is_away(one).overlap(is_away(other));
                if !away.length().is_zero() {
                    truth.outages.push(away);
                    truth.blind.push((name.clone(), both_away(one, other, lags)));
                }
            }
        }
    }
}

/// From when the later of two collectors' faults really began.
fn both_away(one: &Fault, other: &Fault, lags: &FaultLags) -> Span {
    let real = |&Fault { server, span, .. }: &Fault| {
        span.without_first(lags.of_collectors.get(&(server, span.start)).copied().unwrap_or_default())
    };
    real(one).overlap(real(other))
}

/// For a `fault` that begins while others are `in_force`. Five members can spare two servers, which also
/// leaves each cell a judge, but not each reader a server.
fn excuse_overlap(truth: &mut Truth, fault: &Fault, in_force: &[&Fault], fleet: &Layout) {
    let others = || in_force.iter().filter(|other| other.server != fault.server);
    match others().map(|other| other.server).collect::<BTreeSet<_>>().len() {
        0 => {}
        1 if fleet.members() == 5 => {
            for reader in 0..fleet.readers.max(1) {
                let until_one_is = |back: fn(&Fault) -> Option<UnixUs>| {
                    let of = |server| in_force.iter().filter(move |fault| fault.server == server);
                    let each = |server| of(server).filter_map(|fault| back(fault)).max();
                    let end = readers::followed(reader, fleet.servers).map(each).min().flatten()?;
                    (end > fault.span.start).then_some(Span { end, ..fault.span })
                };
                if let Some(span) = until_one_is(serves_again) {
                    truth.stranded.entry(reader as u32).or_default().push(span);
                }
                truth.doubting.extend(until_one_is(vouches_again).map(|span| (reader as u32, span)));
            }
        }
        _ => {
            // A member that restarts meanwhile may have to wait for the last of the others.
            let end = others().map(|other| other.span.end).fold(fault.span.end, Ord::max);
            truth.outages.push(Span { end, ..fault.span });
        }
    }
}

/// `None` if the fault does not keep its server from serving readers.
fn serves_again(fault: &Fault) -> Option<UnixUs> {
    (is_absent(fault.action) || CUTS.contains(&fault.action)).then(|| out(fault).end)
}

/// `None` if the fault does not make its server read unknown.
fn vouches_again(fault: &Fault) -> Option<UnixUs> {
    match fault.action {
        Action::ClockStep => Some(fault.span.end.min(fault.span.start + OUTVOTED)),
        _ => serves_again(fault),
    }
}

fn is_absent(action: Action) -> bool {
    KILLS.contains(&action) || matches!(action, Action::Pause | Action::Isolate)
}

/// When its server counts as failed.
fn out(fault: &Fault) -> Span {
    if KILLS.contains(&fault.action) { fault.span.extended(REJOIN) } else { fault.span }
}

/// Whether, for all of `fault`, its server can exchange messages with no majority, even by way of others.
fn is_cut_off(fault: &Fault, plan: &Plan, fleet: &Layout) -> bool {
    let throughout = |other: &&Fault| other.span.overlap(fault.span) == fault.span;
    let cuts: Vec<_> = plan.faults.iter().filter(throughout).collect();
    let is_open = |from, to| !cuts.iter().any(|cut| cut.cuts(Route::Peer { from, to }));
    let told = reached(fault.server, fleet.servers, is_open);
    let heard = reached(fault.server, fleet.servers, |to, from| is_open(from, to));
    2 * told.intersection(&heard).filter(|&&server| server < fleet.members()).count() <= fleet.members()
}

fn reached(first: usize, servers: usize, leads: impl Fn(usize, usize) -> bool) -> BTreeSet<usize> {
    let (mut reached, mut edge) = (BTreeSet::from([first]), vec![first]);
    while let Some(near) = edge.pop() {
        edge.extend((0..servers).filter(|&far| leads(near, far) && reached.insert(far)));
    }
    reached
}

#[cfg(test)]
mod tests {
    use floodwatch_synth::Scenario;

    use super::*;

    const T0: UnixUs = UnixUs(1_000_000_000);
    const FIVE: &str = "servers = 5, members = 5";

    fn truth(fleet: &str, faults: &str) -> Truth {
        let text = format!("duration_s = 60\nfleet = {{ {fleet} }}\nfault = [{faults}]");
        let (world, mut truth) = (World::new(&Scenario::parse(&text).unwrap()), Truth::default());
        let fleet = &world.scenario().fleet;
        add_to(&mut truth, &Plan::new(&world, &world.topology(fleet.members()).unwrap(), T0), fleet);
        truth
    }

    /// Takes (at_s, for_s, server, action).
    fn outages(fleet: &str, faults: &[(u32, u32, usize, &str)]) -> Vec<(f64, f64)> {
        let tables = faults.iter().map(|(at_s, for_s, server, action)| {
            format!("{{ at_s = {at_s}, for_s = {for_s}, servers = [{server}], action = '{action}' }},")
        });
        let outages = truth(fleet, &tables.collect::<String>()).outages;
        outages.iter().map(|span| (span.start.seconds_from(T0), span.end.seconds_from(T0))).collect()
    }

    #[test]
    fn a_blind_span_is_shortened_only_by_the_lag_of_its_own_faults() {
        let (s, at) = (Duration::from_secs, |seconds| T0 + Duration::from_secs(seconds));
        let kill = |collector, from_s| Fault::new(collector, Action::Kill, Span::new(at(from_s), at(30)));
        let of_collectors = [((0, at(10)), s(3)), ((1, at(12)), s(2)), ((2, at(12)), s(9))].into();
        let lags = FaultLags { longest: s(9), of_collectors };
        for (from_s, blind_from_s) in [(5, 13), (12, 14), (20, 20)] {
            assert_eq!(both_away(&kill(0, 10), &kill(1, from_s), &lags), Span::new(at(blind_from_s), at(30)));
        }
    }

    #[test]
    fn one_server_at_a_time_excuses_nothing() {
        let faults = [(1, 2, 0, "kill"), (2, 2, 0, "pause"), (5, 2, 1, "wipe"), (10, 1, 2, "split")];
        assert_eq!(outages("", &faults), []);
    }

    #[test]
    fn a_second_server_or_the_only_one_is_an_outage() {
        assert_eq!(outages("", &[(1, 5, 0, "pause"), (2, 1, 1, "deaf")]), [(2.0, 6.0)]);
        assert_eq!(outages("", &[(1, 1, 0, "kill"), (3, 1, 1, "split")]), [(3.0, 4.0)]);
        assert_eq!(outages("servers = 5", &[(1, 2, 0, "kill"), (2, 1, 2, "kill")]), [(2.0, 3.0)]);
        assert_eq!(outages("servers = 1", &[(1, 1, 0, "pause")]), [(1.0, 2.0)]);
    }

    #[test]
    fn one_of_two_is_an_outage_only_if_it_cannot_vote() {
        let faults = [(1, 1, 0, "deaf"), (5, 1, 1, "clock-step"), (10, 1, 1, "slow-disk")];
        assert_eq!(outages("servers = 2", &faults), [(10.0, 11.0)]);
    }

    #[test]
    fn five_members_spare_two_and_not_three() {
        let two = [(1, 9, 0, "wipe"), (1, 1, 2, "kill"), (5, 1, 3, "split")];
        assert_eq!(outages(FIVE, &two), []);
        assert_eq!(outages(FIVE, &[two[0], two[1], (3, 1, 3, "deaf")]), [(3.0, 10.0)]);
    }

    #[test]
    fn two_of_five_excuse_only_the_readers_that_have_no_other_and_until_one_is_back() {
        let cases = [("kill", Some(6.0)), ("split", Some(4.0)), ("clock-step", None), ("deaf", None)];
        for (action, end_s) in cases {
            let faults = format!(
                "{{ at_s = 1, for_s = 9, servers = [3], action = 'pause' }},
                 {{ at_s = 2, for_s = 2, servers = [4], action = '{action}' }}"
            );
            let truth = truth(&format!("{FIVE}, readers = 10"), &faults);
            let ends = truth.stranded.iter().map(|(&reader, spans)| (reader, spans[0].end.seconds_from(T0)));
            let expected = end_s.into_iter().flat_map(|end_s| [(3, end_s), (8, end_s)]);
            assert!(ends.eq(expected) && truth.outages.is_empty(), "{action}: {truth:?}");
            let doubt = truth.doubting.first().map(|(_, span)| span.end.seconds_from(T0));
            assert_eq!(doubt, if action == "clock-step" { Some(2.6) } else { end_s });
        }
    }

    #[test]
    fn a_server_is_cut_off_when_no_way_leads_to_a_majority_and_back() {
        let cases: [(_, _, &[usize]); 7] = [
            (FIVE, "action = 'cut', servers = [0], to = 'all'", &[0]),
            (FIVE, "action = 'cut', servers = [0], from = 'all'", &[0]),
            (FIVE, "action = 'cut', servers = [0], to = [1, 2, 3], from = [2, 3, 4]", &[]),
            (FIVE, "action = 'cut', servers = [0, 1], to = [2, 3, 4]", &[0, 1]),
            (FIVE, "action = 'cut', servers = [2, 3, 4], to = [0, 1], from = [0, 1]", &[]),
            ("servers = 2", "action = 'split', servers = [1]", &[1]),
            ("members = 1", "action = 'isolate', servers = [0, 1]", &[1]),
        ];
        for (fleet, fault, expected) in cases {
            let cut_off = truth(fleet, &format!("{{ at_s = 1, for_s = 2, {fault} }}")).cut_off;
            assert_eq!(cut_off.iter().map(|(server, _)| *server).collect::<Vec<_>>(), expected, "{fault}");
        }
    }
}
