//! What a sender says about the destinations that may be flooded.

/// The longest page of claims.
pub const MAX_PAGE: usize = 1200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a page of claims cannot be read")]
pub struct BadPage;
