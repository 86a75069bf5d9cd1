//! What the node's thread skips when it is short of CPU.
//!
//! Its own judges speak each tick, however slowly they are heard, so of a backlog only the newest findings
//! count. The node's own `Backlog` does the same for its peers' news.

use std::collections::BTreeSet;

use bytes::BytesMut;
use floodwatch_model::verdict::Ruling;

use crate::input::Input;

/// How many of the peers' waiting messages the node takes between two looks at its sockets.
pub const TURNS: usize = 8;

/// One peer's news, which waits its turn while the log's messages go ahead.
pub type Waiting = floodwatch_node::Backlog<BytesMut>;

/// Of this server's own findings, keeps each cell's last calm one, and the last of each flood. Of its views
/// it keeps each cell's last.
pub fn skip_superseded(inputs: &mut Vec<Input>) {
    let series = |input: &Input| match input {
        Input::Finding(finding) => {
            let flood = (finding.ruling == Ruling::Attack).then_some(finding.since);
            Some((finding.cell.clone(), Some(flood)))
        }
        Input::View(view) => Some((view.cell.clone(), None)),
        _ => None,
    };
    let mut ended = BTreeSet::new();
    let mut is_last: Vec<_> =
        inputs.iter().rev().map(|input| series(input).is_none_or(|series| ended.insert(series))).collect();
    inputs.retain(|_| is_last.pop() == Some(true));
}

#[cfg(test)]
mod tests {
    use floodwatch_model::finding::Finding;
    use floodwatch_model::time::UnixMs;

    use super::*;
    use crate::disk::DiskEvent;

    fn finding(cell: &str, ruling: Ruling, since: u64, seen: u64) -> Input {
        Input::Finding(Finding {
            normals: Vec::new(),
            region: "r0".parse().unwrap(),
            cell: cell.parse().unwrap(),
            ruling,
            since: UnixMs(since),
            seen: UnixMs(seen),
            valid_until: UnixMs(seen + 1000),
            evidence: Default::default(),
        })
    }

    #[test]
    fn every_flood_keeps_its_last_finding() {
        let (attack, clear) = (Ruling::Attack, Ruling::Clear);
        let mut inputs = vec![
            Input::Disk(DiskEvent::Synced),
            finding("a", clear, 1, 1),
            finding("b", clear, 1, 2),
            finding("a", attack, 3, 3),
            finding("a", attack, 3, 4),
            finding("a", attack, 3, 5),
            finding("a", clear, 6, 6),
            finding("a", attack, 7, 7),
        ];
        skip_superseded(&mut inputs);
        let seen = |input: &Input| if let Input::Finding(finding) = input { finding.seen.0 } else { 0 };
        assert_eq!(inputs.iter().map(seen).collect::<Vec<_>>(), [0, 2, 5, 6, 7]);
    }
}
