//! BGP's messages and its state machine (RFC 4271). No type of the libraries behind them leaves this module.

mod flowspec;
mod session;
mod update;

pub use self::session::{Closed, Session, SessionEvent};
pub use self::update::Advertisement;
