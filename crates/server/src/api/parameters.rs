//! The query parameters that several searches take.

use floodwatch_model::groups::prefix_or_address;
use floodwatch_model::time::UnixMs;
use ipnet::IpNet;

use super::error::{Answer, Refusal};

pub fn prefix(text: &str) -> Answer<IpNet> {
    prefix_or_address(text).ok_or_else(|| refusal(text, "a prefix or an address, such as 203.0.113.0/24"))
}

pub fn period(since: Option<&str>, until: Option<&str>) -> Answer<(Option<UnixMs>, Option<UnixMs>)> {
    let (since, until) = (since.map(time).transpose()?, until.map(time).transpose()?);
    if until.is_some() && since > until {
        return Err(Refusal::bad_parameter("since is later than until"));
    }
    Ok((since, until))
}

fn time(text: &str) -> Answer<UnixMs> {
    let time = text.parse().ok().map(UnixMs).or_else(|| UnixMs::from_plain(text));
    time.ok_or_else(|| refusal(text, "a time: write Unix milliseconds, or one such as 2027-01-05T14:00:00Z"))
}

pub fn refusal(text: &str, wanted: &str) -> Refusal {
    Refusal::bad_parameter(format!("{text:?} is not {wanted}"))
}
