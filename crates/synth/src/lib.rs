//! Scenarios, synthetic traffic and liars.
