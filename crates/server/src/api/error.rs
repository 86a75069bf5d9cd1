//! Every refusal has one shape.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use floodwatch_model::base::Base;
use floodwatch_model::names::RegionName;
use floodwatch_node::CursorError;
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Refusal {
    #[serde(skip)]
    status: StatusCode,
    /// What went wrong, for programs. It does not change between releases.
    code: &'static str,
    /// What went wrong, for people.
    error: String,
    /// The present base, if the request has none or too old a one.
    #[serde(skip_serializing_if = "Option::is_none")]
    base: Option<Base>,
}

pub type Answer<T> = Result<T, Refusal>;

impl Refusal {
    pub fn new(status: StatusCode, error: impl ToString) -> Self {
        let code = match status {
            StatusCode::UNAUTHORIZED => "unauthorized",
            StatusCode::FORBIDDEN => "forbidden",
            StatusCode::NOT_FOUND => "not-found",
            StatusCode::METHOD_NOT_ALLOWED => "wrong-method",
            StatusCode::CONFLICT => "conflict",
            StatusCode::PAYLOAD_TOO_LARGE => "too-large",
            StatusCode::SERVICE_UNAVAILABLE => "unavailable",
            _ => "bad-request",
        };
        Self { status, code, error: error.to_string(), base: None }
    }

    /// For a refusal that a client must tell from others with its status.
    pub fn with_code(self, code: &'static str) -> Self {
        Self { code, ..self }
    }

    /// Another server, or this one a moment later, may be able to answer.
    pub fn unavailable(error: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
    }

    pub fn busy() -> Self {
        Self::unavailable("this server is sending all that it can hold: ask another, or again in a second")
    }

    pub fn no_quorum() -> Self {
        Self::unavailable("this server has no quorum, or is catching up: ask another")
    }

    pub fn no_base(present: Base) -> Self {
        let why = "this change could undo a later one, so it needs the parameter `base`: send it again with the one below";
        Self { base: Some(present), ..Self::new(StatusCode::PRECONDITION_REQUIRED, why).with_code("no-base") }
    }

    pub fn stale_base(why: impl ToString, present: Base) -> Self {
        Self { base: Some(present), ..Self::new(StatusCode::CONFLICT, why).with_code("stale-base") }
    }

    pub fn written_since(what: &str, present: Base) -> Self {
        Self::stale_base(
            format!("another request, or an earlier try of this one, has written {what} since its base"),
            present,
        )
    }

    pub fn no_region(region: &RegionName) -> Self {
        Self::new(StatusCode::NOT_FOUND, format!("there is no region named {region}")).with_code("no-region")
    }

    pub fn bad_row(error: anyhow::Error) -> Self {
        Self::new(StatusCode::BAD_REQUEST, format!("{error:#}")).with_code("bad-row")
    }

    pub fn bad_parameter(error: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, error).with_code("bad-parameter")
    }
}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self)).into_response();
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if self.status == StatusCode::SERVICE_UNAVAILABLE {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

impl From<PathRejection> for Refusal {
    fn from(rejection: PathRejection) -> Self {
        Self::bad_parameter(rejection.body_text())
    }
}

impl From<QueryRejection> for Refusal {
    fn from(rejection: QueryRejection) -> Self {
        Self::bad_parameter(rejection.body_text())
    }
}

impl From<CursorError> for Refusal {
    fn from(error: CursorError) -> Self {
        let (status, code) = match error {
            CursorError::Malformed => (StatusCode::BAD_REQUEST, "bad-cursor"),
            CursorError::OtherLedger | CursorError::Rewritten => (StatusCode::CONFLICT, "other-ledger"),
            CursorError::Ahead => (StatusCode::CONFLICT, "cursor-ahead"),
        };
        Self::new(status, error).with_code(code)
    }
}
