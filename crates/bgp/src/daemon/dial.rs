//! Opens the TCP connection to a peer, with TCP MD5 (RFC 2385) and TTL security (RFC 5082) if they are set.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use floodwatch_routes::PeerSettings;
use nix::sys::socket::setsockopt;
use nix::{setsockopt_impl, sockopt_impl};
use socket2::{SockAddr, SockAddrStorage, SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream};

const TIMEOUT: Duration = Duration::from_secs(4);
/// Class selector 6, which routers give their own control traffic, and protect in a flood.
const NETWORK_CONTROL: u32 = 0xc0;
const MAX_TTL: u8 = 255;

/// Linux's `struct tcp_md5sig`.
#[repr(C)]
pub struct Md5Key {
    peer: SockAddrStorage,
    flags: u8,
    prefix_length: u8,
    length: u16,
    interface: i32,
    key: [u8; libc::TCP_MD5SIG_MAXKEYLEN],
}

sockopt_impl!(TcpMd5, SetOnly, libc::IPPROTO_TCP, libc::TCP_MD5SIG, Md5Key);
sockopt_impl!(MinTtl, SetOnly, libc::IPPROTO_IP, libc::IP_MINTTL, libc::c_int);
sockopt_impl!(MinHopCount, SetOnly, libc::IPPROTO_IPV6, libc::IPV6_MINHOPCOUNT, libc::c_int);

pub async fn dial(settings: PeerSettings) -> Result<TcpStream> {
    let socket = socket_for(&settings)?;
    let connected = tokio::time::timeout(TIMEOUT, socket.connect(settings.address)).await.ok();
    // A wrong password or TTL is dropped in silence, so it looks like a dead peer.
    Ok(connected
        .context("no answer: the peer is out of reach, or its MD5 password or TTL security differs")??)
}

fn socket_for(settings: &PeerSettings) -> Result<TcpSocket> {
    let is_ipv4 = settings.address.is_ipv4();
    let socket = if is_ipv4 { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_nodelay(true)?;
    let min_ttl =
        settings.ttl_security_hops.map_or(0, |hops| libc::c_int::from(MAX_TTL) + 1 - libc::c_int::from(hops));
    let options = SockRef::from(&socket);
    // With a hold time of 0 no KEEPALIVE shows that the peer has rebooted, and the kernel's buffer hides one that has
    // stopped reading (RFC 9687). TCP notices both.
    let hold_time = Duration::from_secs(settings.hold_time_s.into());
    options.set_tcp_keepalive(&TcpKeepalive::new().with_time(hold_time / 3).with_interval(hold_time / 3))?;
    options.set_tcp_user_timeout(Some(hold_time))?;
    if is_ipv4 {
        options.set_tos_v4(NETWORK_CONTROL)?;
        options.set_ttl_v4(MAX_TTL.into())?;
        setsockopt(&socket, MinTtl, &min_ttl)?;
    } else {
        options.set_tclass_v6(NETWORK_CONTROL)?;
        options.set_unicast_hops_v6(MAX_TTL.into())?;
        setsockopt(&socket, MinHopCount, &min_ttl)?;
    }
    if let Some(file) = &settings.md5_password_file {
        setsockopt(&socket, TcpMd5, &read_key(file, settings.address)?)
            .context("the kernel refuses TCP MD5")?;
    }
    if let Some(address) = settings.local_address {
        socket
            .bind((address, 0).into())
            .with_context(|| format!("cannot use the local address {address}"))?;
    }
    Ok(socket)
}

/// The file is read for each connection, so a new password needs no restart.
pub fn read_key(file: &Path, peer: SocketAddr) -> Result<Md5Key> {
    let text = floodwatch_config::read_text(file)?;
    let (password, mut key) = (text.trim(), [0; libc::TCP_MD5SIG_MAXKEYLEN]);
    ensure!(
        password.lines().count() == 1 && password.len() <= key.len(),
        "{} must hold one line with a password of 1 to {} bytes",
        file.display(),
        key.len()
    );
    key[..password.len()].copy_from_slice(password.as_bytes());
    let peer = SockAddr::from(peer).as_storage();
    Ok(Md5Key { peer, flags: 0, prefix_length: 0, length: password.len() as u16, interface: 0, key })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_file_is_read_as_editors_save_it() {
        let read = |contents: &str| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, contents).unwrap();
            let key = read_key(file.path(), "127.0.0.1:179".parse().unwrap()).ok()?;
            Some(key.key[..key.length.into()].to_vec())
        };
        for contents in ["two words", "two words\n", "\u{feff}two words \r\n\r\n"] {
            assert_eq!(read(contents).unwrap(), b"two words");
        }
        for contents in ["", "\n", "two\nlines", &"x".repeat(81)] {
            assert_eq!(read(contents), None);
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn tcp_gives_up_within_the_hold_time_on_a_peer_that_is_gone_or_does_not_read() {
    let socket = socket_for(&PeerSettings { hold_time_s: 9, ..crate::tests::settings() }).unwrap();
    let options = SockRef::from(&socket);
    assert!(options.keepalive().unwrap());
    assert_eq!(options.tcp_keepalive_time().unwrap(), Duration::from_secs(3));
    assert_eq!(options.tcp_user_timeout().unwrap(), Some(Duration::from_secs(9)));
}
