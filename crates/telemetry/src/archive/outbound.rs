//! The outbound floods of the last 35 days, in one file for each hour in which any began.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use floodwatch_model::outbound::{OutboundFlood, OutboundPage};
use floodwatch_model::run::Period;
use floodwatch_model::time::UnixMs;

use super::{Archive, Folder, Name};
use crate::outbound::{HOUR_MS, OVER_AFTER, OutboundLog};

const KEPT_FOR: Duration = Duration::from_hours(35 * 24);

impl Archive {
    fn outbound_log(&self, name: &Name) -> OutboundLog {
        self.body(name).and_then(|body| postcard::from_bytes(&body).ok()).unwrap_or_default()
    }

    pub fn add_outbound(&self, hour: u64, floods: OutboundLog) -> Result<()> {
        let (_writing, name) = (self.writing.lock(), Name::Outbound { hour });
        let before = self.outbound_log(&name);
        let mut log = before.clone();
        floods.0.into_iter().for_each(|flood| log.add(flood));
        if log == before { Ok(()) } else { self.write(&name, log.rank(), &postcard::to_stdvec(&log)?) }
    }

    pub fn outbound(&self, now: UnixMs, period: Period) -> OutboundPage {
        let mut page = OutboundPage::default();
        let last = Name::Outbound { hour: period.until.0 / HOUR_MS };
        // Notifiers ask for the last seconds again and again, so a file that has long been left alone is not read.
        let may_reach = |name: &Name| {
            let written = fs::metadata(self.path(name)).and_then(|it| it.modified());
            *name <= last
                && written.is_ok_and(|at| UnixMs::from(at) + Duration::from_hours(24) >= period.from)
        };
        for name in self.names_in(Folder::Outbound).into_iter().rev().filter(may_reach) {
            let floods = self.outbound_log(&name).0.into_iter();
            let own = floods.filter(|it| it.began_ms <= period.until && it.ended_ms >= Some(period.from));
            let shown = own.map(|it| OutboundFlood {
                ended_ms: it.ended_ms.filter(|&last| now.since(last) >= OVER_AFTER),
                ..it
            });
            page.add(OutboundPage { outbound: shown.collect() });
            if page.outbound.len() == OutboundPage::MOST_FLOODS {
                break;
            }
        }
        page
    }

    pub fn prune_outbound(&self, now: UnixMs) -> Result<()> {
        let first = Name::Outbound { hour: (now - KEPT_FOR).0 / HOUR_MS };
        let mut old = self.names_in(Folder::Outbound).into_iter().take_while(|name| *name < first);
        Ok(old.try_for_each(|name| fs::remove_file(self.path(&name)))?)
    }
}
