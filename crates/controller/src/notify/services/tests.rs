//! One channel and a mock of its service.

use axum::Router;
use axum::http::{StatusCode, Uri};
use floodwatch_model::time::UnixMs;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use super::*;
use crate::output::Webhook;
use crate::rules::Hook;

fn channels(keys: &str, folder: &Path) -> Vec<Channel> {
    let settings = NotifySettings::parse(toml::from_str(keys).unwrap()).unwrap();
    Channel::all(&settings, folder, "", Duration::from_secs(60)).unwrap()
}

async fn send(keys: &str, folder: &Path, title: &str) -> Result<(), Failure> {
    let message = Message { title: title.into(), ..Message::sample(Step::Began, UnixMs(0), "") };
    channels(keys, folder)[0].send(&message).await
}

async fn serve(router: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

/// Each recipient's name is the code that it is answered with. Returns the recipients of each mail that it takes.
async fn serve_mail() -> (u16, mpsc::UnboundedReceiver<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (port, (mails, taken)) = (listener.local_addr().unwrap().port(), mpsc::unbounded_channel());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (reader, mut writer) = stream.into_split();
            let (mut lines, mut accepted, mut in_mail) = (BufReader::new(reader).lines(), Vec::new(), false);
            writer.write_all(b"220 mock\r\n").await.unwrap();
            while let Ok(Some(line)) = lines.next_line().await {
                let code = match line.as_str() {
                    "." => {
                        in_mail = false;
                        mails.send(accepted.clone()).unwrap();
                        "250"
                    }
                    _ if in_mail => continue,
                    "DATA" => {
                        in_mail = true;
                        "354"
                    }
                    "QUIT" => "221",
                    _ => line.strip_prefix("RCPT TO:<").map_or("250", |recipient| {
                        accepted.extend(recipient.starts_with('2').then(|| recipient[..3].to_owned()));
                        &recipient[..3]
                    }),
                };
                _ = writer.write_all(format!("{code} mock\r\n").as_bytes()).await;
            }
        }
    });
    (port, taken)
}

#[tokio::test]
async fn an_answer_that_echoes_the_url_is_not_quoted() {
    for status in [StatusCode::BAD_REQUEST, StatusCode::NOT_FOUND, StatusCode::BAD_GATEWAY] {
        let echo = move |uri: Uri| async move { (status, format!("Cannot POST {uri}")) };
        let url = format!("{}/hooks/SECRET?sig=SECRET", serve(Router::new().fallback(echo)).await);
        let (expected, folder) = (format!("the answer was {status}"), Path::new(""));
        for kind in ["slack", "teams", "webhook"] {
            let failure = send(&format!("kind = '{kind}'\nurl = '{url}'"), folder, "").await.unwrap_err();
            assert_eq!(failure.why, expected);
        }
        // The webhook and Alertmanager outputs both post with this.
        let hook = Hook { url: url.parse().unwrap(), token_file: None, ca_file: None };
        let error = Webhook::new(&hook, folder).unwrap().post(&0, "key").await.unwrap_err();
        assert_eq!(format!("{error:#}"), expected);
    }
}

#[tokio::test]
async fn a_refused_recipient_is_reported_and_costs_the_others_nothing() {
    let cases = [
        ("550", Some(true)),
        ("250", None),
        ("450", Some(false)),
        ("504", Some(true)),
        ("530", Some(false)),
        ("251", None),
    ];
    let ((port, mut mails), to) = (serve_mail().await, cases.map(|(code, _)| format!("{code}@example.net")));
    let keys = format!(
        "kind = 'email'\ntls = 'none'\naddress = '127.0.0.1:{port}'\nfrom = 'a@example.net'\nto = {to:?}"
    );
    let (channels, message) = (channels(&keys, Path::new("")), Message::sample(Step::Began, UnixMs(0), ""));
    for (place, (code, is_final)) in cases.into_iter().enumerate() {
        assert_eq!(channels[place].send(&message).await.err().map(|own| own.is_final), is_final, "{code}");
        assert_eq!((mails.try_recv().ok(), mails.len()), (is_final.is_none().then(|| vec![code.into()]), 0));
    }
}

#[tokio::test]
async fn a_wrong_key_and_a_failure_inside_a_200_are_tried_again() {
    let wrapped =
        "Webhook message delivery failed with error: Microsoft Teams endpoint returned HTTP error 503";
    for answer in [(StatusCode::BAD_REQUEST, "Invalid routing key"), (StatusCode::OK, wrapped)] {
        let url = serve(Router::new().fallback(move || async move { answer })).await;
        assert!(
            !send(&format!("kind = 'teams'\nurl = '{url}'"), Path::new(""), "").await.unwrap_err().is_final
        );
    }
}

#[tokio::test]
async fn a_value_in_a_form_is_encoded_once_and_adds_no_field() {
    let (bodies, mut posted) = mpsc::unbounded_channel();
    let url =
        serve(Router::new().fallback(move |body: String| async move { bodies.send(body).unwrap() })).await;
    let keys = format!(
        "kind = 'webhook'\nurl = '{url}'\ntemplate_file = 'form'
        headers = {{ Content-Type = 'application/x-www-form-urlencoded; charset=utf-8' }}"
    );
    let folder = tempfile::tempdir().unwrap();
    for template in [
        "To=1&Body={{ title }}\n",
        "To=1&Body={{ title | urlencode }}",
        "To=1&Body={{ [title, ''] | join }}",
        "{{ {'To': 1} | urlencode }}&{{ {'Body': title} | urlencode }}",
        "{% set body %}Body={{ title }}{% endset %}To=1&{{ body }}",
    ] {
        std::fs::write(folder.path().join("form"), template).unwrap();
        send(&keys, folder.path(), "A&To=2 +é").await.unwrap();
        assert_eq!(posted.try_recv().unwrap(), "To=1&Body=A%26To%3D2%20%2B%C3%A9", "{template}");
    }
}
