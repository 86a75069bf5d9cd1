//! Which server suffers what, and when. Every part works out the same plan from the stage and t0.

use std::time::Duration;

use floodwatch_audit::{Span, Truth, UnixUs};
use floodwatch_model::topology::Topology;
use floodwatch_synth::World;
use floodwatch_synth::scenario::Action;

/// The actions that end a server's process.
pub const KILLS: &[Action] = &[Action::Kill, Action::Wipe, Action::Rollback];
/// The actions that cut a server off from the others.
pub const CUTS: &[Action] = &[Action::Split, Action::Isolate];
/// The actions that keep datagrams from a server.
pub const DEAFENS: &[Action] = &[Action::Deaf, Action::Isolate];

/// A restarted server needs its peers for this long, so another fault by then is a second fault.
const REJOIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    pub server: usize,
    pub action: Action,
    pub span: Span,
}

#[derive(Clone, Debug, Default)]
pub struct Plan {
    /// In order of their starts.
    pub faults: Vec<Fault>,
}

impl Plan {
    pub fn new(world: &World, topology: &Topology, t0: UnixUs) -> Self {
        let mut faults = Vec::new();
        for fault in &world.scenario().faults {
            for spell in fault.schedule(world.scenario().duration_s).spells() {
                let servers =
                    fault.servers.iter().flat_map(|servers| world.servers_hit(servers, spell, topology));
                let (action, span) = (fault.action, Span::of(spell, t0));
                faults.extend(servers.map(|server| Fault { server, action, span }));
            }
        }
        faults.sort_by_key(|fault| fault.span);
        Self { faults }
    }

    /// Only the faults with these actions, for a part that looks them up often.
    pub fn only(mut self, actions: &[Action]) -> Self {
        self.faults.retain(|fault| actions.contains(&fault.action));
        self
    }

    /// If one of `actions` is in force on `server` at `time`, when it ends.
    pub fn until(&self, server: usize, actions: &[Action], time: UnixUs) -> Option<UnixUs> {
        let begun = self.faults.iter().take_while(|fault| fault.span.start <= time);
        let ends = begun.filter(|f| f.server == server && actions.contains(&f.action)).map(|f| f.span.end);
        ends.max().filter(|&end| time < end)
    }

    /// Says what these faults forbid and what they excuse.
    pub fn add_to(&self, truth: &mut Truth, topology: &Topology) {
        let members = topology.members().count();
        let member_of_at_most = |most, server: usize| topology.servers()[server].member && members <= most;
        let out = |fault: &Fault| match KILLS.contains(&fault.action) {
            true => fault.span.extended(REJOIN),
            false => fault.span,
        };
        for (k, fault) in self.faults.iter().enumerate() {
            let Fault { server, action, span } = *fault;
            if CUTS.contains(&action) && !member_of_at_most(1, server) {
                truth.cut_off.push((server, span));
            }
            if KILLS.contains(&action) || matches!(action, Action::Pause | Action::Isolate) {
                truth.absent.push((server, span));
            }
            truth.faulty.push(span);
            // Of two members each is needed to commit, but either can judge and tell the time for both.
            let still_votes = matches!(action, Action::Deaf | Action::ClockStep);
            if member_of_at_most(if still_votes { 1 } else { 2 }, server) {
                truth.outages.push(span);
            }
            let others =
                self.faults[..k].iter().filter(|other| other.server != server && out(other).overlaps(span));
            truth.outages.extend(others.map(|other| Span::new(span.start, span.end.max(other.span.end))));
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwatch_synth::Scenario;

    use super::*;

    const T0: UnixUs = UnixUs(1_000_000_000);

    /// Takes (at_s, for_s, server, action).
    fn outages(servers: usize, faults: &[(u32, u32, usize, &str)]) -> Vec<(f64, f64)> {
        let mut text = format!("duration_s = 60\n[fleet]\nservers = {servers}\n");
        for (at_s, for_s, server, action) in faults {
            text += &format!(
                "[[fault]]\nat_s = {at_s}\nfor_s = {for_s}\nservers = [{server}]\naction = '{action}'\n"
            );
        }
        let world = World::new(&Scenario::parse(&text).unwrap());
        let (topology, mut truth) = (world.topology(servers).unwrap(), Truth::default());
        Plan::new(&world, &topology, T0).add_to(&mut truth, &topology);
        truth.outages.iter().map(|span| (span.start.seconds_from(T0), span.end.seconds_from(T0))).collect()
    }

    #[test]
    fn one_server_at_a_time_excuses_nothing() {
        assert_eq!(
            outages(3, &[(1, 2, 0, "kill"), (2, 2, 0, "pause"), (5, 2, 1, "wipe"), (10, 1, 2, "split")]),
            []
        );
    }

    #[test]
    fn a_second_server_or_the_only_one_is_an_outage() {
        assert_eq!(outages(3, &[(1, 5, 0, "pause"), (2, 1, 1, "deaf")]), [(2.0, 6.0)]);
        assert_eq!(outages(3, &[(1, 1, 0, "kill"), (3, 1, 1, "split")]), [(3.0, 4.0)]);
        assert_eq!(outages(1, &[(1, 1, 0, "pause")]), [(1.0, 2.0)]);
    }

    #[test]
    fn one_of_two_is_an_outage_only_if_it_cannot_vote() {
        let faults = [(1, 1, 0, "deaf"), (5, 1, 1, "clock-step"), (10, 1, 1, "slow-disk")];
        assert_eq!(outages(2, &faults), [(10.0, 11.0)]);
    }
}
