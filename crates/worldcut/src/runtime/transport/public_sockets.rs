//! Listens on every local address of a name, since a client may have a route to only one of them.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use futures_util::future::select_all;
use tokio::net::{TcpListener, TcpStream};

use super::connection::bind_address;

/// It has at least one socket.
pub(crate) struct PublicSockets(Vec<TcpListener>);

impl From<TcpListener> for PublicSockets {
    fn from(listener: TcpListener) -> Self {
        Self(vec![listener])
    }
}

impl PublicSockets {
    /// Fails only for the first of `addresses`. The others may belong to other hosts.
    pub(super) fn bind(addresses: impl IntoIterator<Item = SocketAddr>) -> io::Result<Self> {
        let (mut sockets, mut seen) = (Vec::new(), Vec::new());
        for address in addresses {
            if seen.contains(&address) {
                continue;
            }
            seen.push(address);
            match bind_address(address) {
                Ok(socket) => sockets.push(socket),
                Err(error) if sockets.is_empty() => return Err(error),
                Err(error) => tracing::warn!("cannot listen for clients on {address}: {error}"),
            }
        }
        match sockets.is_empty() {
            true => Err(ErrorKind::AddrNotAvailable.into()),
            false => Ok(Self(sockets)),
        }
    }

    pub(crate) async fn accept_stream(&self) -> io::Result<TcpStream> {
        // With a fixed order, a flood on one address would keep the clients of the others waiting.
        let (earlier, later) = self.0.split_at(rand::random_range(0..self.0.len()));
        let accepts = later.iter().chain(earlier).map(|socket| Box::pin(socket.accept()));
        select_all(accepts).await.0.map(|(stream, _)| stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn every_local_address_accepts_clients_and_an_unusable_one_is_skipped() {
        let occupant = TcpListener::bind("127.0.0.3:0").await.unwrap();
        let occupied = occupant.local_addr().unwrap().to_string();
        let addresses = ["127.0.0.1:0", &occupied, "127.0.0.1:0", "127.0.0.2:0"];
        let sockets = PublicSockets::bind(addresses.map(|it| it.parse().unwrap())).unwrap();
        let actual = Vec::from_iter(sockets.0.iter().map(|it| it.local_addr().unwrap()));
        assert_eq!(
            Vec::from_iter(actual.iter().map(|it| it.ip().to_string())),
            ["127.0.0.1", "127.0.0.2"]
        );
        for address in actual {
            let _client = TcpStream::connect(address).await.unwrap();
            assert_eq!(sockets.accept_stream().await.unwrap().local_addr().unwrap(), address);
        }
    }
}
