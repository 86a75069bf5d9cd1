//! The comparisons behind `journal/confirmation-rule.md`, `journal/fan-in.md` and `journal/repetition.md`.

mod confirmation;
mod delivery;
mod rules;
mod wire;

use clap::Parser;

#[derive(Parser)]
enum Trial {
    /// Rules, slot lengths, staggered or aligned ticks, and prompt or on-tick reports.
    Confirmation {
        /// Onsets for each figure.
        #[arg(long, default_value_t = 200)]
        runs: u64,
    },
    /// Every report to all judges, calm reports in turn, or a relay for each site, over loopback.
    FanIn,
    /// Fixed copies against repetition that notes drive, under loss.
    Repetition,
}

fn main() -> anyhow::Result<()> {
    match Trial::parse() {
        Trial::Confirmation { runs } => {
            confirmation::compare(runs);
            Ok(())
        }
        Trial::FanIn => delivery::compare_fan_in(),
        Trial::Repetition => delivery::compare_repetition(),
    }
}
