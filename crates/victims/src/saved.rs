//! The normals, as they outlast a restart. Routers are named, so the roster may change in between.

use std::collections::BTreeMap;

use floodwatch_model::claim::Class;
use floodwatch_model::names::VantageId;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::fineness::Fineness;
use crate::intake::Intake;
use crate::key::Key;
use crate::lengths::Lengths;
use crate::overrun::Sketch;
use crate::peaks::{Peak, SharedPeaks};
use crate::routers::{MEMORY_MS, Millis};
use crate::watch::{Normal, SELDOM};

#[derive(Debug, thiserror::Error)]
#[error("the saved normals cannot be read")]
pub struct Unreadable;

/// A new format is a new variant.
#[derive(Serialize, Deserialize)]
enum Saved {
    First(Normals),
    Second(Normals, Circumstances),
    Third(Normals, Circumstances, Sketches),
    Fourth(Normals, Circumstances, Sketches, Peaks),
}

/// Those of the keys whose traffic could return as a flood.
type Peaks = BTreeMap<IpNet, SavedPeaks>;

#[derive(Default, Serialize, Deserialize)]
struct SavedPeaks {
    shared: Box<SharedPeaks>,
    /// In the order of the key's normals.
    own: Vec<Peak>,
}

/// Those of the routers that lack room.
type Sketches = Vec<(VantageId, Sketch)>;

