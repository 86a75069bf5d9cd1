//! The operators' page. Its files hold no data, so they need no token.

use axum::http::{Method, StatusCode, Uri, header};
use axum::response::IntoResponse;

use super::error::{Answer, Refusal};

/// The page holds a token, so it runs only its own scripts. It connects to the other servers.
const POLICY: &str = "default-src 'self'; connect-src *; base-uri 'none'; form-action 'self'";

pub async fn asset(method: Method, uri: Uri) -> Answer<impl IntoResponse> {
    let asset = floodwatch_page::asset(uri.path()).filter(|_| [Method::GET, Method::HEAD].contains(&method));
    let asset =
        asset.ok_or_else(|| Refusal::new(StatusCode::NOT_FOUND, "no such path: see /openapi.json"))?;
    Ok(([(header::CONTENT_TYPE, asset.content_type), (header::CONTENT_SECURITY_POLICY, POLICY)], asset.body))
}
