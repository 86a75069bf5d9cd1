//! An HTTP client that gives its token only to whom it was meant for.

use std::net::IpAddr;

use anyhow::anyhow;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, Url};

use crate::Error;

/// For requests to `urls`. `ca_pem` is an authority to trust besides the system's.
pub fn connector(urls: &[Url], token: Option<&str>, ca_pem: Option<&[u8]>) -> Result<reqwest::Client, Error> {
    urls.iter().try_for_each(|url| check(url, token.is_some()))?;
    // A proxy from the environment could see the token, and may buffer a stream.
    let mut builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .tls_built_in_root_certs(urls.iter().any(|url| url.scheme() == "https"))
        .default_headers(token.map(bearer).transpose()?.unwrap_or_default());
    for certificate in ca_pem.map(certificates).transpose()?.unwrap_or_default() {
        builder = builder.add_root_certificate(certificate);
    }
    builder.build().map_err(|error| Error::Settings(format!("{:#}", anyhow!(error))))
}

fn check(url: &Url, with_token: bool) -> Result<(), Error> {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let loopback = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    match url.scheme() {
        "http" if with_token && !loopback => {
            Err(Error::Settings(format!("{host} would get the token unencrypted: use https")))
        }
        "http" | "https" => Ok(()),
        other => Err(Error::Settings(format!("a URL starts with http:// or https://, not {other}:"))),
    }
}

fn bearer(token: &str) -> Result<HeaderMap, Error> {
    // As read from a file, it may come with a byte-order mark and a line ending.
    let token = token.trim_start_matches('\u{feff}').trim();
    let mut value = HeaderValue::try_from(format!("Bearer {token}"))
        .map_err(|_| Error::Settings("the token must be one line of printable text".into()))?;
    value.set_sensitive(true);
    Ok(HeaderMap::from_iter([(AUTHORIZATION, value)]))
}

fn certificates(pem: &[u8]) -> Result<Vec<Certificate>, Error> {
    let found = Certificate::from_pem_bundle(pem).ok().filter(|found| !found.is_empty());
    found.ok_or_else(|| Error::Settings("the CA file holds no PEM certificate".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_travels_in_clear_only_on_loopback() {
        let allowed = |url: &str| check(&url.parse().unwrap(), true).is_ok();
        assert!(
            ["http://127.0.0.1:1", "http://[::1]:1", "http://localhost", "https://a.invalid"]
                .into_iter()
                .all(allowed)
        );
        assert!(
            !["http://192.0.2.1", "http://localhost.invalid", "ftp://localhost"].into_iter().any(allowed)
        );
    }
}
