//! Which matches have yet to be tried on which prefixes, and how few questions will do for that.
//!
//! One question covers all the prefixes that wait for one match, so a campaign needs about as many as it has matches.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwatch_client::Client;
use floodwatch_model::flowspec::{Match, Rule};
use floodwatch_model::header::AttackHeaders;
use floodwatch_model::time::Mono;
use ipnet::IpNet;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::rules::{around_both, halves};

const RETRY_AFTER: Duration = Duration::from_secs(2);

/// One question to the cluster: at which addresses does calm traffic have this match?
pub struct Trial {
    pub filter: Match,
    /// The narrowest prefix around the `areas`.
    pub prefix: IpNet,
    pub purpose: Purpose,
    /// Those that are on trial, in order.
    areas: Vec<IpNet>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The rule is new there.
    First,
    /// A merged rule has passed, but a service may have begun under it since.
    Repeat,
}

#[derive(Clone, Copy, Debug)]
struct Waiting {
    due: Mono,
    purpose: Purpose,
    /// A question about a shorter prefix has found more addresses than an answer holds.
    shortest: u8,
}

#[derive(Debug, Default)]
pub struct Docket(BTreeMap<(Match, IpNet), Waiting>);

impl Trial {
    /// A header from each router for each address whose calm traffic the rule matches.
    pub async fn run(&self, client: &Client) -> Option<AttackHeaders> {
        let words = Rule { filter: self.filter, rate_bps: None }.to_string();
        let rule = utf8_percent_encode(&words, NON_ALPHANUMERIC);
        client.fetch(&format!("/v1/calm?prefix={}&rule={rule}", self.prefix)).await.ok()
    }

    pub fn is_about(&self, host: IpNet) -> bool {
        std::iter::successors(Some(host), IpNet::supernet).any(|net| self.areas.binary_search(&net).is_ok())
    }
}

impl Docket {
    pub fn add(&mut self, filter: Match, area: IpNet, due: Mono) {
        let waiting =
            self.0.entry((filter, area)).or_insert(Waiting { due, purpose: Purpose::First, shortest: 0 });
        (waiting.due, waiting.purpose) = (waiting.due.min(due), Purpose::First);
    }

    pub fn repeat(&mut self, filter: Match, area: IpNet, due: Mono) {
        self.0.entry((filter, area)).or_insert(Waiting { due, purpose: Purpose::Repeat, shortest: 0 });
    }

    /// It is asked again unless [`Self::on_answer`] settles it. An area that no longer `has_rule` is dropped.
    pub fn next(&mut self, now: Mono, has_rule: impl Fn(Match, IpNet) -> bool) -> Option<Trial> {
        let due = self.0.iter().filter(|(_, own)| own.due <= now);
        let (&(filter, first), &Waiting { shortest, purpose, .. }) =
            due.min_by_key(|(_, own)| (own.purpose == Purpose::Repeat, own.due))?;
        let widest = IpNet::new_assert(first.addr(), shortest.min(first.prefix_len())).trunc();
        let mut areas = Vec::new();
        self.0.retain(|&(own, area), waiting| {
            if (own, waiting.shortest, waiting.purpose) != (filter, shortest, purpose)
                || waiting.due > now
                || !widest.contains(&area)
            {
                return true;
            }
            waiting.due = now + RETRY_AFTER;
            let is_needed = has_rule(filter, area);
            areas.extend(is_needed.then_some(area));
            is_needed
        });
        Some(Trial { filter, prefix: areas.iter().copied().reduce(around_both)?, purpose, areas })
    }

    /// Only an answer that lacks no group and no address settles a trial.
    pub fn on_answer(
        &mut self,
        Trial { filter, prefix, purpose, areas }: &Trial,
        answer: &AttackHeaders,
        now: Mono,
    ) {
        let is_crowded = answer.crowded && prefix.prefix_len() < prefix.max_prefix_len();
        if !is_crowded && !answer.is_calm_heard() {
            return;
        }
        for &area in areas {
            // A victim's own rule may have joined the question since it was asked.
            if self.0.get(&(*filter, area)).is_some_and(|own| own.purpose == *purpose) {
                self.0.remove(&(*filter, area));
            }
        }
        if is_crowded {
            let whole = halves(*prefix).filter(|_| areas.contains(prefix));
            let waiting = Waiting { due: now, purpose: *purpose, shortest: prefix.prefix_len() + 1 };
            let narrower = whole.chain(areas.iter().copied().filter(|area| area != prefix));
            self.0.extend(narrower.map(|area| ((*filter, area), waiting)));
        }
    }
}
