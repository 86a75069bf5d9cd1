//! What the log holds: verdicts, open attacks and revisions.
