//! The bytes of an answer, however they have travelled.

use std::io;

use bytes::Bytes;
use floodwatch_copies::compression::{CODING, decompressed};
use floodwatch_copies::{HEADER, Key, merged};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use reqwest::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use reqwest::{RequestBuilder, Response};

/// Its answer must be read with [`text_of`].
pub fn taking_compression(request: RequestBuilder) -> RequestBuilder {
    request.header(ACCEPT_ENCODING, CODING)
}

/// The server chooses whether to send copies, and whether to compress.
pub async fn text_of(response: Response) -> io::Result<BoxStream<'static, io::Result<Bytes>>> {
    let key = response.headers().get(HEADER).and_then(|key| Key::parse(key.as_bytes()));
    let is_compressed = response.headers().get(CONTENT_ENCODING).is_some_and(|coding| coding == CODING);
    let (copies, body) = (key.zip(response.remote_addr()), response.bytes_stream().map_err(io::Error::other));
    let body = match copies {
        Some((key, server)) => merged(body, key, server).await?.boxed(),
        None => body.boxed(),
    };
    Ok(if is_compressed { decompressed(body)?.boxed() } else { body })
}
