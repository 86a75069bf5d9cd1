//! What every daemon needs: logging, signals and name lookups.
