//! Floods that are spread over the addresses of a block.

use crate::onset::evidence::Evidence;

/// The evidence for each carpet that a block's samples of one shape form. No carpet is named yet.
pub fn divide<'a>(_block: &Evidence<'a>) -> Vec<Evidence<'a>> {
    Vec::new()
}
