//! The pipeline that the daemons run, wired as they wire it.

mod collector;
mod server;

pub(crate) use collector::Collector;
pub(crate) use server::Server;
