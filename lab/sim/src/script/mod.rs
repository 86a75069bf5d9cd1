//! The scripted detector: what a site reports, and the judges that hear it.

mod judge;
mod owner;
mod tracker;

pub use self::judge::Judges;
pub use self::owner::{Body, Owner, Page};
pub use self::tracker::{Sight, Sights};
