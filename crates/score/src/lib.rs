//! Scores one link against its own normal.