#[derive(Serialize, Deserialize)]
struct Normals {
    routers: Vec<SavedRouter>,
    keys: Vec<SavedKey>,
    /// For how long all other keys had stayed under the count.
    unseen_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Circumstances {
    /// The digest of the prefix list.
    list: Option<u64>,
    troubles: Vec<Trouble>,
}

#[derive(Serialize, Deserialize)]
struct Trouble {
    vantage: VantageId,
    harmless_faults: [Option<f32>; 2],
    /// The busiest key that it had no room for.
    busiest: Option<f32>,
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

/// Every open attack has been seen in samples `from` then on.
pub fn save(intake: &Intake, now: Millis, from: Millis) -> Vec<u8> {
    let troubles = intake.routers.iter().map(|it| Trouble {
        vantage: it.vantage,
        harmless_faults: it.blindness.harmless(now, from),
        busiest: it.overrun.as_ref().map(|overrun| overrun.busiest()),
    });
    let troubles = troubles.filter(|it| it.figures().next().is_some()).collect();
    let routers = intake.routers.iter();
    let routers =
        routers.map(|it| SavedRouter { vantage: it.vantage, weight: it.weight, heard_ms: it.heard_ms });
    // Those on trial come last, so that they take no other's room.
    let (tried, held): (Vec<_>, Vec<_>) =
        intake.watches.iter().enumerate().partition(|&(place, _)| intake.room.is_on_trial(place));
    let keys = held.into_iter().chain(tried).filter(|(_, watch)| watch.has_normal() || !watch.is_warm()).map(
        |(_, watch)| {
            let shared =
                Class::ALL.into_iter().zip(&watch.shared).map(|(class, it)| (class, it.prior, it.pool));
            let normals = watch
                .normals
                .iter()
                .map(|own| (intake.routers[own.router as usize].vantage, own.class, own.pps));
            SavedKey {
                net: watch.key.net(),
                exposure_ms: watch.exposure_ms,
                shared: shared.filter(|it| it.1 + it.2 > 0.0).collect(),
                normals: normals.collect(),
            }
        },
    );
    let normals =
        Normals { routers: routers.collect(), keys: keys.collect(), unseen_ms: intake.counters.unseen_ms() };
    let circumstances = Circumstances { list: Some(intake.prefixes.digest()), troubles };
    let sketches = intake.routers.iter().filter_map(|it| Some((it.vantage, it.overrun.as_ref()?.save())));
    let peaks = intake.watches.iter().filter(|watch| intake.could_return_as_flood(watch)).map(|watch| {
        let own = watch.normals.iter().map(|own| own.peak_pps).collect();
        (watch.key.net(), SavedPeaks { shared: watch.peaks.clone(), own })
    });
    postcard::to_stdvec(&Saved::Fourth(normals, circumstances, sketches.collect(), peaks.collect()))
        .expect("all of it can be encoded")
}

pub fn restore(intake: &mut Intake, now: Millis, saved: &[u8]) -> Result<(), Unreadable> {
    let (Normals { routers, keys, unseen_ms }, Circumstances { troubles, .. }, sketches, mut peaks) =
        read(saved)?;
    intake.counters.inherit(unseen_ms.min(MEMORY_MS));
    take_routers(intake, now, &routers, &troubles, &sketches);
    for saved in keys {
        let key = Key::of(saved.net);
        let owner =
            intake.prefixes.owner_of(key).filter(|owner| !owner.is_exempt && intake.place(key).is_none());
        let Some(place) = owner.map(|owner| intake.watch(now, key, owner)) else { continue };
        let peaks = peaks.remove(&saved.net).unwrap_or_default();
        let normals = saved.normals_in(intake, &peaks);
        intake.learn(place, |watch, learning| {
            watch.peaks = peaks.shared;
            for (class, prior, pool) in saved.shared {
                (watch.shared[class as usize].prior, watch.shared[class as usize].pool) = (prior, pool);
            }
            watch.exposure_ms = saved.exposure_ms.min(MEMORY_MS);
            watch.add_normals(normals, learning);
            watch.forget_lengths();
        });
        intake.on_restored(now, place);
    }
    Ok(())
}

/// Adds to what the other routers have learned. Those that move bring as much of a pool as can be theirs,
/// and an even part of a prior.
pub fn adopt(intake: &mut Intake, now: Millis, saved: &[u8]) -> Result<(), Unreadable> {
    let (Normals { routers, keys, .. }, Circumstances { troubles, .. }, sketches, mut peaks) = read(saved)?;
    let movers = take_routers(intake, now, &routers, &troubles, &sketches) as f32;
    let part = movers / routers.len().max(1) as f32;
    for saved in keys {
        let key = Key::of(saved.net);
        let peaks = peaks.remove(&saved.net).unwrap_or_default();
        let (normals, held) = (saved.normals_in(intake, &peaks), intake.place(key));
        let is_brought = !normals.is_empty() || part > 0.0 && !saved.shared.is_empty();
        let owner = intake.prefixes.owner_of(key).filter(|owner| !owner.is_exempt && is_brought);
        let Some(owner) = owner else { continue };
        let place = held.unwrap_or_else(|| intake.watch(now, key, owner));
        let has_lengths = normals.iter().any(|own| Lengths::counts(own.class));
        intake.learn(place, |watch, learning| {
            for (class, prior, pool) in saved.shared {
                let shared = &mut watch.shared[class as usize];
                shared.prior += part * prior;
                // Leavers leave their part behind, so a pool that returns may be here still.
                shared.pool = (shared.pool + part * pool).max(pool.min(movers * SELDOM));
            }
            watch.add_normals(normals, learning);
            if held.is_none() {
                watch.peaks = peaks.shared;
                watch.exposure_ms = watch.exposure_ms.min(saved.exposure_ms);
            }
            if held.is_none() || has_lengths {
                watch.forget_lengths();
            }
        });
        if held.is_none() {
            intake.on_restored(now, place);
        }
    }
    Ok(())
}

fn read(bytes: &[u8]) -> Result<(Normals, Circumstances, Sketches, Peaks), Unreadable> {
    let saved = match postcard::from_bytes(bytes).map_err(|_| Unreadable)? {
        Saved::First(normals) => (normals, Circumstances::default(), Vec::new(), Peaks::new()),
        Saved::Second(normals, circumstances) => (normals, circumstances, Vec::new(), Peaks::new()),
        Saved::Third(normals, circumstances, sketches) => (normals, circumstances, sketches, Peaks::new()),
        Saved::Fourth(normals, circumstances, sketches, peaks) => (normals, circumstances, sketches, peaks),
    };
    let (Normals { routers, keys, .. }, Circumstances { troubles, .. }, sketches, peaks) = &saved;
    let shared = keys.iter().flat_map(|key| &key.shared).flat_map(|shared| [shared.1, shared.2]);
    let normals = keys.iter().flat_map(|key| &key.normals).map(|own| own.2);
    let figures = shared.chain(normals).chain(routers.iter().map(|router| router.weight));
    let is_sane =
        figures.chain(troubles.iter().flat_map(Trouble::figures)).all(|figure| (0.0..1e15).contains(&figure));
    let has_sane_peaks =
        peaks.values().all(|it| it.shared.is_sane() && it.own.iter().all(|own| own.is_sane()));
    if is_sane && has_sane_peaks && sketches.iter().all(|it| it.1.is_sane()) {
        Ok(saved)
    } else {
        Err(Unreadable)
    }
}

fn place_of(intake: &Intake, vantage: VantageId) -> Option<usize> {
    intake.routers.binary_search_by_key(&vantage, |router| router.vantage).ok()
}

/// Returns how many of them are here.
fn take_routers(
    intake: &mut Intake,
    now: Millis,
    routers: &[SavedRouter],
    troubles: &[Trouble],
    sketches: &Sketches,
) -> usize {
    let here: Vec<_> = routers.iter().filter_map(|it| Some((place_of(intake, it.vantage)?, it))).collect();
    for &(place, saved) in &here {
        let router = &mut intake.routers[place];
        (router.weight, router.heard_ms) = (saved.weight, saved.heard_ms.min(u32::MAX.into()));
        router.fineness = Fineness::of(saved.weight);
    }
    for trouble in troubles {
        let Some(place) = place_of(intake, trouble.vantage) else { continue };
        intake.routers[place].blindness.inherit(now, trouble.harmless_faults);
        // The keys that are taken up now have their normals.
        trouble.busiest.into_iter().for_each(|counts| intake.on_overrun(now + 1, place, counts));
    }
    for (vantage, sketch) in sketches {
        let overrun = place_of(intake, *vantage).and_then(|place| intake.routers[place].overrun.as_mut());
        overrun.into_iter().for_each(|overrun| overrun.restore(now, sketch));
    }
    here.len()
}

impl Trouble {
    fn figures(&self) -> impl Iterator<Item = f32> {
        self.harmless_faults.into_iter().chain([self.busiest]).flatten()
    }
}

impl SavedKey {
    fn normals_in(&self, intake: &Intake, peaks: &SavedPeaks) -> Vec<Normal> {
        let own = |(place, &(vantage, class, pps))| {
            let peak_pps = peaks.own.get::<usize>(place).copied().unwrap_or_default();
            Some(Normal { router: place_of(intake, vantage)? as u32, class, pps, peak_pps })
        };
        self.normals.iter().enumerate().filter_map(own).collect()
    }
}
