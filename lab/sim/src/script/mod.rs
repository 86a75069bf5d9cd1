//! The scripted detector: what a site reports, and the judges that hear it.

mod judge;
mod site;

pub use self::judge::Judges;
pub use self::site::{Report, report};
