//! What people are told. A template and syslog get this as it is.

use std::collections::BTreeSet;

use floodwatch_client::words;
use floodwatch_model::attack::{AttackId, Vector};
use floodwatch_model::groups::PrefixList;
use floodwatch_model::names::RegionName;
use floodwatch_model::protection::Protection;
use floodwatch_model::sight::Sight;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

use super::mitigation::Mitigation;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flood {
    /// None for an unconfirmed flood.
    pub id: Option<AttackId>,
    pub region: RegionName,
    /// None for a flood on whole links, whose size is not known either.
    pub victim: Option<IpNet>,
    pub customer: Option<SmolStr>,
    pub vectors: Vec<Vector>,
    pub began_ms: UnixMs,
    /// Present if its end has moved `began_ms` back: the date that it had while it was open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_began_ms: Option<UnixMs>,
    pub ended_ms: Option<UnixMs>,
    /// The other regions through which its victim has been flooded meanwhile.
    #[serde(default)]
    pub also_in: BTreeSet<RegionName>,
    /// The reported peak, of the sum over all those regions.
    pub peak_pps: u64,
    pub peak_bps: u64,
    /// As it last was while the flood was open. None if the controller only notifies, or has not read the ledger yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mitigation: Option<Mitigation>,
    /// The main routers of an unconfirmed flood, the loudest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub routers: Vec<SmolStr>,
    /// The attack that an unconfirmed flood has turned into, which ends it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed_as: Option<AttackId>,
}

impl Flood {
    /// No two open floods share it, and every controller gives the same.
    pub fn key(&self) -> SmolStr {
        match &self.id {
            Some(id) => format_smolstr!("{id}"),
            None => format_smolstr!("unconfirmed-{}-{}", self.region, words::victim(self.victim)),
        }
    }

    /// Incidents are named by this, since it never changes.
    pub fn first_began(&self) -> UnixMs {
        self.first_began_ms.unwrap_or(self.began_ms)
    }

    /// Whether both are attacks on one victim, at one time, in two regions.
    pub fn is_one_with(&self, other: &Self) -> bool {
        let meets = |a: &Self, b: &Self| a.id.is_some() && a.ended_ms.is_none_or(|ended| b.began_ms <= ended);
        self.victim.is_some()
            && (self.victim, &self.customer) == (other.victim, &other.customer)
            && self.region != other.region
            && meets(self, other)
            && meets(other, self)
    }

    /// Leaves what its customer may be told.
    pub fn narrow(&mut self, list: &PrefixList) {
        self.routers.clear();
        if let Some((mitigation, victim)) = self.mitigation.as_mut().zip(self.victim) {
            mitigation.narrow(Sight::new(list, self.customer.as_deref()), victim);
        }
    }

    fn words(&self) -> String {
        let regions = BTreeSet::from_iter(self.also_in.iter().chain([&self.region]).map(RegionName::as_str));
        let regions = Vec::from_iter(regions).join(" and ");
        let flood = words::flood(&self.vectors, self.victim, self.customer.as_deref());
        let routers = words::some_of(self.routers.iter().map(ToString::to_string), self.routers.len(), 2);
        let through = if routers.is_empty() { routers } else { format!(" through {routers}") };
        format!("{flood} in {regions}{through}, {}", words::size(self.peak_pps, self.peak_bps))
    }

    /// What the reader of an unconfirmed flood must know.
    fn caveat(&self) -> Option<String> {
        if let Some(id) = &self.confirmed_as {
            return Some(format!("More routers show it now, and it goes on as attack {id}."));
        }
        let victim = self.victim.filter(|_| self.id.is_none() && self.ended_ms.is_none())?;
        Some(format!(
            "Too few routers show it to rule out a faulty one. If the customer is in trouble, divert it on the page, \
             or with: floodwatch divert {victim} --for 2h"
        ))
    }

    /// In a list of floods. Two of its sentences say why it has nothing, or what it has.
    fn line(&self) -> String {
        let sentences = self.mitigation.iter().flat_map(Mitigation::lines).take(2);
        sentences.fold(self.words(), |line, sentence| format!("{}. {sentence}", line.trim_end_matches('.')))
    }

