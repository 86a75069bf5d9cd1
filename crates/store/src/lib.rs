//! The log on disk, and its backups.
