//! Runs a whole cluster in virtual time.
