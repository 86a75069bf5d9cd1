//! Plain-text mail, submitted over SMTP.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use floodwatch_config::read_text;
use lettre::message::header::{ContentType, HeaderName, HeaderValue};
use lettre::message::{Mailbox, MessageBuilder};
use lettre::transport::smtp::authentication::Credentials;
use lettre::transport::smtp::client::{Certificate, Tls, TlsParameters};
use lettre::transport::smtp::response::{Category, Code};
use lettre::{AsyncSmtpTransport, AsyncTransport, Tokio1Executor};

use super::{Rejected, read_secret};
use crate::notify::notice::Message;
use crate::rules::notify::{EmailKeys, Encryption};

pub struct Email {
    to_all: AsyncSmtpTransport<Tokio1Executor>,
    /// It skips the recipients that are refused, but does not say so. So it is only the second try.
    to_any: AsyncSmtpTransport<Tokio1Executor>,
    /// With the sender and the recipients.
    addressed: MessageBuilder,
}

impl Email {
    pub fn new(keys: EmailKeys, folder: &Path) -> Result<Self> {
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
        let mut transport =
            AsyncSmtpTransport::<Tokio1Executor>::builder_dangerous(&host).port(keys.address.port).tls(tls);
        match (keys.username, keys.password_file) {
            (Some(username), Some(file)) => {
                ensure!(
                    keys.tls != Encryption::None || keys.address.is_loopback(),
                    "the password would travel unencrypted"
                );
                transport =
                    transport.credentials(Credentials::new(username, read_secret(&folder.join(file))?));
            }
            (None, None) => {}
            _ => bail!("username and password_file go together"),
        }
        let mailbox =
            |text: &str| text.parse::<Mailbox>().map_err(|_| anyhow!("{text:?} is not a mail address"));
        ensure!(!keys.to.is_empty(), "to needs an address");
        let mut addressed = lettre::Message::builder().from(mailbox(&keys.from)?);
        for recipient in &keys.to {
            addressed = addressed.to(mailbox(recipient)?);
        }
        let to_any = transport.clone().allow_partial_recipients(true).build();
        Ok(Self { to_all: transport.build(), to_any, addressed })
    }

    pub async fn send(&self, Message { title, lines, link, .. }: &Message) -> Result<()> {
        // RFC 3834: no out-of-office reply is wanted.
        let automatic =
            HeaderValue::new(HeaderName::new_from_ascii_str("Auto-Submitted"), "auto-generated".into());
        let mail = self
            .addressed
            .clone()
            .subject(title)
            .message_id(None)
            .raw_header(automatic)
            .header(ContentType::TEXT_PLAIN);
        let mail = mail.body(format!("{title}\n\n{}\n\n{link}\n", lines.join("\n")))?;
        let Err(first) = self.to_all.send(mail.clone()).await else { return Ok(()) };
        ensure!(is_refusal(&first), "{first}");
        match self.to_any.send(mail).await {
            // To send it again would repeat it for those who have it, and hold up their next.
            Ok(_) => {
                bail!(Rejected(format!("it went only to the recipients that the server accepts: {first}")))
            }
            Err(error) if is_refusal(&error) && first.is_permanent() && error.is_permanent() => {
                bail!(Rejected(error.to_string()))
            }
            Err(error) => bail!("{error}"),
        }
    }
}

/// 45x and 55x refuse the mail or a recipient. A refused password is 53x, and can be mended.
fn is_refusal(error: &lettre::transport::smtp::Error) -> bool {
    matches!(error.status(), Some(Code { category: Category::MailSystem, .. }))
}
