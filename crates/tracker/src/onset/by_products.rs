//! Leaves out of a weighing the samples that a named flood has brought along.
//!
//! A flood that draws its source ports at random now and then hits an amplifier's, and one that draws its protocol hits
//! ICMP. The flood explains those samples until it is named. It then takes its own samples out of the logs, and the
//! rest would pass for a new flood: another vector on its victim, or a carpet on the block around a campaign's victims.

use floodwatch_model::shape::{Class, Size};
use floodwatch_rule::poisson::by_chance;
use floodwatch_rule::tiers;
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

    /// The most that the flood can have had in each of the windows, without the loudest routers.
    fn sizes(&self, flood: FloodId) -> [Size; WINDOWS_MS.len()];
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
            let is_its_source = |claim: &&Claim| self.is_host_in_block(claim) || may_give(claim, entry.class);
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
            let sizes = self.sizes_within(victim, class, named);
            if !sizes
                .is_some_and(|sizes| self.terms.groups.iter().any(|it| self.exceed_chance(&own, sizes, it)))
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
    fn sizes_within(
        &self,
        victim: Prefix,
        class: Class,
        named: &impl NamedFloods,
    ) -> Option<[Size; WINDOWS_MS.len()]> {
        let share = (self.key.prefix.addresses() / victim.addresses()).min(1.0) as f32;
        let claims = named.claims_on(victim.first()).filter(|it| it.selector.victim == victim);
        let each = claims.filter(|it| may_give(it, class)).filter_map(|it| Some(named.sizes(it.flood()?)));
        let add = |one: Size, other: Size| Size { pps: one.pps + other.pps, bps: one.bps + other.bps };
        let sums = each.reduce(|one, other| std::array::from_fn(|window| add(one[window], other[window])))?;
        Some(sums.map(|size| tiers::times(size, share)))
    }

    /// Whether some window has more of the `strays` than floods of those `sizes` give by chance, in packets or in bits.
    fn exceed_chance(&self, strays: &[&Entry], sizes: [Size; WINDOWS_MS.len()], group: &Group) -> bool {
        let routers = strays.chunk_by(|one, next| one.router == next.router);
        let routers = routers.filter(|own| group.counts(&self.routers[own[0].router]));
        WINDOWS_MS.into_iter().zip(sizes).any(|(length_ms, size)| {
            let sum = |figure: &dyn Fn(&Entry) -> f32| {
                let recent = |own: &[&Entry]| {
                    own.iter().take_while(|it| it.at >= self.now - length_ms).map(|it| figure(it)).sum()
                };
                trimmed(routers.clone().map(recent), group.liars(self.routers))
            };
            let samples = sum(&|_| 1.0);
            let flood_s = sum(&|it| f32::max(it.weight / size.pps.max(1.0), it.bits() / size.bps.max(1.0)));
            let expected = samples * CHANCE_SHARE * seconds(length_ms) / flood_s;
            samples >= FEWEST_NAMING_SAMPLES + by_chance(RISE * expected).floor()
        })
    }
}

/// A flood that is held against a ceiling alone leaves its samples in the log, where they explain the others.
fn may_give(claim: &Claim, class: Class) -> bool {
    claim.role != Role::Volume && claim.selector.classes.iter().any(|own| strays_into(own, class))
}
