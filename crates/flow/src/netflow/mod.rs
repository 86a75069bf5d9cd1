//! NetFlow 5 and 9 (RFC 3954) and IPFIX (RFC 7011), which differ in little but their headers.

mod cache;
mod clock;
mod coverage;
mod decoder;
mod feed;
mod fields;
mod flow;
mod header;
mod lacks;
mod long_flows;
mod message;
mod numbering;
mod rates;
mod sampler_counts;
mod saved;
mod sessions;
mod shown;
mod spread;
mod stream;
mod template;
mod templates;
mod volume;

pub(crate) use self::coverage::Coverage;
pub use self::decoder::{Decoded, Decoder, Part};
pub(crate) use self::feed::Feed;
pub use self::flow::Flow;
pub use self::message::Message;
pub use self::sessions::{Admitted, MAX_SESSIONS};
