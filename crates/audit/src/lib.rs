//! Holds what readers recorded against the promises.
