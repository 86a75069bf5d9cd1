//! What most of a flood's packets have in common. A service that takes the flood's place at the same rate gives the same
//! counts, and shows only by the loss of that.

use floodwatch_model::shape::Class;
use floodwatch_rule::poisson::difference_nats;
use floodwatch_rule::survey::{Header, Survey};

use crate::thresholds::{END_NATS, GONE_SHARE};

const FIELDS: [fn(&Header) -> u16; 2] = [|header| header.destination_port, |header| header.length];

#[derive(Clone, Copy, Default)]
pub struct Likeness {
    samples: f32,
    /// For each of the fields, the value of most samples, and how many have it.
    common: [Option<(u16, f32)>; FIELDS.len()],
}

impl Likeness {
    pub fn of(survey: &impl Survey, class: Class) -> Self {
        let samples = survey.count(|header| header.class == class);
        let common = FIELDS.map(|field| {
            let value = survey.commonest(class, field)?;
            let count = survey.count(|header| header.class == class && field(header) == value);
            (2.0 * count > samples).then_some((value, count))
        });
        Self { samples, common }
    }

    pub fn is_to_one_port(&self) -> bool {
        self.common[0].is_some()
    }

    /// Whether a value is gone, and no other has taken its place.
    pub fn is_gone_from(&self, survey: &impl Survey, class: Class) -> bool {
        let changes = self.common.into_iter().zip(Self::of(survey, class).common);
        FIELDS.into_iter().zip(changes).any(|(field, change)| {
            let (Some((value, before)), None) = change else { return false };
            let [with, without] = [true, false]
                .map(|has| survey.count(|header| header.class == class && (field(header) == value) == has));
            let scale = (with + without) / self.samples;
            let nats = |count, before| difference_nats(count, scale * before, scale.recip());
            with < GONE_SHARE * scale * before
                && nats(with, before) + nats(without, self.samples - before) >= END_NATS
        })
    }
}
