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

    /// The spells that overlap `span`, found without walking through the earlier ones.
    pub fn during(self, span: Spell) -> impl Iterator<Item = Spell> {
        let over = if self.repeat > 1 { (span.start_s - self.at_s - self.for_s) / self.every_s } else { 0.0 };
        (self.spells_from(over as u32).take_while(move |spell| spell.start_s <= span.end_s))
            .filter(move |spell| spell.end_s > span.start_s)
    }

    pub fn is_on(self, at_s: f64) -> bool {
        self.during(Spell { start_s: at_s, end_s: at_s }).next().is_some()
    }

    /// The mean height over `span` of spells that each rise from 0 to 1 in `rise_s`, and fall back in
    /// `fall_s` after their end. So a flood that starts inside a slot fills just its part of the slot.
    pub(crate) fn mean_level(self, span: Spell, rise_s: f64, fall_s: f64) -> f64 {
        // The area under a ramp, up to `elapsed_s` after its start.
        let area = |elapsed_s: f64, ramp_s: f64| match elapsed_s {
            ..=0.0 => 0.0,
            _ if elapsed_s < ramp_s => elapsed_s * elapsed_s / (2.0 * ramp_s),
            _ => elapsed_s - ramp_s / 2.0,
        };
        let until = |spell: Spell, at_s: f64| {
            let (on_s, off_s) = (at_s.min(spell.end_s) - spell.start_s, at_s.min(self.until_s) - spell.end_s);
            area(on_s, rise_s) + off_s.max(0.0) - area(off_s, fall_s)
        };
        let spells = self.during(Spell { start_s: span.start_s - fall_s, ..span });
        let sum: f64 = spells.map(|spell| until(spell, span.end_s) - until(spell, span.start_s)).sum();
        sum / (span.end_s - span.start_s)
    }

    fn spells_from(self, first: u32) -> impl Iterator<Item = Spell> {
        (first..self.repeat)
            .map(move |k| self.at_s + f64::from(k) * self.every_s)
            .take_while(move |&start_s| start_s < self.until_s)
            .map(move |start_s| Spell { start_s, end_s: (start_s + self.for_s).min(self.until_s) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TWICE: Schedule = Schedule { at_s: 1.004, for_s: 2.0, repeat: 3, every_s: 10.0, until_s: 12.0 };

    fn level(start_s: f64, rise_s: f64, fall_s: f64) -> f64 {
        let level = TWICE.mean_level(Spell { start_s, end_s: start_s + 0.01 }, rise_s, fall_s);
        (level * 1e4).round() / 1e4
    }

    #[test]
    fn spells_stop_at_the_end_of_the_scenario() {
        let spells: Vec<_> = TWICE.spells().map(|spell| (spell.start_s, spell.end_s)).collect();
        assert_eq!(spells, [(1.004, 3.004), (11.004, 12.0)]);
        assert_eq!(
            [0.0, 1.004, 3.004, 11.5, 21.5].map(|t| TWICE.is_on(t)),
            [false, true, false, true, false]
        );
    }

    #[test]
    fn an_edge_fills_its_part_of_a_slot() {
        assert_eq!([0.99, 1.0, 2.0, 3.0, 11.0].map(|t| level(t, 0.0, 0.0)), [0.0, 0.6, 1.0, 0.4, 0.6]);
    }

    #[test]
    fn ramps_rise_and_fall_in_a_line() {
        assert_eq!([1.499, 2.5, 3.249, 4.1, 12.0].map(|t| level(t, 1.0, 1.0)), [0.5, 1.0, 0.75, 0.0, 0.0]);
    }
}
