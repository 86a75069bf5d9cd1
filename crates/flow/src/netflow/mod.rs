//! NetFlow 5 and 9 (RFC 3954) and IPFIX (RFC 7011), which differ in little but their headers.

mod clock;
mod decoder;
mod feed;
mod fields;
mod flow;
mod message;
mod rates;
mod stream;
mod template;
mod templates;

pub use self::decoder::Decoder;
pub(crate) use self::feed::Feed;
pub use self::flow::Flow;
pub use self::message::Message;
