//! Names each flood in one cell's samples, and follows it to its end.

mod prefix;

pub use prefix::Prefix;
