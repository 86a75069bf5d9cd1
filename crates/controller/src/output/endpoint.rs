//! POSTs to one URL, each on a connection of its own.
//!
//! Nothing tells a connection that a firewall has forgotten from a slow receiver, so none is used twice. A client with
//! a pool would only add its cost: see `journal/controller-follows-changes.md`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use floodwatch_client::Credentials;
use floodwatch_config::{Address, Url, read_text};
use floodwatch_daemon::dns;
use hyper::body::Incoming;
use hyper::header::{ACCEPT, AUTHORIZATION, CONNECTION, CONTENT_TYPE, HOST, HeaderMap, HeaderValue};
use hyper::{Request, Response, Uri};
use hyper_util::rt::TokioIo;
use percent_encoding::percent_decode_str;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::either::Either;
use url::Position;

use super::Refused;
use crate::rules::Hook;

/// Many services put the secret in the URL, so no error quotes it.
pub struct HttpEndpoint {
    address: Address,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    path: Uri,
    headers: HeaderMap,
}

impl HttpEndpoint {
    pub fn new(Hook { url, token_file, ca_file }: &Hook, folder: &Path) -> Result<Self> {
        let read =
            |file: &Option<PathBuf>| file.as_ref().map(|file| read_text(&folder.join(file))).transpose();
        let (token, ca) = (read(token_file)?, read(ca_file)?);
        let credentials =
            Credentials::new(std::slice::from_ref(url), token.as_deref(), ca.as_deref().map(str::as_bytes))?;
        let address = Address::of_url(url).context("url has no host")?;
        let name = || ServerName::try_from(address.host.to_string().trim_matches(['[', ']']).to_owned());
        let tls = credentials.tls.map(|tls| name().map(|name| (Arc::new(tls).into(), name))).transpose()?;
        let mut headers = HeaderMap::from_iter([
            (HOST, url[Position::BeforeHost..Position::AfterPort].parse()?),
            (ACCEPT, HeaderValue::from_static("*/*")),
            (CONNECTION, HeaderValue::from_static("close")),
            (CONTENT_TYPE, HeaderValue::from_static("application/json")),
        ]);
        headers.extend(basic_authorization(url).map(|value| (AUTHORIZATION, value)));
        headers.extend(credentials.headers);
        Ok(Self { address, tls, path: url[Position::BeforePath..Position::AfterQuery].parse()?, headers })
    }

    /// The body is JSON unless `headers` say otherwise. The connection is closed once `read` has completed.
    pub async fn post<T, F: Future<Output = Result<T>>>(
        &self,
        headers: HeaderMap,
        body: String,
        read: impl FnOnce(Response<Incoming>) -> F,
    ) -> Result<T> {
        let mut request = Request::post(self.path.clone()).body(body)?;
        *request.headers_mut() = self.headers.clone();
        request.headers_mut().extend(headers);
        let stream = self.connect().await.map_err(|error| Refused(format!("cannot connect: {error}")))?;
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let mut answer = std::pin::pin!(async { read(sender.send_request(request).await?).await });
        tokio::select! {
            biased;
            outcome = &mut answer => outcome,
            // The answer has the connection's error too.
            _ = connection.without_shutdown() => answer.await,
        }
    }

    async fn connect(&self) -> std::io::Result<Either<TcpStream, Box<TlsStream<TcpStream>>>> {
        let tcp = dns::connect_to_write(&self.address).await?;
        let Some((tls, name)) = &self.tls else { return Ok(Either::Left(tcp)) };
        // The request would otherwise wait until the end of the handshake is acknowledged.
        tcp.set_nodelay(true)?;
        Ok(Either::Right(Box::pin(tls.connect(name.clone(), tcp)).await?.into()))
    }
}

/// RFC 7617, for a URL with a user or a password.
fn basic_authorization(url: &Url) -> Option<HeaderValue> {
    let pair =
        Some(format!("{}:{}", url.username(), url.password().unwrap_or(""))).filter(|own| own != ":")?;
    let encoded = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&pair)));
    HeaderValue::try_from(format!("Basic {encoded}")).ok()
}

#[cfg(test)]
#[test]
fn a_url_gives_the_host_the_path_and_the_password() {
    let url = "http://Aladdin:open%20sesame@[::1]:8080/in?key=1#part".parse().unwrap();
    let endpoint = HttpEndpoint::new(&Hook { url, token_file: None, ca_file: None }, Path::new("")).unwrap();
    assert_eq!(
        (endpoint.path.to_string().as_str(), &endpoint.headers[HOST]),
        ("/in?key=1", &"[::1]:8080".parse().unwrap())
    );
    assert_eq!(endpoint.headers[AUTHORIZATION], "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
}
