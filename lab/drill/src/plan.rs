//! Which server suffers what, and when. Every part works out the same plan from the stage and t0.

use floodwatch_audit::{Span, UnixUs};
use floodwatch_model::topology::Topology;
use floodwatch_synth::scenario::{Action, Servers};
use floodwatch_synth::{Scenario, World};

/// The actions that end a server's process.
pub const KILLS: &[Action] = &[Action::Kill, Action::PowerCut, Action::Wipe, Action::Rollback];
/// The actions that cut links between servers.
pub const CUTS: &[Action] = &[Action::Cut, Action::Split, Action::Isolate];
/// The actions that keep datagrams from a server.
pub const DEAFENS: &[Action] = &[Action::Deaf, Action::Isolate];

/// The connections that one party dials to a server. A server sends only on those that it dialled.
#[derive(Clone, Copy)]
pub enum Route {
    Peer { from: usize, to: usize },
    Api(usize),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub server: usize,
    pub action: Action,
    pub span: Span,
    /// The peers that a `Cut` keeps from hearing this server.
    pub to: Vec<usize>,
    /// The peers that a `Cut` keeps this server from hearing.
    pub from: Vec<usize>,
}

impl Fault {
    pub fn new(server: usize, action: Action, span: Span) -> Self {
        Self { server, action, span, to: Vec::new(), from: Vec::new() }
    }

    pub fn cuts(&self, route: Route) -> bool {
        match (self.action, route) {
            (Action::Cut, Route::Peer { from, to }) => {
                from == self.server && self.to.contains(&to) || to == self.server && self.from.contains(&from)
            }
            (Action::Split | Action::Isolate, Route::Peer { from, to }) => [from, to].contains(&self.server),
            (Action::Isolate, Route::Api(server)) => server == self.server,
            _ => false,
        }
    }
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
                let hit = |servers: &Option<Servers>| -> Vec<_> {
                    servers.iter().flat_map(|servers| world.servers_hit(servers, spell, topology)).collect()
                };
                faults.extend(hit(&fault.servers).into_iter().map(|server| Fault {
                    to: hit(&fault.to),
                    from: hit(&fault.from),
                    ..Fault::new(server, fault.action, Span::of(spell, t0))
                }));
            }
        }
        faults.sort_by_key(|fault| fault.span);
        Self { faults }
    }

    /// Its faults' `server` is a collector's number.
    pub fn of_collectors(scenario: &Scenario, t0: UnixUs) -> Self {
        let mut faults = Vec::new();
        for fault in &scenario.faults {
            for span in fault.schedule(scenario.duration_s).spells().map(|spell| Span::of(spell, t0)) {
                faults.extend(fault.collectors.iter().flatten().map(|&k| Fault::new(k, fault.action, span)));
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
        self.last_end(time, |fault| fault.server == server && actions.contains(&fault.action))
    }

    /// If `route` is cut at `time`, when that ends.
    pub fn cut_until(&self, route: Route, time: UnixUs) -> Option<UnixUs> {
        self.last_end(time, |fault| fault.cuts(route))
    }

    fn last_end(&self, time: UnixUs, counts: impl Fn(&Fault) -> bool) -> Option<UnixUs> {
        let begun = self.faults.iter().take_while(|fault| fault.span.start <= time);
        begun.filter(|fault| counts(fault)).map(|fault| fault.span.end).max().filter(|&end| time < end)
    }
}
