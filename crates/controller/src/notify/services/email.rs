//! Plain-text mail, submitted over SMTP.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use floodwatch_config::read_text;
use lettre::address::Envelope;
use lettre::message::header::{ContentType, HeaderName, HeaderValue, To};
use lettre::message::{Mailbox, Mailboxes, MessageBuilder};
use lettre::transport::smtp::Error;
use lettre::transport::smtp::authentication::{Credentials, DEFAULT_MECHANISMS};
use lettre::transport::smtp::client::{AsyncSmtpConnection, Certificate, Tls, TlsParameters};
use lettre::transport::smtp::extension::ClientId;
use lettre::transport::smtp::response::Category;

use super::{Rejected, read_secret, within};
use crate::notify::notice::Message;
use crate::rules::notify::{EmailKeys, Encryption};

/// RFC 5321, section 4.5.3.2.6. The server may have the mail by then, so to give up sooner makes copies.
const WAIT_FOR_RECEIPT: Duration = Duration::from_mins(10);

/// To one recipient.
pub struct Email {
    server: (String, u16),
    tls: Tls,
    credentials: Option<Credentials>,
    envelope: Envelope,
    /// With the sender and all the recipients.
    addressed: Arc<MessageBuilder>,
}

impl Email {
    /// One for each of `keys.to`.
    pub fn all(keys: EmailKeys, folder: &Path) -> Result<Vec<Self>> {
        ensure!(!keys.to.is_empty(), "to needs an address");
        let host = keys.address.host.to_string().trim_matches(['[', ']']).to_owned();
        let parameters = || {
            let mut builder = TlsParameters::builder(host.clone());
            if let Some(file) = &keys.ca_file {
                let certificate = Certificate::from_pem(read_text(&folder.join(file))?.as_bytes());
                builder = builder.add_root_certificate(certificate.context("in the CA file")?);
            }
            anyhow::Ok(builder.build_rustls()?)
        };
        let tls = match keys.tls {
            Encryption::Starttls => Tls::Required(parameters()?),
            Encryption::Implicit => Tls::Wrapper(parameters()?),
            Encryption::None => Tls::None,
        };
        let credentials = match (keys.username, keys.password_file) {
            (Some(username), Some(file)) => {
                ensure!(
                    keys.tls != Encryption::None || keys.address.is_loopback(),
                    "the password would travel unencrypted"
                );
                Some(Credentials::new(username, read_secret(&folder.join(file))?))
            }
            (None, None) => None,
            _ => bail!("username and password_file go together"),
        };
        let mailbox =
            |text: &str| text.parse::<Mailbox>().map_err(|_| anyhow!("{text:?} is not a mail address"));
        let (from, to) =
            (mailbox(&keys.from)?, keys.to.iter().map(|own| mailbox(own)).collect::<Result<Mailboxes>>()?);
        let addressed = Arc::new(lettre::Message::builder().from(from.clone()).header(To::from(to.clone())));
        let for_one = |recipient: Mailbox| {
            Ok(Self {
                server: (host.clone(), keys.address.port),
                tls: tls.clone(),
                credentials: credentials.clone(),
                envelope: Envelope::new(Some(from.email.clone()), vec![recipient.email])?,
                addressed: addressed.clone(),
            })
        };
        to.into_iter().map(for_one).collect()
    }

    pub fn recipient(&self) -> &str {
        self.envelope.to()[0].as_ref()
    }

    pub async fn send(&self, Message { title, lines, link, .. }: &Message, timeout: Duration) -> Result<()> {
        // RFC 3834: no out-of-office reply is wanted.
        let automatic =
            HeaderValue::new(HeaderName::new_from_ascii_str("Auto-Submitted"), "auto-generated".into());
        let mail = MessageBuilder::clone(&self.addressed)
            .envelope(self.envelope.clone())
            .subject(title)
            .message_id(None)
            .raw_header(automatic)
            .header(ContentType::TEXT_PLAIN);
        let mail = mail.body(format!("{title}\n\n{}\n\n{link}\n", lines.join("\n")))?;
        let connecting = async { self.connect().await.map_err(|error| anyhow!("{error}")) };
        let mut connection = within(timeout, connecting).await?;
        let sending = async {
            match connection.send(&self.envelope, &mail.formatted()).await {
                Ok(_) => Ok(()),
                Err(error) if is_refusal(&error) => bail!(Rejected(error.to_string())),
                Err(error) => bail!("{error}"),
            }
        };
        within(WAIT_FOR_RECEIPT.max(timeout), sending).await?;
        _ = tokio::time::timeout(timeout, connection.abort()).await;
        Ok(())
    }

    async fn connect(&self) -> Result<AsyncSmtpConnection, Error> {
        let host_name = nix::unistd::gethostname().unwrap_or_default();
        let name = greeting(&host_name.to_string_lossy(), &self.server).await;
        let implicit = if let Tls::Wrapper(parameters) = &self.tls { Some(parameters.clone()) } else { None };
        let mut connection =
            AsyncSmtpConnection::connect_tokio1(&self.server, None, &name, implicit, None).await?;
        if let Tls::Required(parameters) = &self.tls {
            connection.starttls(parameters.clone(), &name).await?;
        }
        if let Some(credentials) = &self.credentials {
            connection.auth(DEFAULT_MECHANISMS, credentials).await?;
        }
        Ok(connection)
    }
}

/// RFC 5321, section 4.1.4: a full name, or else the address from which this host reaches the server.
async fn greeting(host_name: &str, server: &(String, u16)) -> ClientId {
    if host_name.contains('.') {
        return ClientId::Domain(host_name.into());
    }
    // To connect a UDP socket sends nothing.
    let source = |server: SocketAddr| {
        let any: IpAddr =
            if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind((any, 0)).ok()?;
        socket.connect(server).and_then(|()| socket.local_addr()).ok().map(|own| own.ip())
    };
    match tokio::net::lookup_host(server).await.into_iter().flatten().find_map(source) {
        Some(IpAddr::V4(address)) => ClientId::Ipv4(address),
        Some(IpAddr::V6(address)) => ClientId::Ipv6(address),
        None => ClientId::Ipv4(Ipv4Addr::LOCALHOST),
    }
}

/// 53x asks for a password, and so is not about this mail.
fn is_refusal(error: &Error) -> bool {
    error.is_permanent() && error.status().is_some_and(|code| code.category != Category::Unspecified3)
}

#[cfg(test)]
#[tokio::test]
async fn a_host_with_a_short_name_greets_with_its_address() {
    for (name, expected) in [("fw1", "[127.0.0.1]"), ("fw1.example.net", "fw1.example.net")] {
        assert_eq!(greeting(name, &("127.0.0.1".into(), 25)).await.to_string(), expected);
    }
}

#[cfg(test)]
#[test]
fn the_recipients_of_a_table_share_its_headers() {
    let keys = "address = 'localhost:25'\nfrom = 'a@example.net'\nto = ['b@example.net', 'c@example.net']";
    let all = Email::all(toml::from_str(keys).unwrap(), Path::new("")).unwrap();
    assert!(Arc::ptr_eq(&all[0].addressed, &all[1].addressed) && all[1].recipient() == "c@example.net");
}
