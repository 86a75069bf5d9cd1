//! The normals, as they outlast a restart. Routers are named, so the roster may change in between.

use floodwatch_model::claim::Class;
use floodwatch_model::names::VantageId;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::intake::Intake;
use crate::key::Key;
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
    let Saved::First { routers, keys, unseen_ms } = postcard::from_bytes(saved).map_err(|_| Unreadable)?;
    let shared = keys.iter().flat_map(|key| &key.shared).flat_map(|shared| [shared.1, shared.2]);
    let normals = keys.iter().flat_map(|key| &key.normals).map(|own| own.2);
    if !shared
        .chain(normals)
        .chain(routers.iter().map(|router| router.weight))
        .all(|figure| (0.0..1e15).contains(&figure))
    {
        return Err(Unreadable);
    }
    let place_of = |intake: &Intake, vantage| {
        intake.routers.binary_search_by_key(&vantage, |router| router.vantage).ok()
    };
    intake.counters.inherit(unseen_ms.min(MEMORY_MS));
    for saved in routers {
        if let Some(place) = place_of(intake, saved.vantage) {
            let router = &mut intake.routers[place];
            (router.weight, router.heard_ms) = (saved.weight, saved.heard_ms.min(u32::MAX.into()));
        }
    }
    for saved in keys {
        let key = Key::of(saved.net);
        let owner =
            intake.prefixes.owner_of(key).filter(|owner| !owner.is_exempt && intake.place(key).is_none());
        let Some(place) = owner.map(|owner| intake.watch(now, key, owner)) else { continue };
        let own = |&(vantage, class, pps)| {
            Some((Normal { router: place_of(intake, vantage)? as u32, class, pps }, 0))
        };
        let mut normals: Vec<_> = saved.normals.iter().filter_map(own).collect();
        normals.sort_unstable_by_key(|(own, _)| (own.router, own.class));
        intake.learn(place, |watch, learning| {
            for (class, prior, pool) in saved.shared {
                (watch.shared[class as usize].prior, watch.shared[class as usize].pool) = (prior, pool);
            }
            watch.exposure_ms = saved.exposure_ms.min(MEMORY_MS);
            watch.keep(normals, learning);
            watch.forget_lengths();
        });
        intake.on_restored(place);
    }
    Ok(())
}
