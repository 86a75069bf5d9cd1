//! A campaign from its start to its last withdrawal. Each phase is a function, so that `lab/controller-work.sh` can
//! have callgrind count its instructions, for any number of victims.

use std::time::Duration;

use floodwatch_client::begun;
use floodwatch_model::attack::AttackId;
use floodwatch_model::status::RegionStatus;
use floodwatch_model::verdict::{Began, Ended, Verdict};
use ipnet::IpNet;

use super::rig::{Rig, STEP, net};
use crate::plan::Plan;
use crate::state::State;

const RULES: &str = "allow = ['10.0.0.0/7', '2001:db8::/32']\nmax_routes = 200000
    [output.out]\nkind = 'webhook'\nurl = 'http://localhost'
    [output.pager]\nkind = 'alertmanager'\nurl = 'http://localhost'";
const VICTIMS_IN_VERDICT: usize = 50;

/// It borrows the rig's ledger and clock, but keeps none of its records, whose cost would be counted too.
struct Campaign {
    rig: Rig,
    like: Began,
    statuses: Vec<RegionStatus>,
    open: Vec<Began>,
    routes: usize,
}

impl Campaign {
    fn new() -> Self {
        let mut rig = Rig::new(RULES);
        let first = rig.begin("192.0.2.1");
        rig.end(&first);
        Self {
            like: rig.ledger[0].began[0].clone(),
            statuses: rig.statuses(),
            rig,
            open: Vec::new(),
            routes: 0,
        }
    }

    fn settle(&mut self) {
        let (mut statuses, Rig { plan, saved, ledger, .. }) = (self.statuses.clone(), &mut self.rig);
        (statuses[0].seq, statuses[0].epoch) = ledger.last().map(|head| (head.seq, head.epoch)).unzip();
        loop {
            plan.on_proof(plan.unproven(), &statuses);
            plan.on_statuses(&statuses, true);
            let (deliveries, facts) = (plan.poll().deliveries, plan.take_facts());
            if deliveries.is_empty() && facts.is_empty() {
                break;
            }
            facts.into_iter().for_each(|fact| saved.apply(fact));
            plan.on_saved(plan.effects.facts_taken);
            deliveries.iter().for_each(|delivery| plan.on_outcome(delivery, Ok(())));
            plan.take_list_changes(u64::MAX, usize::MAX).for_each(drop);
        }
        self.routes = plan.outputs()[0].routes;
    }

    fn record(&mut self, fill: impl FnOnce(&mut Verdict)) {
        self.rig.is_up = false;
        self.rig.record(self.like.id.region.clone(), fill);
        self.rig.plan.on_verdict(self.rig.ledger.last().unwrap().clone(), Duration::ZERO);
        self.settle();
    }

    fn begin(&mut self, victims: &[IpNet]) {
        let seq = self.rig.ledger.len() as u64 + 1;
        let began = Vec::from_iter(victims.iter().zip(1..).map(|(&victim, place)| Began {
            id: AttackId { seq, place, ..self.like.id.clone() },
            victim: Some(victim),
            ..self.like.clone()
        }));
        self.open.extend(began.iter().cloned());
        self.record(|verdict| verdict.began = began);
    }

    fn pass(&mut self, steps: usize, step: Duration) {
        for _ in 0..steps {
            self.rig.leap(step);
            self.settle();
        }
    }

    #[inline(never)]
    fn phase_campaign(&mut self, victims: &[IpNet]) {
        victims.chunks(VICTIMS_IN_VERDICT).for_each(|part| self.begin(part));
    }

    /// It ends before the first reminder is due.
    #[inline(never)]
    fn phase_100_idle_ticks(&mut self) {
        self.pass(100, Duration::from_millis(1));
    }

    #[inline(never)]
    fn phase_100_more_attacks(&mut self, victims: &[IpNet]) {
        victims.chunks(1).for_each(|one| self.begin(one));
    }

    #[inline(never)]
    fn phase_restart(&mut self) {
        let Rig { plan, saved, now, .. } = &mut self.rig;
        *plan = Plan::new(*now, "test".into(), plan.rules().clone(), State::clone(saved));
        plan.on_orders(&[], now.wall);
        plan.on_last_report(Vec::new(), Default::default(), &Default::default());
        plan.on_past_orders(&[]);
        let open = Vec::from_iter(self.open.iter().cloned().map(begun));
        plan.on_open_attacks(open.iter(), |_| Duration::ZERO, |_| false);
        self.settle();
    }

    #[inline(never)]
    fn phase_ends_and_withdrawals(&mut self) {
        let like = self.rig.ledger[1].ended[0].clone();
        for part in std::mem::take(&mut self.open).chunks(VICTIMS_IN_VERDICT) {
            let end = |own: &Began| Ended { id: own.id.clone(), victim: own.victim, ..like.clone() };
            self.record(|verdict| verdict.ended = part.iter().map(end).collect());
        }
        self.pass(110, STEP);
    }
}

/// `routes` gives the number of routes for a number of victims.
fn play(victim: impl Fn(u32) -> String, routes: impl Fn(usize) -> usize) {
    let count = std::env::var("VICTIMS").map_or(300, |text| text.parse().unwrap());
    // An odd factor shuffles the numbers below 2^17.
    let numbers = (0..count as u32 + 100).map(|number| number.wrapping_mul(40_503) % (1 << 17));
    let victims = Vec::from_iter(numbers.map(|number| net(&victim(number))));
    let mut campaign = Campaign::new();
    campaign.phase_campaign(&victims[..count]);
    campaign.phase_100_idle_ticks();
    campaign.phase_100_more_attacks(&victims[count..]);
    campaign.phase_restart();
    campaign.rig.plan.planner.check_invariants();
    assert_eq!(campaign.routes, routes(victims.len()));
    campaign.phase_ends_and_withdrawals();
    assert_eq!(campaign.routes, 0);
}

#[test]
fn scattered_victims_get_a_route_each() {
    play(|number| std::net::Ipv4Addr::from_bits((10 << 24) + (number << 8)).to_string(), |victims| victims);
}

#[test]
fn crowded_victims_share_one_route() {
    play(|number| format!("2001:db8::{:x}:{:x}", number >> 16, number & 0xffff), |_| 1);
}
