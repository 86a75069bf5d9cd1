//! The sampling rates that a router has announced in options records, and which one a record falls under.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::fields::{Field, Fields, Values};
use super::message::Domain;

const MAX_RATES: usize = 4096;
pub const RATE_FIELDS: [Field; 3] = [Field::Rate, Field::Taken, Field::Probability];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Scope {
    Sampler(u64),
    Template(u16),
    Interface(u64),
    Everything,
    /// Whatever was announced last, for records that name no sampler.
    Latest,
}

/// Each is filed under its domain and under none, since some routers announce their line cards' rates centrally.
#[derive(Default, Serialize, Deserialize)]
pub struct Rates {
    known: HashMap<(Option<Domain>, Scope), u32>,
    /// Counts the announcements.
    #[serde(skip)]
    revision: u64,
    /// Whether a record's rate can depend on its interface.
    by_interface: bool,
    /// Whether an options template has promised a rate.
    pub is_promised: bool,
}

/// A rate, and the revision, sampler and interface for which it was looked up.
#[derive(Default)]
pub struct Found(Option<([u64; 3], Option<u32>)>);

impl Rates {
    pub fn on_options(&mut self, domain: Domain, fields: Fields, values: &Values) {
        let Some(rate) = stated(fields, values) else { return };
        let scope = if fields.has(Field::Sampler) {
            Scope::Sampler(values[Field::Sampler])
        } else if values[Field::Template] != 0 {
            Scope::Template(values[Field::Template] as u16)
        } else if values[Field::Input] != 0 {
            self.by_interface = true;
            Scope::Interface(values[Field::Input])
        } else {
            Scope::Everything
        };
        self.revision += 1;
        // Those in use are announced again.
        if self.known.len() >= MAX_RATES && !self.known.contains_key(&(Some(domain), scope)) {
            self.known.clear();
        }
        for domain in [Some(domain), None] {
            self.known.extend([((domain, scope), rate), ((domain, Scope::Latest), rate)]);
        }
    }

    /// `found` spares the search while a template's records fall under the same rate.
    #[inline(always)]
    pub fn find(&self, template: (Domain, u16), values: &Values, found: &mut Found) -> Option<u32> {
        let asked =
            [self.revision, values[Field::Sampler], values[Field::Input] * u64::from(self.by_interface)];
        match found.0 {
            Some(([revision, sampler, input], rate)) if (revision, sampler, input) == asked.into() => rate,
            _ => found.0.insert((asked, self.search(template, asked[1], asked[2]))).1,
        }
    }

    #[inline(never)]
    fn search(&self, (domain, template): (Domain, u16), sampler: u64, input: u64) -> Option<u32> {
        let (own, sampler_scope) = (Some(domain), Scope::Sampler(sampler));
        let narrowest_first = [
            (own, sampler_scope),
            (own, Scope::Template(template)),
            (own, Scope::Interface(input)),
            (own, Scope::Everything),
            (None, sampler_scope),
            (None, Scope::Interface(input)),
            (None, Scope::Everything),
        ];
        let latest = [(own, Scope::Latest), (None, Scope::Latest)].into_iter().filter(|_| sampler == 0);
        narrowest_first.into_iter().chain(latest).find_map(|key| self.known.get(&key).copied())
    }
}

/// The rate that a record gives, in any of the ways of RFC 3954 and RFC 5477.
#[inline]
pub fn stated(fields: Fields, values: &Values) -> Option<u32> {
    let taken = values[Field::Taken];
    let rate = if values[Field::Rate] > 0 {
        values[Field::Rate]
    } else if taken > 0 && values[Field::Population] > 0 {
        values[Field::Population].saturating_add(taken / 2) / taken
    } else if taken > 0 && fields.has(Field::Skipped) {
        (values[Field::Skipped].saturating_add(taken / 2) / taken).saturating_add(1)
    } else if taken > 0 {
        taken
    } else {
        let bits = values[Field::Probability];
        let probability =
            u32::try_from(bits).map_or(f64::from_bits(bits), |bits| f32::from_bits(bits).into());
        (1.0 / probability).round() as u64
    };
    u32::try_from(rate).ok().filter(|&rate| rate > 0)
}
