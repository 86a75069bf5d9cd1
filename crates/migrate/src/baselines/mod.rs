//! The state file of a collector or lone vantage: version 1 up to 0.3.0, and version 2 from 0.4.0 to 0.6.0.

mod links;

use floodwatch_model::keys::Sender;
use floodwatch_model::link::AXES;
use floodwatch_model::names::VantageId;
use floodwatch_model::time::UnixMs;
use floodwatch_model::wire::CellTag;

pub struct State {
    pub sender: Sender,
    /// All of it was this new.
    pub at: UnixMs,
    pub cells: Vec<Cell>,
    /// Each router's templates and sampling rates, as its decoder still keeps them.
    pub templates: Vec<(VantageId, Vec<u8>)>,
}

pub struct Cell {
    pub links: Links,
    /// The tracker's snapshot, which the tracker itself reads.
    pub destinations: Option<Vec<u8>>,
}

/// Each link's normal packets a second, on each axis.
type Links = Vec<(VantageId, [f32; AXES])>;

/// `body` is what follows the file's version and hash.
pub fn read(version: u8, body: &[u8]) -> Option<State> {
    match version {
        1 => {
            let (vantage, saved): (_, Option<links::Baseline>) = postcard::from_bytes(body).ok()?;
            let cell = Cell {
                links: saved.iter().map(|it| (vantage, it.normal_pps())).collect(),
                destinations: None,
            };
            let at = saved.map(|it| it.measured).unwrap_or_default();
            Some(State { sender: Sender::Vantage(vantage), at, cells: vec![cell], templates: Vec::new() })
        }
        2 => {
            let (sender, at, cells, templates): (_, _, Vec<_>, _) = postcard::from_bytes(body).ok()?;
            let cell = |(_, links, destinations): (CellTag, _, _)| Cell { links, destinations };
            Some(State { sender, at, cells: cells.into_iter().map(cell).collect(), templates })
        }
        _ => None,
    }
}
