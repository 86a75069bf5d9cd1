//! Sockets to listen on. On `[::]` they take IPv4 as well, whatever `net.ipv6.bindv6only` says.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use socket2::{Domain, Socket, Type};

/// Non-blocking, and not bound yet.
pub fn socket_for(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

/// Non-blocking.
pub fn udp(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = socket_for(address, Type::DGRAM)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}
