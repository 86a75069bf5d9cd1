//! Why a request or a stream failed.

use floodwatch_model::names::RegionName;
use floodwatch_model::status::VerdictPage;
use reqwest::StatusCode;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The addresses, token or certificate cannot be used.
    #[error("{0}")]
    Settings(String),
    /// The server understood and said no, so asking again will not help.
    #[error("{server} answered {status}: {message}")]
    Refused { server: String, status: StatusCode, message: String },
    /// Something that a change touches has been written since its base.
    #[error("{server} answered 409 Conflict: {message}")]
    StaleBase { server: String, message: String },
    /// No usable answer, this time.
    #[error("{server}: {why}")]
    Unavailable { server: String, why: String },
    /// A hub has not reached every zone with an order.
    #[error("{server}: {why}")]
    ZonesMissed { server: String, why: String },
    #[error("{}", summary(.0))]
    AllFailed(Vec<Error>),
    /// The history goes on after them.
    #[error("every server has lost {count} of the verdicts of {region}, after number {after}")]
    Lost { region: RegionName, after: u64, count: u64 },
}

/// A refusal on which all servers agree is said once.
fn summary(errors: &[Error]) -> String {
    let refusal =
        |error: &Error| if let Error::Refused { message, .. } = error { Some(message.clone()) } else { None };
    match errors {
        [first @ Error::Refused { .. }, rest @ ..] if rest.iter().all(|it| refusal(it) == refusal(first)) => {
            first.to_string()
        }
        _ => format!(
            "no server could answer:{}",
            String::from_iter(errors.iter().map(|error| format!("\n  {error}")))
        ),
    }
}

impl Error {
    pub(crate) fn unavailable(server: &str, why: impl Into<anyhow::Error>) -> Self {
        // The outer layers only repeat the address; the root says "connection refused".
        Self::Unavailable { server: server.to_owned(), why: why.into().root_cause().to_string() }
    }

    /// What the page that follows `after` leaves out.
    pub fn lost(region: &RegionName, after: u64, page: &VerdictPage) -> Option<Self> {
        page.lost.map(|count| Self::Lost { region: region.clone(), after, count })
    }

    /// Whether any server answered with one of these HTTP statuses.
    pub fn is_refused_with(&self, statuses: &[u16]) -> bool {
        match self {
            Self::Refused { status, .. } => statuses.contains(&status.as_u16()),
            Self::StaleBase { .. } => statuses.contains(&StatusCode::CONFLICT.as_u16()),
            Self::AllFailed(errors) => errors.iter().any(|error| error.is_refused_with(statuses)),
            Self::Settings(_) | Self::Unavailable { .. } | Self::ZonesMissed { .. } | Self::Lost { .. } => {
                false
            }
        }
    }

    /// Whether the same request may succeed later.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Settings(_) | Self::Refused { .. } | Self::StaleBase { .. } | Self::Lost { .. } => false,
            Self::Unavailable { .. } | Self::ZonesMissed { .. } => true,
            Self::AllFailed(errors) => errors.iter().all(Self::is_transient),
        }
    }
}
