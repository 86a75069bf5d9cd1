//! Any other webhook: the message as JSON, or as a Jinja template renders it.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use floodwatch_config::read_text;
use floodwatch_model::time::UnixMs;
use hyper::header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue};
use minijinja::filters::urlencode;
use minijinja::{AutoEscape, Environment, UndefinedBehavior, Value};

use super::Rejected;
use super::web::Web;
use crate::notify::notice::{Message, Step};
use crate::rules::notify::TemplateKeys;

const NAME: &str = "template_file";
const FORM: AutoEscape = AutoEscape::Custom("form");

pub struct Template {
    web: Web,
    headers: HeaderMap,
    is_json: bool,
    environment: Option<Environment<'static>>,
}

impl Template {
    /// Finds a template's mistakes now, and not at the first flood.
    pub fn new(keys: TemplateKeys, folder: &Path) -> Result<Self> {
        let mut headers =
            HeaderMap::from_iter([(CONTENT_TYPE, HeaderValue::from_static("application/json"))]);
        for (name, value) in &keys.headers {
            let header = HeaderName::try_from(name).ok().zip(HeaderValue::try_from(value).ok());
            let (name, value) =
                header.with_context(|| format!("headers.{name} is not a header of one line"))?;
            if let Some(url) = keys.url.as_ref().filter(|_| name != CONTENT_TYPE) {
                Web::check_is_private(url, "headers")?;
            }
            headers.insert(name, value);
        }
        let content_type = String::from_utf8_lossy(headers[CONTENT_TYPE].as_bytes()).to_lowercase();
        let escape = match content_type {
            _ if content_type.contains("json") => AutoEscape::Json,
            _ if content_type.contains("html") || content_type.contains("xml") => AutoEscape::Html,
            _ if content_type.contains("x-www-form-urlencoded") => FORM,
            _ => AutoEscape::None,
        };
        let is_json = escape == AutoEscape::Json;
        let environment = keys.template_file.map(|file| compile(&folder.join(file), escape)).transpose()?;
        let web = Web::new(keys.url, keys.token_file, keys.ca_file, folder)?;
        let template = Self { web, headers, is_json, environment };
        for event in [Step::Began, Step::Grew, Step::Mitigation, Step::Ended] {
            template.render(&Message::sample(event, UnixMs(0), ""))?;
        }
        Ok(template)
    }

    /// None if the template gives nothing for it.
    fn render(&self, message: &Message) -> Result<Option<String>> {
        let Some(environment) = &self.environment else { return Ok(Some(serde_json::to_string(message)?)) };
        let body = environment.get_template(NAME)?.render(serde_json::to_value(message)?)?;
        if body.trim().is_empty() {
            return Ok(None);
        }
        if self.is_json {
            let checked = serde_json::from_str::<serde::de::IgnoredAny>(&body);
            checked.context("the template gives no JSON (a value comes with its own quotes)")?;
        }
        Ok(Some(body))
    }

    pub async fn send(&self, message: &Message) -> Result<()> {
        match self.render(message).map_err(|error| anyhow!(Rejected(format!("{error:#}"))))? {
            Some(body) => self.web.post(self.headers.clone(), body).await.map(drop),
            None => Ok(()),
        }
    }
}

fn compile(path: &Path, escape: AutoEscape) -> Result<Environment<'static>> {
    let mut environment = Environment::new();
    environment.set_undefined_behavior(UndefinedBehavior::Strict);
    environment.set_auto_escape_callback(move |_| escape);
    if escape == FORM {
        // What a template encodes itself is not encoded again.
        environment.add_filter("urlencode", |value: &Value| urlencode(value).map(Value::from_safe_string));
        environment.set_formatter(|out, _, value| {
            let text = value.to_string();
            Ok(out.write_str(&if value.is_safe() { text } else { urlencode(&text.into())? })?)
        });
    }
    environment.add_template_owned(NAME, read_text(path)?)?;
    Ok(environment)
}
