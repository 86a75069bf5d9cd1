//! A preview in the words that a person agrees to.

use std::collections::{BTreeSet, HashSet};

use floodwatch_model::mitigation::{Diversion, DiversionState};
use floodwatch_model::names::ZoneName;
use floodwatch_model::protection::Protection;
use floodwatch_model::route::ExactRoute;
use ipnet::IpNet;

use super::{Loss, ManualRoute, Preview, Question, Unprotected};

impl Preview {
    /// Fills in `summary` and `losses`. A hub has `missed` the zones that it could not ask.
    pub fn in_words(self, question: &Question, missed: &[ZoneName]) -> Self {
        let adds_route = matches!(question, Question::Announce(_));
        let zones = missed.iter().filter(|_| !adds_route);
        let zones = zones.map(|zone| format!("whatever is in force in zone {zone}, which is out of reach"));
        let (traffic, manual, routes) =
            (self.traffic(question), self.manual(question), self.routes(question));
        let floods = self.unconfirmed.iter();
        let floods =
            floods.map(|&victim| format!("the protection of an unconfirmed flood on {}", short(victim)));
        let passing = self.unprotected.iter().map(protection_of).chain(floods).chain(routes.iter().cloned());
        let loss = |for_good| move |text| Loss { text, for_good };
        let losses = zones.chain(traffic.iter().cloned()).map(loss(false));
        let losses = losses.chain(manual.iter().cloned().map(loss(true))).chain(passing.map(loss(false)));

        let bare = self.unprotected.iter().filter(|attack| attack.keeps == Protection::None).count();
        let discarded = question.blackholed().filter(|_| !traffic.is_empty());
        let sentences = [
            discarded.map(|prefix| format!("This discards all traffic to {prefix}.")),
            (adds_route && !self.withdrawn.is_empty()).then(|| "An output's budget is full.".into()),
            counted([(bare, "attack"), (self.unconfirmed.len(), "unconfirmed flood")])
                .map(|floods| format!("This leaves {floods} unprotected.")),
            counted([(self.unprotected.len() - bare, "attack")])
                .map(|attacks| format!("This leaves {attacks} with less protection.")),
            counted([(manual.len(), "manual route"), (routes.len(), "automatic route")])
                .map(|routes| format!("It withdraws {routes}.")),
        ];
        let summary = Vec::from_iter(sentences.into_iter().flatten()).join(" ");
        let losses = losses.collect();
        Self { summary, losses, up_to: self.up_to.filter(|_| missed.is_empty()), ..self }
    }

    /// A narrow blackhole inside one customer's addresses does just what it says.
    fn traffic(&self, question: &Question) -> Vec<String> {
        let is_wide = matches!(question, Question::Announce(route) if route.is_wide());
        match question.blackholed().filter(|_| is_wide || self.blackholed.len() > 1) {
            None => Vec::new(),
            Some(prefix) if self.blackholed.is_empty() => vec![format!("all traffic to {prefix}")],
            Some(_) => self.blackholed.iter().map(|name| format!("the traffic of {name} there")).collect(),
        }
    }

    /// A row may be a piece of an order that stands on. Whoever releases one route has named that.
    fn manual(&self, question: &Question) -> Vec<String> {
        let rows = self.withdrawn.iter().filter(|row| is_manual(row));
        let rows = rows.filter_map(|row| Some(ManualRoute { route: row.route()?, by: row.by.clone()? }));
        let all = BTreeSet::from_iter(self.ended.iter().cloned().chain(rows));
        let is_unnamed = |_: &_| matches!(question, Question::Pause | Question::Release(_));
        let line = |ManualRoute { route, by }| format!("{}, from {by}, for good", name(route));
        all.into_iter().filter(is_unnamed).map(line).collect()
    }

    /// The policies' routes, but for those in force that the order names.
    fn routes(&self, question: &Question) -> Vec<String> {
        let is_named = |row: &Diversion| match *question {
            Question::Release(prefix) => row.prefix == prefix && row.state != DiversionState::Proposed,
            Question::ReleaseOne(route) => row.prefix == route.prefix,
            Question::Dismiss(_) => true,
            Question::Pause | Question::Announce(_) => false,
        };
        let line = |row: &Diversion| {
            let state = match (row.state, &row.by) {
                (DiversionState::Proposed, _) => ", which is proposed".into(),
                (DiversionState::Queued, _) => ", which is queued".into(),
                (_, Some(by)) => format!(", from {by}"),
                (_, None) => String::new(),
            };
            Some(name(row.route()?) + &state)
        };
        let rows =
            self.withdrawn.iter().chain(&self.cancelled).filter(|row| !is_manual(row) && !is_named(row));
        let mut seen = HashSet::new();
        rows.filter_map(|row| line(row)).filter(|line| seen.insert(line.clone())).collect()
    }
}

fn is_manual(row: &Diversion) -> bool {
    row.by.is_some() && row.attacks.is_empty()
}

fn name(ExactRoute { prefix, treatment }: ExactRoute) -> String {
    let rule = treatment.listed_rule().map(|rule| format!(" ({rule})")).unwrap_or_default();
    format!("{} {prefix}{rule}", treatment.action())
}

fn protection_of(Unprotected { id, victim, customer, keeps }: &Unprotected) -> String {
    let part = if *keeps == Protection::None { "" } else { "part of " };
    let customer = customer.as_ref().map(|name| format!(" ({name})")).unwrap_or_default();
    format!("{part}the protection of {id} on {}{customer}", short(*victim))
}

fn short(victim: IpNet) -> String {
    if victim.prefix_len() == victim.max_prefix_len() {
        victim.addr().to_string()
    } else {
        victim.to_string()
    }
}

/// Such as "1 attack and 2 unconfirmed floods". None if there is nothing.
fn counted<const N: usize>(things: [(usize, &str); N]) -> Option<String> {
    let some = things.into_iter().filter(|&(count, _)| count > 0);
    let some = some.map(|(count, thing)| format!("{count} {thing}{}", if count == 1 { "" } else { "s" }));
    some.reduce(|all, next| format!("{all} and {next}"))
}