    /// Each region's peak is that of the sum over all.
    pub fn joined(mut self, other: &Self) -> Self {
        self.also_in.extend(other.also_in.iter().chain([&other.region]).cloned());
        self.also_in.remove(&self.region);
        let new = Vec::from_iter(other.vectors.iter().filter(|vector| !self.vectors.contains(vector)));
        self.vectors.extend(new);
        self.mitigation = match (self.mitigation, &other.mitigation) {
            (Some(own), Some(theirs)) if self.ended_ms.is_some() == other.ended_ms.is_some() => {
                Some(own.joined(theirs))
            }
            (Some(own), _) if self.ended_ms.is_none() => Some(own),
            (own, theirs) => theirs.clone().or(own),
        };
        Self {
            began_ms: self.began_ms.min(other.began_ms),
            ended_ms: self.ended_ms.zip(other.ended_ms).map(|(own, theirs)| own.max(theirs)),
            peak_pps: self.peak_pps.max(other.peak_pps),
            peak_bps: self.peak_bps.max(other.peak_bps),
            ..self
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Step {
    Began,
    Grew,
    /// More has been done, refused or proposed, or protection has been lost.
    Mitigation,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Severity {
    Warning,
    Critical,
}

/// News of one incident: a flood, or a campaign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub event: Step,
    /// The same in each notice of the incident.
    pub incident: SmolStr,
    pub severity: Severity,
    pub campaign: bool,
    pub confirmed: bool,
    /// How many floods the incident has had, and on how many customers.
    pub count: usize,
    pub customers: usize,
    /// Only in a campaign's notice of `mitigation`: how many of its open floods are unprotected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unprotected: Option<usize>,
    /// The largest of those that are news, the largest first, and last those with no victim. Never empty.
    pub floods: Vec<Flood>,
}

/// A notice with its words.
#[derive(Clone, Debug, Serialize)]
pub struct Message {
    #[serde(flatten)]
    pub notice: Notice,
    /// One line.
    pub title: String,
    pub lines: Vec<String>,
    pub link: String,
}

impl Message {
    /// `page_url` has no slash at its end.
    pub fn new(notice: Notice, page_url: &str) -> Self {
        let Notice { event, campaign, confirmed, count, customers, unprotected, floods, .. } = &notice;
        let subject = match (campaign, confirmed) {
            (false, true) => "Attack",
            (false, false) => "Unconfirmed flood",
            (true, true) => "Campaign",
            (true, false) => "Unconfirmed campaign",
        };
        let is_bare =
            |own: &Flood| own.ended_ms.is_none() && own.mitigation.as_ref().is_some_and(|it| !it.protected);
        let is_in_doubt = |own: &Flood| {
            own.mitigation.as_ref().is_some_and(|it| it.protection == Some(Protection::Unknown))
        };
        let verb = match event {
            Step::Began => "",
            Step::Grew => " has grown",
            Step::Mitigation if floods.iter().any(|own| is_bare(own) && !is_in_doubt(own)) => {
                " is unprotected"
            }
            Step::Mitigation if floods.iter().any(is_bare) => " may be unprotected",
            Step::Mitigation => "'s mitigation has changed",
            Step::Ended if !campaign && floods[0].confirmed_as.is_some() => " is now an attack",
            Step::Ended => " has ended",
        };
        let first = &floods[0];
        let (summary, lines) = if *campaign {
            let whose = (*customers > 0).then(|| format!(" on {}", words::count(*customers, "customer")));
            let heading = if matches!(event, Step::Began | Step::Ended) {
                "The largest:"
            } else {
                "The largest of the new ones:"
            };
            let (named, nameless) = floods.split_at(floods.partition_point(|own| own.victim.is_some()));
            let parts = [(heading, named), ("With no victim named:", nameless)];
            let lines =
                parts.into_iter().filter(|(_, floods)| !floods.is_empty()).flat_map(|(heading, floods)| {
                    std::iter::once(heading.into()).chain(floods.iter().map(Flood::line))
                });
            let part = unprotected.map(|count| format!("{count} of ")).unwrap_or_default();
            (format!("{part}{}{}", words::count(*count, "flood"), whose.unwrap_or_default()), lines.collect())
        } else {
            let first = floods.iter().fold(first.clone(), Flood::joined);
            let lasted = first
                .ended_ms
                .filter(|_| first.confirmed_as.is_none())
                .map(|ended| format!(", and lasted {}", words::age(ended.since(first.began_ms))));
            let began =
                format!("It began at {:.0}{}.", words::timestamp(first.began_ms), lasted.unwrap_or_default());
            (
                first.words(),
                [began]
                    .into_iter()
                    .chain(first.caveat())
                    .chain(first.mitigation.iter().flat_map(Mitigation::lines))
                    .collect(),
            )
        };
        let link = match first.id.as_ref().or(first.confirmed_as.as_ref()) {
            Some(id) if !campaign => format!("{page_url}/#/attack/{id}"),
            _ => format!("{page_url}/#{}", first.region),
        };
        Self { title: format!("{subject}{verb}: {summary}"), lines, link, notice }
    }

    /// Of a made-up flood on an address for documentation.
    pub fn sample(event: Step, now: UnixMs, page_url: &str) -> Self {
        let id: AttackId = "test-1-1".parse().expect("it is an id");
        let flood = Flood {
            region: id.region.clone(),
            id: Some(id),
            victim: "192.0.2.1/32".parse().ok(),
            customer: Some("Example".into()),
            vectors: vec![Vector::Ntp],
            also_in: BTreeSet::new(),
            began_ms: now,
            first_began_ms: None,
            ended_ms: (event == Step::Ended).then_some(now),
            peak_pps: 2_500_000,
            peak_bps: 10_000_000_000,
            mitigation: None,
            routers: Vec::new(),
            confirmed_as: None,
        };
        let incident = format_smolstr!("test-{}", now.0);
        let (severity, floods) = (Severity::Critical, vec![flood]);
        let notice = Notice {
            event,
            incident,
            severity,
            campaign: false,
            confirmed: true,
            count: 1,
            customers: 1,
            unprotected: None,
            floods,
        };
        let message = Self::new(notice, page_url);
        Self { title: format!("[TEST] {}", message.title), link: page_url.into(), ..message }
    }
}
