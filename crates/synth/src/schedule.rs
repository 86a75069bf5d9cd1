//! When a table of a scenario is in force.

/// One stretch of time, in seconds from t0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spell {
    pub start_s: f64,
    pub end_s: f64,
}

/// A spell and its repeats, cut off at the scenario's end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Schedule {
    pub at_s: f64,
    pub for_s: f64,
    pub repeat: u32,
    pub every_s: f64,
    pub until_s: f64,
}

impl Schedule {
    /// In order of their starts.
    pub fn spells(self) -> impl Iterator<Item = Spell> {
        self.spells_from(0)
    }

    fn spells_from(self, first: u32) -> impl Iterator<Item = Spell> {
        (first..self.repeat)
            .map(move |k| self.at_s + f64::from(k) * self.every_s)
            .take_while(move |&start_s| start_s < self.until_s)
            .map(move |start_s| Spell { start_s, end_s: (start_s + self.for_s).min(self.until_s) })
    }
}
