//! Two kinds of recording. Both are little-endian.
//!
//! A *dump* has a record for each datagram: f64 seconds, u32 vantage, u32 length, and its bytes. A *tape* has
//! what the decoders made of a dump. It is a tenth of the size, and much faster to replay.

use std::collections::HashMap;
use std::io::{self, BufRead, Write};
use std::sync::Arc;
use std::time::Duration;

use floodwatch_flow::{Router, Scratch, TunnelEnds};
use floodwatch_model::names::VantageId;
use floodwatch_model::sample::{Delivery, Sample};
use floodwatch_model::time::Mono;

const V4: u128 = 0xffff << 32;
/// In a sample's flags: its address is not IPv4, or its weight is not the one before.
const IS_WIDE: u8 = 0x80;

/// Decodes a dump. `each` gets the time of arrival too.
pub fn read_dump(mut from: impl BufRead, mut each: impl FnMut(Mono, VantageId, &Delivery)) -> io::Result<()> {
    let (mut routers, mut scratch, mut datagram) = (HashMap::new(), Scratch::default(), Vec::new());
    let tunnels = Arc::new(TunnelEnds::default());
    while !from.fill_buf()?.is_empty() {
        let now =
            Duration::try_from_secs_f64(f64::from_le_bytes(take(&mut from)?)).map_err(io::Error::other)?;
        let vantage = VantageId(u32::from_le_bytes(take(&mut from)?));
        let length = u16::try_from(u32::from_le_bytes(take(&mut from)?)).map_err(io::Error::other)?;
        datagram.resize(length.into(), 0);
        from.read_exact(&mut datagram)?;
        let router = routers.entry(vantage).or_insert_with(|| Router::new(tunnels.clone()));
        // A collector only counts what it refuses.
        let _ = router.on_datagram(Mono(now), 0, &datagram, &mut scratch, |it| each(Mono(now), vantage, &it));
    }
    Ok(())
}

pub fn write(to: &mut impl Write, now: Mono, vantage: VantageId, delivery: &Delivery) -> io::Result<()> {
    let mut weight = delivery.samples.first().map_or(0, |sample| sample.weight);
    let count = (delivery.samples.len() as u32) << 1 | u32::from(delivery.is_slow);
    let millis = [now, delivery.from, delivery.to].map(|time| time.0.as_millis() as u32);
    for word in millis.into_iter().chain([vantage.0, weight, count]) {
        to.write_all(&word.to_le_bytes())?;
    }
    for sample in delivery.samples {
        let is_wide = sample.destination >> 32 << 32 != V4 || sample.weight != weight;
        to.write_all(&(sample.destination as u32).to_le_bytes())?;
        to.write_all(&sample.source_digest().to_le_bytes())?;
        for word in [sample.length, sample.source_port, sample.destination_port] {
            to.write_all(&word.to_le_bytes())?;
        }
        to.write_all(&[sample.protocol, sample.flags | if is_wide { IS_WIDE } else { 0 }])?;
        if is_wide {
            weight = sample.weight;
            to.write_all(&(sample.destination >> 32 << 32 | u128::from(weight)).to_le_bytes())?;
        }
    }
    Ok(())
}

pub fn read(mut from: impl BufRead, mut each: impl FnMut(Mono, VantageId, &Delivery)) -> io::Result<()> {
    let mut samples = Vec::new();
    while !from.fill_buf()?.is_empty() {
        let head: [u8; 24] = take(&mut from)?;
        let [now, start, end, vantage, mut weight, count] =
            std::array::from_fn(|word| u32::from_le_bytes(head.as_chunks().0[word]));
        samples.clear();
        for _ in 0..count >> 1 {
            let bytes: [u8; 16] = take(&mut from)?;
            let short = |word: usize| u16::from_le_bytes(bytes.as_chunks().0[word]);
            let mut high = V4;
            if bytes[15] & IS_WIDE != 0 {
                let wide = u128::from_le_bytes(take(&mut from)?);
                (high, weight) = (wide >> 32 << 32, wide as u32);
            }
            samples.push(Sample {
                destination: high | u128::from(u32::from_le_bytes(bytes.as_chunks().0[0])),
                source: Sample::ipv4(u32::from_le_bytes(bytes.as_chunks().0[1])),
                weight,
                length: short(4),
                source_port: short(5),
                destination_port: short(6),
                protocol: bytes[14],
                flags: bytes[15] & !IS_WIDE,
                ..Sample::default()
            });
        }
        let [now, from, to] = [now, start, end].map(|millis| Mono(Duration::from_millis(millis.into())));
        each(now, VantageId(vantage), &Delivery { from, to, samples: &samples, is_slow: count & 1 == 1 });
    }
    Ok(())
}

fn take<const N: usize>(from: &mut impl BufRead) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes)?;
    Ok(bytes)
}
