//! The ledger and its store, through their public interface.

mod catch_up;
mod failed_sync;
mod made_up;
mod messages;
mod store;
mod trio;
