//! Why a datagram counted for nothing.

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub enum DropReason {
    #[error("not the length of this format")]
    Length,
    #[error("not this format")]
    Magic,
    #[error("a version of the format that this build does not read")]
    Version,
    #[error("no such sender or key generation on a roster here")]
    UnknownKey,
    #[error("wrong authenticator")]
    Forged,
    #[error("a field is out of range")]
    Malformed,
    #[error("a copy of a page that has come")]
    Duplicate,
    #[error("too far behind the sender's newest page")]
    Replayed,
    #[error("older than the lease")]
    Late,
    #[error("stamped further ahead than clocks may differ")]
    Future,
    #[error("more than the sender's budget allows")]
    Excess,
}

impl DropReason {
    /// In the order of `reason as usize`, for arrays of counters.
    pub const ALL: [Self; 11] = [
        Self::Length,
        Self::Magic,
        Self::Version,
        Self::UnknownKey,
        Self::Forged,
        Self::Malformed,
        Self::Duplicate,
        Self::Replayed,
        Self::Late,
        Self::Future,
        Self::Excess,
    ];

    /// For metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::Length => "length",
            Self::Magic => "magic",
            Self::Version => "version",
            Self::UnknownKey => "unknown_key",
            Self::Forged => "forged",
            Self::Malformed => "malformed",
            Self::Duplicate => "duplicate",
            Self::Replayed => "replayed",
            Self::Late => "late",
            Self::Future => "future",
            Self::Excess => "excess",
        }
    }
}
