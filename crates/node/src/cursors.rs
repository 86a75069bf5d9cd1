//! A stream's position in several ledgers, as a hub gives it.
//!
//! Each part names its ledger, so a zone's own server can find its part. That server hands the other parts on unchanged.
//! So a reader can go from a hub to a zone and back, and misses nothing of any zone.

use std::fmt;
use std::str::FromStr;

use floodwatch_ledger::LedgerId;
use floodwatch_model::time::Epoch;

use crate::cursor::{Cursor, CursorError};

const SEVERAL: &str = "z1~";
const PART: &str = "v2~";

/// With one part it is written as that part is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursors {
    /// Of different ledgers.
    pub parts: Vec<Cursor>,
    /// The reader needs the verdicts from this epoch on of a zone that has no part. With none, it starts at that zone's end.
    pub others_from: Option<Epoch>,
}

impl Cursors {
    pub fn take(&mut self, ledger: LedgerId) -> Option<Cursor> {
        self.parts.extract_if(.., |part| part.ledger == ledger).next()
    }

    /// Takes the part for the server of one ledger. A lone part is that server's to judge, whichever ledger it names.
    pub fn take_own(&mut self, ledger: Option<LedgerId>) -> Option<Cursor> {
        match self.parts.len() == 1 && self.others_from.is_none() {
            true => self.parts.pop(),
            false => self.take(ledger?),
        }
    }

    /// None if that is no position at all.
    pub fn with(&self, more: impl IntoIterator<Item = Cursor>) -> Option<Self> {
        let mut all = Self { parts: more.into_iter().collect(), ..*self };
        all.parts.extend(&self.parts);
        (all != Self::default()).then_some(all)
    }
}

impl fmt::Display for Cursors {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The count keeps a cursor that was cut short from passing for one of fewer zones.
        if self.parts.len() != 1 || self.others_from.is_some() {
            let from = self
                .others_from
                .map_or(String::new(), |Epoch(from)| if from == 0 { "w".into() } else { format!("w{from}") });
            write!(f, "{SEVERAL}{}{from}~", self.parts.len())?;
        }
        self.parts.iter().try_for_each(|part| part.fmt(f))
    }
}

impl FromStr for Cursors {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let Some((count, parts)) = text.strip_prefix(SEVERAL).and_then(|rest| rest.split_once('~')) else {
            return Ok(Self { parts: vec![text.parse()?], others_from: None });
        };
        let others_from = count.split_once('w').map(|(_, from)| Epoch(from.parse().unwrap_or(0)));
        let mut cursors = Self { parts: Vec::new(), others_from };
        for part in parts.split(PART).skip(1) {
            let part: Cursor = format!("{PART}{part}").parse()?;
            cursors.take(part.ledger);
            cursors.parts.push(part);
        }
        let is_as_written = cursors != Self::default() && cursors.to_string() == text;
        is_as_written.then_some(cursors).ok_or(CursorError::Malformed)
    }
}

#[test]
fn only_a_whole_cursor_is_read_and_a_zone_hands_the_other_parts_on() {
    let [eu, us] = [1, 2].map(|byte| Cursor::at_start(LedgerId([byte; 16])));
    for (parts, from) in [(vec![eu], None), (vec![eu], Some(0)), (vec![], Some(4711)), (vec![eu, us], None)] {
        let cursors = Cursors { parts, others_from: from.map(Epoch) };
        let text = cursors.to_string();
        assert_eq!(text.parse(), Ok(cursors));
        assert!((0..text.len()).all(|end| text[..end].parse::<Cursors>().is_err()), "{text}");
    }
    assert_eq!(format!("z1~2~{eu}{eu}").parse::<Cursors>(), Err(CursorError::Malformed));
    let mut both = Cursors { parts: vec![eu, us], others_from: None };
    assert_eq!([3, 2].map(|byte| both.take_own(Some(LedgerId([byte; 16])))), [None, Some(us)]);
    assert_eq!(both.with([us]).unwrap().to_string(), format!("z1~2~{us}{eu}"));
}
