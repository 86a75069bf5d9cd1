//! Searches the recorded attacks of several zones.
//!
//! No log orders two zones' verdicts, and a page's `next` is only an attack's id. So the order is by the epoch of the verdict
//! that began an attack, and then by id. Epochs rise within a region, so any id gives an exact place in every region.

use std::cmp::Reverse;
use std::collections::HashMap;

use floodwatch_model::attack::{Attack, AttackId};
use floodwatch_model::names::RegionName;
use floodwatch_model::time::Epoch;
use floodwatch_server::shared::{Answer, Refusal, as_of};
use floodwatch_store::{Found, Search, Store, StoreError};

use super::Hub;
use crate::merge::View;

type Rank = (Epoch, AttackId);

/// What one region adds to a page.
#[derive(Default)]
struct Share {
    attacks: Vec<(Rank, Attack)>,
    /// It may have further matches below this.
    horizon: Option<Rank>,
    /// It has as many as were asked for, so its search has not given up.
    is_full: bool,
    /// The zone has lost a slot, in which an attack may have begun or ended.
    has_lost: bool,
}

/// `before` must be in the view.
pub async fn recorded(
    hub: &Hub,
    view: &View,
    zones: &[usize],
    search: Search,
    before: Option<AttackId>,
    limit: usize,
) -> Answer<Found> {
    let before = match before {
        Some(id) => {
            let archive = &hub.zones[hub.zone_of(&id.region).await?].archive;
            let rank = archive.read(move |store| Ok((epoch_of(store, &id.region, id.seq)?, id)));
            Some(rank.await.map_err(Refusal::unavailable)?)
        }
        None => None,
    };
    let mut regions = Vec::new();
    for &zone in zones {
        let Some(open) = &view.zones[zone].open else { continue };
        let heads = view.zones[zone].feed.heads().regions.into_iter();
        let searched =
            heads.filter(|(name, head)| *head > 0 && search.region.as_ref().is_none_or(|it| it == name));
        regions.extend(searched.map(|(region, head)| (zone, open, region, head)));
    }
    let read = async |place: usize, before: Option<Rank>, limit: usize| {
        let ((zone, open, region, head), search) = (regions[place].clone(), search.clone());
        let share =
            hub.zones[zone].archive.read(move |store| share(store, region, head, search, before, limit));
        let mut share = share.await.map_err(Refusal::unavailable)?;
        let in_view = share.attacks.into_iter().filter(|(_, stored)| open.knows(&stored.id));
        let told = in_view.map(|(rank, stored)| Ok((rank, as_of(open, stored)?)));
        share.attacks = told.filter(|it: &Answer<_>| it.is_ok() || !share.has_lost).collect::<Answer<_>>()?;
        Ok::<_, Refusal>(share)
    };
    // Each region gives an even part of the page at first, and only those that are behind give more.
    let (mut shares, part) = (Vec::new(), limit.div_ceil(regions.len().max(1)));
    for place in 0..regions.len() {
        shares.push(read(place, before.clone(), part).await?);
    }
    while let Some((place, more)) = holding_up(&shares, limit) {
        let older = read(place, shares[place].horizon.clone(), more).await?;
        shares[place].extend(older);
    }
    Ok(page(shares, limit))
}

impl Share {
    fn extend(&mut self, older: Self) {
        self.attacks.extend(older.attacks);
        (self.horizon, self.is_full) = (older.horizon, older.is_full);
        self.has_lost |= older.has_lost;
    }
}

/// The share whose horizon keeps the page short, if it can give more, and how many to ask for.
fn holding_up(shares: &[Share], limit: usize) -> Option<(usize, usize)> {
    let (place, share) = shares.iter().enumerate().max_by_key(|(_, share)| &share.horizon)?;
    let horizon = share.horizon.as_ref().filter(|_| share.is_full)?;
    let certain = shares.iter().flat_map(|share| &share.attacks).filter(|(rank, _)| rank >= horizon).count();
    (certain < limit).then(|| (place, share.attacks.len().clamp(1, limit - certain)))
}

