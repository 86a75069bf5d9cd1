//! The baselines of routers that are in maintenance, or have left the cell.
//!
//! Their traffic has usually failed over to the others, which take minutes to learn it, or days if it is ICMP. But it
//! may have gone with them, or have been learned already, so the two baselines must not be added. The greater of them
//! counts, which is at least half of their sum: no failover is a rise, and no flood needs more than it did before.

use floodwatch_model::shape::Class;
use floodwatch_rule::trim::trimmed;

use super::Key;
use crate::baseline::Row;
use crate::baseline::level::Level;
use crate::group::Group;
use crate::routers::{Router, Routers, Standing};

impl Key {
    /// What the routers that are `absent` add to a group's baseline, if each row has `pps_of` it.
    ///
    /// They are trimmed together with the others, so a liar's baseline counts for no more than while it was in service.
    pub fn absent_pps(
        &self,
        group: &Group,
        routers: &Routers,
        is_absent: impl Fn(&Router) -> bool,
        pps_of: impl Fn(&Row) -> f32,
    ) -> f32 {
        let rows = &self.baselines.rows;
        let sum = |with_absent: bool| {
            let counts = |router: &Router| group.has(router) && (with_absent || !is_absent(router));
            let each = rows
                .chunk_by(|one, next| one.router == next.router)
                .filter(|own| counts(&routers[own[0].router]));
            trimmed(each.map(|own| own.iter().map(&pps_of).sum()), group.liars(routers))
        };
        match rows.iter().any(|row| is_absent(&routers[row.router])) {
            true => (sum(true) - 2.0 * sum(false)).max(0.0),
            false => 0.0,
        }
    }

    /// A class's pool with what departed routers add, for a tracker that has never known those.
    pub fn pool_with_departed(&self, class: Class, routers: &Routers) -> Level {
        let [recent, usual, settled] =
            [|level: Level| level.recent, Level::usual, Level::settled].map(|figure| {
                let pps_of = |row: &Row| f32::from(row.class == class) * figure(row.level);
                self.absent_pps(&Group::Cell, routers, |it| it.standing == Standing::Departed, pps_of)
                    / self.policy().thinned(class, routers.typical_weight)
            });
        self.baselines.shared[class as usize].pool.blend(1.0, Level::with(recent, usual / 2.0, settled), 1.0)
    }
}
