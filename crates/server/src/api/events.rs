//! Writes the text of a stream, piece by piece. A verdict can have megabytes and thousands of readers, so it is never
//! copied whole for any of them.

use std::collections::VecDeque;

use bytes::Bytes;
use floodwatch_model::update::OrderChanges;
use floodwatch_node::Cursors;

/// How much of the text a subscriber's socket is handed at a time.
const CHUNK_BYTES: usize = 16 << 10;
/// An update takes no further verdict beyond this. Readers hold an event whole, and take 16 MiB at most.
const FULL_UPDATE_BYTES: usize = 8 << 20;
const VERDICT_HEAD: &str = "event: verdict";
const UPDATE_HEAD: &str = "event: update\ndata: {\"verdicts\":[";

/// Which kinds of event a reader has asked for.
#[derive(Clone, Copy)]
pub enum Style {
    VerdictsAndStatuses,
    Updates,
}

/// JSON has no raw line break, so each event has one `data` line.
pub struct EventWriter {
    style: Style,
    unsent: VecDeque<Bytes>,
    unsent_bytes: usize,
    open_update: Option<OpenUpdate>,
}

/// An update whose list of verdicts may still grow.
struct OpenUpdate {
    bytes: usize,
    /// The place after its last verdict.
    cursor: Option<Cursors>,
}

impl EventWriter {
    pub fn new(style: Style) -> Self {
        Self { style, unsent: VecDeque::new(), unsent_bytes: 0, open_update: None }
    }

    pub fn verdict(&mut self, json: &Bytes, cursor: Option<Cursors>) {
        let Style::Updates = self.style else { return self.whole_event(VERDICT_HEAD, json, cursor) };
        if self.open_update.as_ref().is_some_and(|open| open.bytes + json.len() > FULL_UPDATE_BYTES) {
            self.end_update();
        }
        self.push(if self.open_update.is_some() { "," } else { UPDATE_HEAD });
        self.push(json.clone());
        let bytes = self.open_update.as_ref().map_or(0, |open| open.bytes) + json.len();
        self.open_update = Some(OpenUpdate { bytes, cursor });
    }

    pub fn statuses(&mut self, json: &Bytes, orders: Option<OrderChanges>, cursor: Option<Cursors>) {
        let Style::Updates = self.style else { return self.whole_event("event: status", json, cursor) };
        if self.open_update.take().is_none() {
            self.push(UPDATE_HEAD);
        }
        self.push("],\"statuses\":");
        self.push(json.clone());
        if let Some(orders) = orders {
            self.push(",\"orders\":");
            self.push(serde_json::to_vec(&orders).expect("the model's types are plain data"));
        }
        self.push(format!("}}\n{}\n", id_line(cursor)));
    }

    /// Call it when no statuses follow at once, so that the verdicts so far need not wait for them.
    pub fn end_update(&mut self) {
        if let Some(OpenUpdate { cursor, .. }) = self.open_update.take() {
            self.push(format!("]}}\n{}\n", id_line(cursor)));
        }
    }

    pub fn has_a_full_chunk(&self) -> bool {
        self.unsent_bytes >= CHUNK_BYTES
    }

    /// A reader wakes for each chunk, so the events that are ready go together.
    pub fn take_chunk(&mut self) -> Option<Vec<u8>> {
        let length = Some(self.unsent_bytes.min(CHUNK_BYTES)).filter(|&length| length > 0)?;
        let mut chunk = Vec::with_capacity(length);
        while let Some(piece) = self.unsent.front_mut().filter(|_| chunk.len() < length) {
            chunk.extend_from_slice(&piece.split_to(piece.len().min(length - chunk.len())));
            self.unsent.pop_front_if(|piece| piece.is_empty());
        }
        self.unsent_bytes -= length;
        Some(chunk)
    }

    fn whole_event(&mut self, head: &str, json: &Bytes, cursor: Option<Cursors>) {
        self.push(format!("{head}\n{}data: ", id_line(cursor)));
        self.push(json.clone());
        self.push("\n\n");
    }

    fn push(&mut self, piece: impl Into<Bytes>) {
        let piece = piece.into();
        self.unsent_bytes += piece.len();
        self.unsent.push_back(piece);
    }
}

fn id_line(cursor: Option<Cursors>) -> String {
    cursor.map(|cursor| format!("id: {cursor}\n")).unwrap_or_default()
}

pub fn starts_with_a_verdict(chunk: &[u8]) -> bool {
    chunk.starts_with(VERDICT_HEAD.as_bytes())
        || chunk.strip_prefix(UPDATE_HEAD.as_bytes()).is_some_and(|list| list.starts_with(b"{"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cursor(entry: usize) -> Option<Cursors> {
        Some(format!("v2~{}~1~{entry}~", "07".repeat(16)).parse().unwrap())
    }

    fn text(writer: &mut EventWriter) -> String {
        let chunks: Vec<_> = std::iter::from_fn(|| writer.take_chunk()).collect();
        assert!(chunks.iter().all(|chunk| (1..=CHUNK_BYTES).contains(&chunk.len())));
        String::from_utf8(chunks.concat()).unwrap().replace(&format!("v2~{}~1~", "07".repeat(16)), "")
    }

    #[test]
    fn verdicts_share_an_update_with_their_statuses_only_if_that_is_asked_for() {
        let write = |style| {
            let mut writer = EventWriter::new(style);
            writer.statuses(&"0".into(), None, None);
            writer.verdict(&"1".into(), cursor(1));
            writer.end_update();
            writer.verdict(&"2".into(), cursor(2));
            writer.verdict(&"3".into(), cursor(3));
            writer.statuses(&"4".into(), None, cursor(4));
            writer.end_update();
            text(&mut writer)
        };
        assert_eq!(
            write(Style::VerdictsAndStatuses),
            "event: status\ndata: 0\n\nevent: verdict\nid: 1~\ndata: 1\n\nevent: verdict\nid: 2~\ndata: 2\n\n\
             event: verdict\nid: 3~\ndata: 3\n\nevent: status\nid: 4~\ndata: 4\n\n"
        );
        assert_eq!(
            write(Style::Updates).replace('"', "'"),
            "event: update\ndata: {'verdicts':[],'statuses':0}\n\nevent: update\ndata: {'verdicts':[1]}\nid: 1~\n\n\
             event: update\ndata: {'verdicts':[2,3],'statuses':4}\nid: 4~\n\n"
        );
    }

    #[test]
    fn an_update_that_is_full_ends_with_the_cursor_of_its_last_verdict() {
        let (mut writer, large) = (EventWriter::new(Style::Updates), "9".repeat(FULL_UPDATE_BYTES / 2));
        (1..=3).for_each(|entry| writer.verdict(&large.clone().into(), cursor(entry)));
        writer.end_update();
        assert_eq!(
            text(&mut writer).replace(&large, "L").replace(UPDATE_HEAD, "["),
            "[L,L]}\nid: 2~\n\n[L]}\nid: 3~\n\n"
        );
    }
}
