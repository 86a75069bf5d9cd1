//! How large a flood is at each router. A busy victim's other traffic swings, and a liar can add to it, so each
//! class is held against its own normal.

use floodwatch_judge::victims::trim::trimmed;
use floodwatch_model::claim::{CLASSES, Class, Size};
use floodwatch_model::names::VantageId;

use super::{Strand, View};
use crate::watch::Entry;

/// A size is taken from the shortest window with this many samples, which makes it good to 6%.
const SIZE_SAMPLES: usize = 256;
/// So this many times the normal is no chance.
const LEAST_RISE: f32 = 1.25;

impl View<'_> {
    /// Whether it has the samples of these classes for a good size, at more than `fewest` routers.
    pub fn is_sized(&self, classes: u32, fewest: usize) -> bool {
        let each: Vec<_> = self.strands.iter().map(|strand| of(strand, classes).count() as f32).collect();
        // A cache's news is seconds old anyway, and its flows bunch.
        let is_slow = self.strands.iter().all(|strand| strand.entries.is_empty() || strand.router.is_slow);
        let enough = if self.window < 2 || is_slow { SIZE_SAMPLES } else { SIZE_SAMPLES / 6 };
        each.iter().filter(|&&count| count > 0.0).count() > fewest
            && trimmed(each.into_iter(), self.most_trimmed) >= enough as f32
    }

    /// Each router's rise in the classes of the flood's shapes, and in any other that has doubled with them.
    /// The flood began at most `first_ms` ago. One that need not be a rise, and is none, includes its normal.
    pub fn sizes(&self, shaped: u32, first_ms: u16, must_rise: bool) -> Vec<(VantageId, Size)> {
        // Few samples date the start too loosely to divide by, and a size that is too large would stay as the peak.
        let samples: usize = self.strands.iter().map(|strand| of(strand, shaped).count()).sum();
        let slack = 1.0 + 3.0 / (samples as f32).sqrt();
        let seconds = (f32::from(first_ms) / 1e3 * slack).clamp(self.seconds() / 4.0, self.seconds());
        let loads: Vec<_> = self.strands.iter().map(|strand| self.loads(strand, seconds)).collect();
        let is_counted = Class::ALL.map(|class| {
            let each = || loads.iter().map(|loads| loads[class as usize]);
            let sum = |figure: fn((Size, f32)) -> f32| trimmed(each().map(figure), self.most_trimmed);
            shaped >> class as u32 & 1 == 1
                || self.watch.risen >> class as u32 & 1 == 1 && sum(|it| it.0.pps) > 2.0 * sum(|it| it.1)
        });
        let all = |figure: fn(&(Size, f32)) -> f32| {
            trimmed(loads.iter().map(|loads| loads.iter().map(figure).sum::<f32>()), self.most_trimmed)
        };
        let is_rise = must_rise || all(|it| it.0.pps) > LEAST_RISE * all(|it| it.1);
        let size = |(strand, loads): (&Strand, &[(Size, f32); CLASSES])| {
            let mut size = Size::default();
            for (&(Size { pps, bps }, normal), _) in loads.iter().zip(is_counted).filter(|it| it.1) {
                let normal = if is_rise { normal } else { 0.0 };
                if pps > 1.5 * normal {
                    size = Size { pps: size.pps + pps - normal, bps: size.bps + bps * (1.0 - normal / pps) };
                }
            }
            (size.pps > 0.0).then_some((strand.router.vantage, size))
        };
        self.strands.iter().zip(&loads).filter_map(size).collect()
    }

    /// By class, the router's rate over the last `seconds`, and its normal.
    fn loads(&self, strand: &Strand, seconds: f32) -> [(Size, f32); CLASSES] {
        let mut loads = [(Size::default(), 0.0); CLASSES];
        for entry in strand.entries {
            // A router that exports in lumps delivers at once what passed over a second.
            let inside = (seconds * 1e3 - entry.age(self.now) as f32) / f32::from(entry.span_ms.max(1));
            let (pps, load) =
                (entry.weight * inside.clamp(0.0, 1.0) / seconds, &mut loads[entry.class as usize].0);
            *load = Size { pps: load.pps + pps, bps: load.bps + pps * 8.0 * f32::from(entry.length) };
        }
        strand.normals.iter().for_each(|own| loads[own.class as usize].1 = own.pps);
        loads
    }
}

fn of<'a>(strand: &Strand<'a>, classes: u32) -> impl Iterator<Item = &'a Entry> {
    strand.entries.iter().filter(move |entry| classes >> entry.class as u32 & 1 == 1)
}
