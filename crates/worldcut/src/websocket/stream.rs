//! A non-blocking TCP stream, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;

use mio::net::TcpStream;
use rustls::Connection;

/// Reads and writes fail with [`ErrorKind::WouldBlock`] until a [`super::Poller`] has an event.
pub struct Stream {
    socket: Socket,
    tls: Option<Box<Connection>>,
}

/// Omits the system call of a read that would find nothing.
struct Socket {
    tcp: TcpStream,
    /// No read has emptied the socket since its last event.
    may_have_input: bool,
    /// The end of the input follows the last bytes without a further event.
    has_peer_closed: bool,
}

impl Stream {
    /// Takes `tcp` out of its runtime. The handshake of `tls` must have finished.
    pub fn new(tcp: tokio::net::TcpStream, tls: Option<Connection>) -> io::Result<Self> {
        let tcp = TcpStream::from_std(tcp.into_std()?);
        let socket = Socket { tcp, may_have_input: true, has_peer_closed: false };
        Ok(Self { socket, tls: tls.map(Box::new) })
    }

    pub(super) fn get_socket(&mut self) -> &mut TcpStream {
        &mut self.socket.tcp
    }

    /// Records an event of [`super::Poller::take_events`].
    pub fn set_ready(&mut self, has_peer_closed: bool) {
        self.socket.may_have_input = true;
        self.socket.has_peer_closed |= has_peer_closed;
    }

    /// Ends the output. After [`ErrorKind::WouldBlock`], call it again.
    pub fn shut_down(&mut self) -> io::Result<()> {
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        self.flush()?;
        self.socket.tcp.shutdown(Shutdown::Write)
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !std::mem::take(&mut self.may_have_input) {
            return Err(ErrorKind::WouldBlock.into());
        }
        let byte_count = self.tcp.read(buffer)?;
        self.may_have_input = self.has_peer_closed || [0, buffer.len()].contains(&byte_count);
        Ok(byte_count)
    }
}

/// It has no `write_vectored`, because `writev` passes through the file layer before the socket.
impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.tcp.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
        loop {
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
            tls.read_tls(&mut self.socket)?;
            tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match &mut self.tls {
            Some(tls) => tls.writer().write(bytes),
            None => self.socket.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            if tls.write_tls(&mut self.socket)? == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rustls::crypto::aws_lc_rs::default_provider;
    use rustls::{ClientConfig, RootCertStore, ServerConfig};
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::super::{BufferedStream, Poller};
    use super::*;

    async fn connect_streams(has_tls: bool) -> [Stream; 2] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let server = listener.accept().await.unwrap().0;
        if !has_tls {
            return [client, server].map(|tcp| Stream::new(tcp, None).unwrap());
        }
        let identity = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let (provider, mut roots) = (Arc::new(default_provider()), RootCertStore::empty());
        roots.add(identity.cert.der().clone()).unwrap();
        let client_config = (ClientConfig::builder_with_provider(provider.clone()))
            .with_safe_default_protocol_versions()
            .map(|builder| builder.with_root_certificates(roots).with_no_client_auth());
        let key = identity.signing_key.serialize_der().try_into().unwrap();
        let server_config = (ServerConfig::builder_with_provider(provider))
            .with_safe_default_protocol_versions()
            .and_then(|it| {
                it.with_no_client_auth().with_single_cert(vec![identity.cert.into()], key)
            });
        let connector = TlsConnector::from(Arc::new(client_config.unwrap()));
        let acceptor = TlsAcceptor::from(Arc::new(server_config.unwrap()));
        let name = "localhost".try_into().unwrap();
        let (client, server) =
            tokio::join!(connector.connect(name, client), acceptor.accept(server));
        let (client, server) = (client.unwrap().into_inner(), server.unwrap().into_inner());
        [(client.0, client.1.into()), (server.0, server.1.into())]
            .map(|(tcp, tls)| Stream::new(tcp, Some(tls)).unwrap())
    }

    /// The small output ends within one event, and the large one fills the socket's buffers.
    #[tokio::test]
    async fn every_byte_and_the_end_of_the_input_have_an_event() {
        for (has_tls, byte_count) in [(false, 10), (true, 10), (false, 16 << 20), (true, 16 << 20)]
        {
            let (mut poller, registry) = Poller::new().unwrap();
            let [mut reader, mut writer] = connect_streams(has_tls).await;
            registry.add_stream(0, &mut reader).unwrap();
            registry.add_stream(1, &mut writer).unwrap();
            let expected = Vec::from_iter((0..byte_count).map(|index: u32| (index % 251) as u8));
            let (mut writer, mut received) = (BufferedStream::new(Some(writer)), Vec::new());
            writer.write_bytes(&expected);
            let mut is_sent = false;
            while let Err(error) = reader.read_to_end(&mut received) {
                assert_eq!(error.kind(), ErrorKind::WouldBlock);
                is_sent = is_sent
                    || writer.send_backlog().is_ok()
                        && writer.stream.as_mut().unwrap().shut_down().is_ok();
                poller.wait_for_events().await;
                poller.take_events(|key, has_peer_closed| {
                    if key == 0 {
                        reader.set_ready(has_peer_closed);
                    }
                });
            }
            assert!(received == expected, "has_tls = {has_tls}: {} bytes", received.len());
        }
    }
}
