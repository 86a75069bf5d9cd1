//! A controller's state folder. Each old file becomes facts, in the JSON of version 5 of the state file.

mod journal;
mod outputs;

use floodwatch_model::time::Epoch;
use serde_json::{Value, json};

pub use self::journal::{OldFact, VERSIONS, has_checksums, read_journal};
pub use self::outputs::{output_files, read_outputs, set_aside};

#[derive(Default)]
pub struct Migrated {
    pub facts: Vec<Value>,
    /// The victims for which the earlier release could not tell what had been done.
    pub unseen: Vec<Value>,
}

/// The start of the tick of a cause, or of a route, which has the fields of its cause.
fn start_of(cause: &Value) -> Value {
    json!(Epoch(cause["epoch"].as_u64().unwrap_or(0)).start())
}

/// `object`, with the fields of `more`.
fn with(mut object: Value, more: &Value) -> Value {
    if let (Some(own), Some(more)) = (object.as_object_mut(), more.as_object()) {
        own.extend(more.clone());
    }
    object
}
