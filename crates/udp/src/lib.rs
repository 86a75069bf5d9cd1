//! Takes datagrams off a busy UDP port, in batches and on as many threads as the load needs.

mod batch;
mod origin;
mod port;
mod readers;

pub use batch::Datagram;
pub use origin::{Origin, send_from};
pub use port::Port;
pub use readers::{Reader, Rhythm, start};
