//! The leaderless ledger of verdicts, and its store.
