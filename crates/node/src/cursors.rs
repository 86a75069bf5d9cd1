//! A stream's position in several ledgers, as a hub gives it.
//!
//! Each part names its ledger, so a zone's own server can find its part. That server hands the other parts on unchanged.
//! So a reader can go from a hub to a zone and back, and misses nothing of any zone.

use std::fmt;
use std::str::FromStr;

use floodwatch_ledger::LedgerId;

use crate::cursor::{Cursor, CursorError};

const SEVERAL: &str = "z1~";
const PART: &str = "v2~";

/// With one part it is written as that part is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursors {
    /// Of different ledgers.
    pub parts: Vec<Cursor>,
    /// The reader needs all verdicts of a zone that has no part. Otherwise a hub starts it at that zone's end.
    pub reads_others_whole: bool,
}

impl Cursors {
    pub fn take(&mut self, ledger: LedgerId) -> Option<Cursor> {
        self.parts.extract_if(.., |part| part.ledger == ledger).next()
    }

    /// Takes the part for the server of one ledger. A lone part is that server's to judge, whichever ledger it names.
    pub fn take_own(&mut self, ledger: Option<LedgerId>) -> Option<Cursor> {
        match self.parts.len() == 1 && !self.reads_others_whole {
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
        if self.parts.len() != 1 || self.reads_others_whole {
            write!(f, "{SEVERAL}{}{}~", self.parts.len(), if self.reads_others_whole { "w" } else { "" })?;
        }
        self.parts.iter().try_for_each(|part| part.fmt(f))
    }
}

impl FromStr for Cursors {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let Some((count, parts)) = text.strip_prefix(SEVERAL).and_then(|rest| rest.split_once('~')) else {
            return Ok(Self { parts: vec![text.parse()?], reads_others_whole: false });
        };
        let mut cursors = Self { parts: Vec::new(), reads_others_whole: count.ends_with('w') };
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
    for (parts, reads_others_whole) in
        [(vec![eu], false), (vec![eu], true), (vec![], true), (vec![eu, us], false)]
    {
        let cursors = Cursors { parts, reads_others_whole };
        let text = cursors.to_string();
        assert_eq!(text.parse(), Ok(cursors));
        assert!((0..text.len()).all(|end| text[..end].parse::<Cursors>().is_err()), "{text}");
    }
    assert_eq!(format!("z1~2~{eu}{eu}").parse::<Cursors>(), Err(CursorError::Malformed));
    let mut both = Cursors { parts: vec![eu, us], reads_others_whole: false };
    assert_eq!([3, 2].map(|byte| both.take_own(Some(LedgerId([byte; 16])))), [None, Some(us)]);
    assert_eq!(both.with([us]).unwrap().to_string(), format!("z1~2~{us}{eu}"));
}
