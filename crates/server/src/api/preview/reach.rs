//! Which rows an order would take, and which floods lie under them.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::sync::Arc;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::controller_report::Displacement;
use floodwatch_model::groups::PrefixList;
use floodwatch_model::mitigation::{Diversion, DiversionState, Order, OrderKind};
use floodwatch_model::names::RegionName;
use floodwatch_model::order_rule::{Effect, OrderTerms};
use floodwatch_model::protection::{RouteIndex, Threat};
use floodwatch_model::route::{ExactRoute, Treatment};
use ipnet::IpNet;

use super::{ManualRoute, Preview, Question, Unprotected};
use crate::revisions::prefix_history::owners;

/// What one server knows.
pub struct Scene<'a> {
    /// Of all controllers. They do not say which ended attacks still hold a route, so one may be named that such a hold keeps.
    pub rows: Vec<Arc<Diversion>>,
    /// Whether a list did not fit, so that any attack may have a route that is not among the `rows`.
    pub is_cut: bool,
    /// Each with its controller.
    pub next_displaced: Vec<(&'a str, &'a Displacement)>,
    pub open: &'a [Attack],
    pub heads: BTreeMap<RegionName, u64>,
    pub unconfirmed: BTreeSet<IpNet>,
    pub orders: &'a [Order],
    pub list: &'a PrefixList,
}

