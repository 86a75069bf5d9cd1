//! What a decoder keeps across a restart, since a router may take half an hour to repeat it.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::decoder::Decoder;
use super::message::Domain;
use super::rates::{Rates, Scope};
use super::shown::Shown;
use crate::health::Refused;
use crate::quality::MAX_PLAIN_RATE;

/// A new layout needs a new variant.
#[derive(Serialize, Deserialize)]
enum Saved {
    First(First),
    Second(Vec<SavedSession>),
    /// With the roster's sampling rate, by which the baselines that are saved beside it were learned.
    Third(Vec<SavedSession>, Option<NonZeroU32>),
}

#[derive(Serialize, Deserialize)]
struct SavedSession {
    domain: Domain,
    port: Option<u16>,
    templates: Vec<SavedTemplate>,
    rates: Rates,
    shown: Shown,
}

/// Its number, whether it is for options, and its bytes as they were announced.
type SavedTemplate = (u16, bool, Box<[u8]>);

/// It knew a process only by its domain, filed each rate under no domain as well, and had one timeout for all.
#[derive(Serialize, Deserialize)]
struct First {
    templates: Vec<(Domain, SavedTemplate)>,
    rates: Vec<(Option<Domain>, FirstScope, u32)>,
    by_interface: bool,
    is_promised: bool,
    active_timeout_s: Option<u16>,
}

#[derive(Serialize, Deserialize)]
enum FirstScope {
    Sampler(u64),
    Template(u16),
    Interface(u64),
    Everything,
    Latest,
}

impl First {
    fn migrate(self) -> Vec<SavedSession> {
        let of_domain = |templates: &[(Domain, SavedTemplate)]| {
            let (domain, mut rates) = (templates[0].0, Rates::default());
            for &(_, ref scope, rate) in self.rates.iter().filter(|it| it.0 == Some(domain)) {
                let scope = match *scope {
                    FirstScope::Sampler(sampler) => Scope::Sampler(sampler),
                    FirstScope::Template(template) => Scope::Template(template),
                    FirstScope::Interface(interface) => Scope::Interface(interface),
                    FirstScope::Everything => Scope::Everything,
                    FirstScope::Latest => continue,
                };
                rates.set(scope, (rate <= MAX_PLAIN_RATE).then_some(rate), None);
            }
            rates.settle();
            rates.is_promised = self.is_promised;
            self.active_timeout_s.into_iter().for_each(|timeout| rates.set_timeout(None, timeout));
            let templates = templates.iter().map(|(_, template)| template.clone()).collect();
            SavedSession { domain, port: None, templates, rates, shown: Shown::default() }
        };
        let mut templates = self.templates.clone();
        templates.sort_by_key(|&(domain, _)| domain);
        templates.chunk_by(|a, b| a.0 == b.0).map(of_domain).collect()
    }
}

impl Decoder {
    /// `None` if there is nothing to keep.
    pub(crate) fn save(&self) -> Option<Vec<u8>> {
        let sessions = self.sessions.all.iter().map(|it| SavedSession {
            domain: it.domain,
            port: it.port,
            templates: self.templates.announced_by(it.id).collect(),
            rates: it.rates.clone(),
            shown: it.shown,
        });
        let sessions = Some(sessions.collect::<Vec<_>>()).filter(|sessions| !sessions.is_empty())?;
        postcard::to_stdvec(&Saved::Third(sessions, self.roster.sampling_rate)).ok()
    }

    pub(crate) fn restore(bytes: &[u8]) -> Result<Self, Refused> {
        let (sessions, listed_rate) = match postcard::from_bytes(bytes).map_err(|_| Refused::Malformed)? {
            Saved::First(first) => (first.migrate(), None),
            Saved::Second(sessions) => (sessions, None),
            Saved::Third(sessions, listed_rate) => (sessions, listed_rate),
        };
        let mut decoder = Self::default();
        decoder.roster.sampling_rate = listed_rate;
        for SavedSession { domain, port, templates, rates, shown } in sessions {
            let place = decoder.sessions.add(0, domain)?;
            let session = &mut decoder.sessions.all[place];
            (session.port, session.rates, session.shown) = (port, rates, shown);
            for (id, is_options, bytes) in templates {
                let known = decoder.templates.learn(
                    0,
                    domain.format,
                    (session.id, id),
                    is_options,
                    &mut &bytes[..],
                )?;
                known.unsampled_from = 0;
                session.describes_traffic |= !is_options;
            }
        }
        Ok(decoder)
    }
}
