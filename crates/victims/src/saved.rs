//! The normals, as they outlast a restart. Routers are named, so the roster may change in between.

use floodwatch_model::claim::Class;
use floodwatch_model::names::VantageId;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::intake::Intake;
use crate::key::Key;
use crate::lengths::Lengths;
use crate::routers::{MEMORY_MS, Millis};
use crate::watch::Normal;

#[derive(Debug, thiserror::Error)]
#[error("the saved normals cannot be read")]
pub struct Unreadable;

/// A new format is a new variant.
#[derive(Serialize, Deserialize)]
enum Saved {
    First {
        routers: Vec<SavedRouter>,
        keys: Vec<SavedKey>,
        /// For how long all other keys had stayed under the count.
        unseen_ms: u64,
    },
}

#[derive(Serialize, Deserialize)]
struct SavedRouter {
    vantage: VantageId,
    weight: f32,
    heard_ms: u64,
}

#[derive(Serialize, Deserialize)]
struct SavedKey {
    net: IpNet,
    exposure_ms: u64,
    /// The prior and the pool.
    shared: Vec<(Class, f32, f32)>,
    normals: Vec<(VantageId, Class, f32)>,
}

pub fn save(intake: &Intake) -> Vec<u8> {
    let routers = intake.routers.iter();
    let routers =
        routers.map(|it| SavedRouter { vantage: it.vantage, weight: it.weight, heard_ms: it.heard_ms });
    let held = intake.watches.iter().enumerate().filter(|&(place, _)| !intake.room.is_on_trial(place));
    let keys = held.filter(|(_, watch)| watch.has_normal() || !watch.is_warm()).map(|(_, watch)| {
        let shared = Class::ALL.into_iter().zip(&watch.shared).map(|(class, it)| (class, it.prior, it.pool));
        let normals =
            watch.normals.iter().map(|own| (intake.routers[own.router as usize].vantage, own.class, own.pps));
        SavedKey {
            net: watch.key.net(),
            exposure_ms: watch.exposure_ms,
            shared: shared.filter(|it| it.1 + it.2 > 0.0).collect(),
            normals: normals.collect(),
        }
    });
    postcard::to_stdvec(&Saved::First {
        routers: routers.collect(),
        keys: keys.collect(),
        unseen_ms: intake.counters.unseen_ms(),
    })
    .expect("all of it can be encoded")
}

pub fn restore(intake: &mut Intake, now: Millis, saved: &[u8]) -> Result<(), Unreadable> {
    let Saved::First { routers, keys, unseen_ms } = read(saved)?;
    intake.counters.inherit(unseen_ms.min(MEMORY_MS));
    take_routers(intake, &routers);
    for saved in keys {
        let key = Key::of(saved.net);
        let owner =
            intake.prefixes.owner_of(key).filter(|owner| !owner.is_exempt && intake.place(key).is_none());
        let Some(place) = owner.map(|owner| intake.watch(now, key, owner)) else { continue };
        let normals = saved.normals_in(intake);
        intake.learn(place, |watch, learning| {
            for (class, prior, pool) in saved.shared {
                (watch.shared[class as usize].prior, watch.shared[class as usize].pool) = (prior, pool);
            }
            watch.exposure_ms = saved.exposure_ms.min(MEMORY_MS);
            watch.add_normals(normals, learning);
            watch.forget_lengths();
        });
        intake.on_restored(place);
    }
    Ok(())
}

/// Adds to what the other routers have learned. Those that move bring an even part of the shared normals.
pub fn adopt(intake: &mut Intake, now: Millis, saved: &[u8]) -> Result<(), Unreadable> {
    let Saved::First { routers, keys, .. } = read(saved)?;
    let part = take_routers(intake, &routers) as f32 / routers.len().max(1) as f32;
    for saved in keys {
        let key = Key::of(saved.net);
        let (normals, held) = (saved.normals_in(intake), intake.place(key));
        let is_brought = !normals.is_empty() || part > 0.0 && !saved.shared.is_empty();
        let owner = intake.prefixes.owner_of(key).filter(|owner| !owner.is_exempt && is_brought);
        let Some(owner) = owner else { continue };
        let place = held.unwrap_or_else(|| intake.watch(now, key, owner));
        let has_lengths = normals.iter().any(|own| Lengths::counts(own.class));
        intake.learn(place, |watch, learning| {
            for (class, prior, pool) in saved.shared {
                watch.shared[class as usize].prior += part * prior;
                watch.shared[class as usize].pool += part * pool;
            }
            watch.add_normals(normals, learning);
            if held.is_none() {
                watch.exposure_ms = watch.exposure_ms.min(saved.exposure_ms);
            }
            if held.is_none() || has_lengths {
                watch.forget_lengths();
            }
        });
        if held.is_none() {
            intake.on_restored(place);
        }
    }
    Ok(())
}

fn read(bytes: &[u8]) -> Result<Saved, Unreadable> {
    let saved = postcard::from_bytes(bytes).map_err(|_| Unreadable)?;
    let Saved::First { routers, keys, .. } = &saved;
    let shared = keys.iter().flat_map(|key| &key.shared).flat_map(|shared| [shared.1, shared.2]);
    let normals = keys.iter().flat_map(|key| &key.normals).map(|own| own.2);
    let mut figures = shared.chain(normals).chain(routers.iter().map(|router| router.weight));
    let is_sane = figures.all(|figure| (0.0..1e15).contains(&figure));
    if is_sane { Ok(saved) } else { Err(Unreadable) }
}

fn place_of(intake: &Intake, vantage: VantageId) -> Option<usize> {
    intake.routers.binary_search_by_key(&vantage, |router| router.vantage).ok()
}

/// Returns how many of them are here.
fn take_routers(intake: &mut Intake, routers: &[SavedRouter]) -> usize {
    let here: Vec<_> = routers.iter().filter_map(|it| Some((place_of(intake, it.vantage)?, it))).collect();
    for &(place, saved) in &here {
        let router = &mut intake.routers[place];
        (router.weight, router.heard_ms) = (saved.weight, saved.heard_ms.min(u32::MAX.into()));
    }
    here.len()
}

impl SavedKey {
    fn normals_in(&self, intake: &Intake) -> Vec<Normal> {
        let own =
            |&(vantage, class, pps)| Some(Normal { router: place_of(intake, vantage)? as u32, class, pps });
        self.normals.iter().filter_map(own).collect()
    }
}
