//! Leaves out of a weighing the samples that a named flood has brought along.
//!
//! A flood that draws its source ports at random now and then hits an amplifier's, and one that draws its protocol hits
//! ICMP. The flood explains those samples until it is named. It then takes its own samples out of the logs, and the
//! rest would pass for a new flood: another vector on its victim, or a carpet on the block around a campaign's victims.
//! Such strays are as long as the flood's other packets, so a packet of another length is none.

use floodwatch_model::shape::Class;
use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::trim::trimmed;
use rustc_hash::FxHashMap;

use super::Weighing;
use crate::claim::{Claim, FloodId, Role};
use crate::group::Group;
use crate::intake::Entry;
use crate::prefix::Prefix;
use crate::thresholds::{CHANCE_SHARE, FEWEST_NAMING_SAMPLES, RISE};
use crate::time::{WINDOWS_MS, seconds};

/// The floods that have been named in a key, in the keys inside it, and in those around it.
pub trait NamedFloods {
    /// False if there are surely none. That is cheap to tell.
    fn may_touch(&self, key: Prefix) -> bool;

    /// The claims on an address, the narrowest victim's first.
    fn claims_on(&self, address: u128) -> impl Iterator<Item = &Claim>;

    /// Whether the flood has lately had packets of about that length. It is known only of those that [`can_stray`].
    fn has_length(&self, flood: FloodId, length: u16) -> bool;

    /// The most that the flood can have had in each of the windows, without the loudest routers.
    fn pps_by_window(&self, flood: FloodId) -> [f32; WINDOWS_MS.len()];
}

/// Whether a flood of the class can give packets of another.
#[inline]
pub fn can_stray(class: Class) -> bool {
    matches!(class, Class::Udp | Class::Head | Class::Other)
}

/// Whether a flood of the one class gives packets of the other, if it draws their ports or their protocol at random.
fn strays_into(own: Class, other: Class) -> bool {
    use Class::*;
    matches!((own, other), (Udp, Amplified | Service | Quic) | (Head, Amplified) | (Other, _)) && own != other
}

impl Weighing<'_> {
    /// `gathered` must be laid out as by [`Self::gather`].
    pub(super) fn without_by_products(
        &self,
        mut gathered: Vec<Entry>,
        named: &impl NamedFloods,
    ) -> Vec<Entry> {
        if !named.may_touch(self.key.prefix) {
            return gathered;
        }
        let mut strays = FxHashMap::<(Prefix, Class, Option<usize>), Vec<usize>>::default();
        let mut is_left_out = Vec::new();
        let mut leave_out = |place: usize| {
            is_left_out.resize(gathered.len(), false);
            is_left_out[place] = true;
        };
        for (place, entry) in
            gathered.iter().enumerate().filter(|(_, it)| self.key.rise.classes.has(it.class))
        {
            let is_its_source = |claim: &&Claim| {
                self.is_host_in_block(claim)
                    || may_give(claim, entry.class)
                        && claim.flood().is_none_or(|it| named.has_length(it, entry.length))
            };
            let mut claims = named.claims_on(entry.destination).filter(|claim| claim.reaches(entry.at));
            match claims.find(is_its_source) {
                Some(claim) if self.is_host_in_block(claim) => leave_out(place),
                Some(claim) => {
                    // A real reflection must not lend its name to the other amplifiers' ports.
                    let kind = (claim.selector.victim, entry.class, Class::reflector(entry.source_port));
                    strays.entry(kind).or_default().push(place);
                }
                None => {}
            }
        }
        for ((victim, class, _), places) in strays {
            let own = Vec::from_iter(places.iter().map(|&place| &gathered[place]));
            let rates = self.pps_within(victim, class, named);
            if !rates.is_some_and(|pps| self.terms.groups.iter().any(|it| self.exceed_chance(&own, pps, it)))
            {
                places.into_iter().for_each(&mut leave_out);
            }
        }
        if !is_left_out.is_empty() {
            let mut is_left_out = is_left_out.into_iter();
            gathered.retain(|_| is_left_out.next() == Some(false));
        }
        gathered
    }

    /// Whatever else a flooded host gets is for its own key to name, and says nothing of its neighbours.
    fn is_host_in_block(&self, claim: &Claim) -> bool {
        claim.selector.victim.is_host() && !self.key.prefix.is_host()
    }

    /// What the key has of the victim's floods that may give the class. None if those are over.
    fn pps_within(
        &self,
        victim: Prefix,
        class: Class,
        named: &impl NamedFloods,
    ) -> Option<[f32; WINDOWS_MS.len()]> {
        let share = (self.key.prefix.addresses() / victim.addresses()).min(1.0) as f32;
        let claims = named.claims_on(victim.first()).filter(|it| it.selector.victim == victim);
        let each =
            claims.filter(|it| may_give(it, class)).filter_map(|it| Some(named.pps_by_window(it.flood()?)));
        let sums = each.reduce(|one, other| std::array::from_fn(|window| one[window] + other[window]))?;
        Some(sums.map(|pps| pps * share))
    }

    /// Whether some window has more of the `strays` than floods with so many packets a second give by chance.
    fn exceed_chance(&self, strays: &[&Entry], pps: [f32; WINDOWS_MS.len()], group: &Group) -> bool {
        let routers = strays.chunk_by(|one, next| one.router == next.router);
        let routers = routers.filter(|own| group.counts(&self.routers[own[0].router]));
        WINDOWS_MS.into_iter().zip(pps).any(|(length_ms, pps)| {
            let sum = |figure: &dyn Fn(&Entry) -> f32| {
                let recent = |own: &[&Entry]| {
                    own.iter().take_while(|it| it.at >= self.now - length_ms).map(|it| figure(it)).sum()
                };
                trimmed(routers.clone().map(recent), group.liars(self.routers))
            };
            let samples = sum(&|_| 1.0);
            let flood_s = sum(&|it| it.weight / pps.max(1.0));
            let expected = samples * CHANCE_SHARE * seconds(length_ms) / flood_s;
            samples >= FEWEST_NAMING_SAMPLES + by_chance(RISE * expected).floor()
        })
    }
}

/// A flood that is held against a ceiling alone leaves its samples in the log, where they explain the others.
fn may_give(claim: &Claim, class: Class) -> bool {
    claim.role != Role::Volume && claim.selector.classes.iter().any(|own| strays_into(own, class))
}
