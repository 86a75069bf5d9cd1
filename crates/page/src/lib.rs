//! The operators' page, embedded in the binary.
