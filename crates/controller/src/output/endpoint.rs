//! POSTs to one URL.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use base64::prelude::{BASE64_STANDARD, Engine};
use floodwatch_client::Credentials;
use floodwatch_config::{Address, Url, read_text};
use floodwatch_daemon::dns;
use hyper::body::Incoming;
use hyper::header::{ACCEPT, AUTHORIZATION, CONNECTION, CONTENT_TYPE, HOST, HeaderMap, HeaderValue};
use hyper::{Request, Response, Uri};
use percent_encoding::percent_decode_str;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::either::Either;
use url::Position;

use super::Refused;
use super::connections::{Connection, IdleConnections, Stream};
use crate::rules::Hook;

/// Many services put the secret in the URL, so no error quotes it.
pub struct HttpEndpoint {
    address: Address,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    path: Uri,
    headers: HeaderMap,
    /// None if each request has a connection of its own.
    idle: Option<Arc<IdleConnections>>,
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
        Ok(Self {
            address,
            tls,
            path: url[Position::BeforePath..Position::AfterQuery].parse()?,
            headers,
            idle: None,
        })
    }

    /// Only for requests that may arrive twice.
    pub fn reusing_connections(mut self, lifetime: Duration) -> Self {
        self.headers.remove(CONNECTION);
        Self { idle: Some(IdleConnections::new(lifetime).into()), ..self }
    }

    /// The body is JSON unless `headers` say otherwise. No more of the answer is awaited once `read` has completed.
    pub async fn post<T, F: Future<Output = Result<T>>>(
        &self,
        headers: HeaderMap,
        body: String,
        read: impl FnOnce(Response<Incoming>) -> F,
    ) -> Result<T> {
        let mut request = Request::post(self.path.clone()).body(body)?;
        *request.headers_mut() = self.headers.clone();
        request.headers_mut().extend(headers);
        let (mut connection, response) = self.send(request).await?;
        let outcome = connection.drive(read(response)).await;
        if let Some(idle) = &self.idle {
            idle.keep(connection);
        }
        outcome
    }

    async fn send(&self, request: Request<String>) -> Result<(Connection, Response<Incoming>)> {
        let kept = self.idle.as_ref().and_then(|idle| idle.take());
        let may_have_arrived = kept.is_some();
        // A receiver may close a kept connection at any time, which is no failure.
        if let Some(mut connection) = kept
            && let Ok(response) = connection.send(request.clone()).await
        {
            return Ok((connection, response));
        }
        let stream = self.connect().await.map_err(|error| {
            let why = format!("cannot connect: {error}");
            if may_have_arrived { anyhow!(why) } else { Refused(why).into() }
        })?;
        let mut connection = Connection::new(stream).await?;
        let response = connection.send(request).await?;
        Ok((connection, response))
    }

    async fn connect(&self) -> std::io::Result<Stream> {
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

#[cfg(test)]
#[tokio::test]
async fn a_burst_shares_a_connection_and_one_that_the_receiver_has_closed_costs_no_request() {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    // It serves one connection at a time, and hangs up at its third request. Each answer has the connection's number.
    tokio::spawn(async move {
        for number in 0.. {
            let (mut lines, mut requests) = (BufReader::new(listener.accept().await.unwrap().0).lines(), 0);
            while let Ok(Some(line)) = lines.next_line().await {
                requests += usize::from(line.is_empty());
                if requests == 3 {
                    break;
                } else if line.is_empty() {
                    let answer =
                        format!("HTTP/1.1 200 OK\r\nnumber: {number}\r\ncontent-length: 2\r\n\r\nok");
                    lines.get_mut().write_all(answer.as_bytes()).await.unwrap();
                }
            }
        }
    });
    let hook = Hook { url, token_file: None, ca_file: None };
    let [brief, lasting] = [Duration::from_millis(50), Duration::from_hours(1)]
        .map(|lifetime| HttpEndpoint::new(&hook, Path::new("")).unwrap().reusing_connections(lifetime));
    let mut numbers = String::new();
    for endpoint in [&brief, &lasting, &lasting, &lasting] {
        let number = async |response: Response<Incoming>| Ok(response.headers()["number"].clone());
        numbers += endpoint.post(HeaderMap::new(), String::new(), number).await.unwrap().to_str().unwrap();
    }
    assert_eq!(numbers, "0112");
}
