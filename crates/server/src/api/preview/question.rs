//! The order that a preview is asked for.

use std::collections::BTreeSet;

use floodwatch_model::attack::AttackId;
use floodwatch_model::flowspec::{Match, Rule};
use floodwatch_model::mitigation::OrderKind;
use floodwatch_model::route::{ExactRoute, Treatment};
use ipnet::IpNet;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::api::error::{Answer, Refusal};
use crate::api::parameters;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// By default `release`, or `pause` if there is no `prefix`. It may also be `divert`, `blackhole`, `filter` or `dismiss`.
    #[param(value_type = Option<String>)]
    kind: Option<OrderKind>,
    /// The order's prefix or address.
    prefix: Option<String>,
    /// For a release: just this route of the prefix. It is `divert`, `blackhole`, or a row's `rule`.
    #[param(value_type = Option<String>)]
    only: Option<Treatment>,
    /// For a filter: its rule in words.
    #[param(value_type = Option<String>)]
    rule: Option<Rule>,
    /// For a dismissal: the ids of the flood's attacks, separated by commas.
    attacks: Option<String>,
}

pub enum Question {
    Pause,
    Release(IpNet),
    ReleaseOne(ExactRoute),
    Dismiss(BTreeSet<AttackId>),
    Announce(ExactRoute),
}

impl Question {
    pub fn of(Selection { kind, prefix, only, rule, attacks }: Selection) -> Answer<Self> {
        use OrderKind::{Blackhole, Dismiss, Divert, Filter, Pause, Release};

        let prefix = prefix.as_deref().map(parameters::prefix).transpose()?.map(|prefix| prefix.trunc());
        let announce = |prefix, treatment| Self::Announce(ExactRoute { prefix, treatment });
        let id = |id: &str| id.parse().map_err(|_| parameters::refusal(id, "an attack's id"));
        Ok(match (kind, prefix, only, rule, attacks) {
            (None | Some(Pause), None, None, None, None) => Self::Pause,
            (None | Some(Release), Some(prefix), None, None, None) => Self::Release(prefix),
            (None | Some(Release), Some(prefix), Some(treatment), None, None) => {
                Self::ReleaseOne(ExactRoute { prefix, treatment })
            }
            (Some(Divert), Some(prefix), None, None, None) => announce(prefix, Treatment::Divert),
            (Some(Blackhole), Some(prefix), None, None, None) => announce(prefix, Treatment::Blackhole),
            (Some(Filter), Some(prefix), None, Some(rule), None) => {
                announce(prefix, Treatment::Flowspec(rule))
            }
            (Some(Dismiss), None, None, None, Some(ids)) => {
                Self::Dismiss(ids.split(',').map(id).collect::<Answer<_>>()?)
            }
            _ => return Err(Refusal::bad_parameter("these parameters are no order that has a preview")),
        })
    }

    /// The prefix to which the order would let no packet through.
    pub fn blackholed(&self) -> Option<IpNet> {
        let Self::Announce(ExactRoute { prefix, treatment }) = *self else { return None };
        let discards_all = treatment.rule() == Some(Rule { filter: Match::default(), rate_bps: None });
        (treatment == Treatment::Blackhole || discards_all).then_some(prefix)
    }
}