impl Scene<'_> {
    /// Without words.
    pub fn preview(&self, question: &Question) -> Preview {
        use DiversionState::{Announced, Held, Proposed, Queued, Sending};

        let takes = self.taken_by(question);
        let (mut preview, mut kept) = (Preview::default(), Vec::new());
        for row in &self.rows {
            match row.state {
                Announced | Held | Sending if takes(row) => preview.withdrawn.push(row.clone()),
                Proposed | Queued if takes(row) => preview.cancelled.push(row.clone()),
                _ => kept.push(&**row),
            }
        }
        (preview.unprotected, preview.unconfirmed) = self.floods_under(&preview.withdrawn, kept, question);
        let is_about_attacks = match question {
            Question::ReleaseOne(route) if route.treatment.filter().is_some() => self.is_earned(*route),
            _ => true,
        };
        let scope = self.heads.iter().filter(|_| is_about_attacks).map(|(name, &seq)| (name.clone(), seq));
        let customers = question.blackholed().into_iter().flat_map(|prefix| owners(self.list, prefix));
        Preview {
            ended: self.ended_by(question),
            blackholed: customers.cloned().collect(),
            up_to: Some(scope.collect()),
            ..preview
        }
    }

    fn taken_by<'a>(&'a self, question: &'a Question) -> Box<dyn Fn(&Diversion) -> bool + 'a> {
        let is_ordered = |row: &Diversion| {
            row.route().is_some_and(|own| self.orders.iter().any(|it| it.route() == Some(own)))
        };
        match *question {
            Question::Pause => Box::new(|_| true),
            Question::Release(released) => {
                let victims = self.asking_victims();
                Box::new(move |row| {
                    let is_earned_only_inside = || {
                        let mut served = row.attacks.iter().filter_map(|id| victims.get(id));
                        !row.attacks.is_empty() && served.all(|victim| released.contains(victim))
                    };
                    // Few routes lie around the prefix, and only those are worth a pass over the orders.
                    released.contains(&row.prefix)
                        || row.prefix.contains(&released) && is_earned_only_inside() && !is_ordered(row)
                })
            }
            Question::ReleaseOne(route) => {
                let takes_rules_inside = route.treatment.filter().is_some() && self.is_earned(route);
                Box::new(move |row| {
                    let is_inside = takes_rules_inside && route.prefix.contains(&row.prefix);
                    (row.prefix == route.prefix || is_inside && !row.attacks.is_empty() && !is_ordered(row))
                        && has_like(row, route.treatment)
                })
            }
            Question::Dismiss(ref dismissed) => {
                let victims = self.asking_victims();
                Box::new(move |row| {
                    row.attacks.iter().any(|id| dismissed.contains(id))
                        && row.attacks.iter().all(|id| dismissed.contains(id) || !victims.contains_key(id))
                        && !is_ordered(row)
                })
            }
            Question::Announce(route) => {
                let mut displaced = self.next_displaced.clone();
                displaced.retain(|(controller, own)| {
                    own.by == route.treatment.action() && !self.has_place(controller, &own.output, route)
                });
                Box::new(move |row| {
                    displaced.iter().any(|(controller, Displacement { output, route, .. })| {
                        row.prefix == route.prefix
                            && is_at(row, controller, output)
                            && row.route() == Some(*route)
                    })
                })
            }
        }
    }

    /// Whether the rule is for attacks. Its release then takes its match from every victim under it, since a merged rule
    /// would otherwise return as their own. The release of a person's rule is about no attack, and so is that of a rule
    /// which is gone: it must not take the victims' own rules for its parts.
    fn is_earned(&self, rule: ExactRoute) -> bool {
        let is_that = |row: &&Arc<Diversion>| row.prefix == rule.prefix && has_like(row, rule.treatment);
        let mut rows = self.rows.iter().filter(|row| row.state != DiversionState::Withdrawn).filter(is_that);
        let is_ordered = |order: &Order| {
            order
                .route()
                .is_some_and(|own| own.prefix == rule.prefix && own.treatment.is_like(rule.treatment))
        };
        let is_host = rule.prefix.prefix_len() == rule.prefix.max_prefix_len();
        rows.any(|row| !row.attacks.is_empty())
            || (is_host || self.is_cut) && !self.orders.iter().any(is_ordered)
    }

    /// Whether the output has a route of that prefix, or a rule with that match, whose place the order would take.
    fn has_place(&self, controller: &str, output: &str, route: ExactRoute) -> bool {
        self.rows.iter().any(|row| {
            row.prefix == route.prefix
                && is_at(row, controller, output)
                && !matches!(
                    row.state,
                    DiversionState::Queued | DiversionState::Withdrawing | DiversionState::Withdrawn
                )
                && row.route().is_some_and(|own| own.treatment.filter() == route.treatment.filter())
        })
    }

    /// A route goes on listing an attack that has been released or dismissed, which no longer keeps it.
    fn asking_victims(&self) -> BTreeMap<&AttackId, IpNet> {
        let mut releases = BTreeMap::<_, Vec<_>>::new();
        let (mut confirmed, mut dismissals) = (BTreeMap::new(), BTreeSet::new());
        for order in self.orders {
            match order.kind {
                OrderKind::Release if order.only.is_none() => {
                    releases.entry(order.prefix).or_default().push(order)
                }
                OrderKind::Confirm => _ = confirmed.insert(order.attack.as_ref(), order.id),
                OrderKind::Dismiss => _ = dismissals.insert(order.attack.as_ref()),
                _ => {}
            }
        }
        let is_released = |Attack { id, victim, dismissed, .. }: &Attack| {
            let mut around =
                successors(*victim, IpNet::supernet).filter_map(|net| releases.get(&Some(net))).flatten();
            dismissed.is_some() && dismissals.contains(&Some(id))
                || around.any(|order| {
                    order.up_to.get(&id.region) >= Some(&id.seq) && confirmed.get(&Some(id)) < Some(&order.id)
                })
        };
        let asking = self.open.iter().filter(|attack| !is_released(attack));
        asking.filter_map(|attack| Some((&attack.id, attack.victim?))).collect()
    }

    fn ended_by(&self, question: &Question) -> BTreeSet<ManualRoute> {
        let terms = match *question {
            Question::Pause => OrderTerms::new(OrderKind::Pause, None, None, None),
            Question::Release(prefix) => OrderTerms::new(OrderKind::Release, Some(prefix), None, None),
            Question::ReleaseOne(ExactRoute { prefix, treatment }) => {
                OrderTerms::new(OrderKind::Release, Some(prefix), Some(treatment), None)
            }
            Question::Dismiss(_) | Question::Announce(_) => return BTreeSet::new(),
        };
        let ends = |order: &&Order| terms.effect_on(order.terms()) == Some(Effect::Ends);
        let manual = |order: &Order| Some(ManualRoute { route: order.route()?, by: order.by.clone() });
        self.orders.iter().filter(ends).filter_map(manual).collect()
    }

    /// The attacks that the `withdrawn` rows serve, and the unconfirmed floods.
    fn floods_under(
        &self,
        withdrawn: &[Arc<Diversion>],
        kept: Vec<&Diversion>,
        question: &Question,
    ) -> (Vec<Unprotected>, BTreeSet<IpNet>) {
        let may_be_unlisted = |victim: IpNet| match *question {
            _ if !self.is_cut => false,
            Question::Pause => true,
            Question::Release(prefix) | Question::ReleaseOne(ExactRoute { prefix, .. }) => {
                prefix.contains(&victim) || victim.contains(&prefix)
            }
            Question::Dismiss(_) | Question::Announce(_) => false,
        };
        let is_dismissed = |id| matches!(question, Question::Dismiss(ids) if ids.contains(id));
        let gone = RouteIndex::new(withdrawn.iter().map(Arc::as_ref), self.list);
        let kept = std::cell::LazyCell::new(|| RouteIndex::new(kept, self.list));
        let lose = |attack: &Attack| {
            let threat @ Threat { id, victim, vectors, .. } = Threat::of(attack)?;
            (gone.of(id, victim, vectors).next().is_some() || may_be_unlisted(victim)).then(|| Unprotected {
                id: id.clone(),
                victim,
                customer: attack.customer.clone(),
                keeps: kept.protection(threat, |_| false),
            })
        };
        let (dismissed, others): (Vec<_>, Vec<_>) = self.open.iter().partition(|it| is_dismissed(&it.id));
        let prefixes = BTreeSet::from_iter(withdrawn.iter().map(|row| row.prefix));
        let is_under = |&victim: &IpNet| {
            successors(Some(victim), IpNet::supernet).any(|around| prefixes.contains(&around))
                || prefixes.range(victim..).next().is_some_and(|inside| victim.contains(inside))
                || may_be_unlisted(victim)
        };
        let is_another = |&victim: &IpNet| dismissed.iter().all(|attack| attack.victim != Some(victim));
        let unconfirmed = self.unconfirmed.iter().copied().filter(is_under).filter(is_another);
        (others.into_iter().filter_map(lose).collect(), unconfirmed.collect())
    }
}

fn has_like(row: &Diversion, treatment: Treatment) -> bool {
    row.route().is_some_and(|own| own.treatment.is_like(treatment))
}

fn is_at(row: &Diversion, controller: &str, output: &str) -> bool {
    row.controller == controller && row.output.as_deref() == Some(output)
}