fn page(shares: Vec<Share>, limit: usize) -> Found {
    let horizon = shares.iter().filter_map(|share| share.horizon.clone()).max();
    let is_incomplete = shares.iter().any(|share| share.has_lost);
    let mut ranked: Vec<_> = shares.into_iter().flat_map(|share| share.attacks).collect();
    ranked.retain(|(rank, _)| horizon.as_ref().is_none_or(|horizon| rank >= horizon));
    ranked.sort_unstable_by_key(|(rank, _)| Reverse(rank.clone()));
    let next = if ranked.len() > limit { Some(ranked[limit - 1].0.clone()) } else { horizon };
    let attacks = ranked.into_iter().take(limit).map(|(_, attack)| attack).collect();
    Found { attacks, next: next.map(|(_, id)| id), is_incomplete }
}

fn share(
    store: &Store,
    region: RegionName,
    head: u64,
    search: Search,
    before: Option<Rank>,
    limit: usize,
) -> Result<Share, StoreError> {
    let has_lost = !store.lost().is_empty();
    let mut from = Some(start(store, &region, head, before)?);
    let (all, mut epochs) = (Search { region: Some(region.clone()), ..Search::default() }, HashMap::new());
    let search = Search { region: Some(region.clone()), ..search };
    let mut rank = |attack: &Attack| {
        let known = epochs.get(&attack.id.seq).copied();
        let epoch = known.map_or_else(|| epoch_of(store, &region, attack.id.seq), Ok)?;
        epochs.insert(attack.id.seq, epoch);
        Ok::<_, StoreError>((epoch, attack.id.clone()))
    };
    while let Some(id) = from {
        let mut found = store.search(&search, Some(&id), limit)?;
        // A search that has given up names an attack of any region. The horizon must be one of this region.
        if let Some(id) = found.next.as_ref().filter(|_| found.attacks.is_empty()) {
            found = store.search(&all, Some(id), 1)?;
        }
        if let Some(last) = found.attacks.last() {
            let horizon = found.next.is_some().then(|| rank(last)).transpose()?;
            let matches = found.attacks.into_iter().filter(|attack| search.matches(attack));
            let attacks: Vec<_> =
                matches.map(|attack| Ok((rank(&attack)?, attack))).collect::<Result<_, StoreError>>()?;
            return Ok(Share { is_full: attacks.len() == limit, attacks, horizon, has_lost });
        }
        from = found.next;
    }
    Ok(Share { has_lost, ..Share::default() })
}

/// The region's attacks that rank below `before` are those that were recorded before this id, which need not exist.
fn start(
    store: &Store,
    region: &RegionName,
    head: u64,
    before: Option<Rank>,
) -> Result<AttackId, StoreError> {
    let at = |seq| AttackId { region: region.clone(), seq, place: 1 };
    let (epoch, id) = match before {
        Some((_, id)) if id.region == *region => return Ok(id),
        Some(rank) => rank,
        None => return Ok(at(head + 1)),
    };
    let (mut below, mut bound, mut first_above) = (0, head + 1, head + 1);
    while below + 1 < bound {
        let middle = below.midpoint(bound);
        let seq = middle + store.lost_verdicts(region, middle - 1, (head, 0))?;
        match seq < bound {
            true if (epoch_of(store, region, seq)?, region) < (epoch, &id.region) => below = seq,
            true => (bound, first_above) = (middle, seq),
            false => bound = middle,
        }
    }
    Ok(at(first_above))
}

fn epoch_of(store: &Store, region: &RegionName, seq: u64) -> Result<Epoch, StoreError> {
    let verdicts = store.verdicts(region, seq.saturating_sub(1), 1)?;
    verdicts.first().map(|verdict| verdict.epoch).ok_or(StoreError::Incomplete)
}
