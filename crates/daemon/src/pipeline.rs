//! The switch between the two ways from samples to verdicts.

/// How a daemon turns samples into verdicts. All daemons of a deployment must use the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pipeline {
    /// Vantages send tables of claims, which the judges add up on every tick.
    Claims,
    /// Trackers send runs, which the proposer folds into verdicts.
    Runs,
}

/// The pipeline of this process: runs if the environment has `FLOODWATCH_PIPELINE=runs`, and otherwise claims.
///
/// With runs, a flood keeps its identity through any outage, and work follows changes instead of open attacks. They
/// are off until they have passed the gate in `journal/the-switch.md`. Turn them on only to run that gate, on data
/// that can be thrown away.
pub fn pipeline() -> Pipeline {
    match std::env::var_os("FLOODWATCH_PIPELINE") {
        Some(name) if name == "runs" => Pipeline::Runs,
        _ => Pipeline::Claims,
    }
}
