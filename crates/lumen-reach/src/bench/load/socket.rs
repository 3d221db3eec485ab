//! The socket of one connection, which its worker reads and writes without a task.

use std::io::{ErrorKind, Read};
use std::ops::ControlFlow;

use anyhow::{Result, bail};
use bytes::Bytes;
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::{Connector, MaybeTlsStream};
use worldcut::websocket::{BufferedStream, MessageKind, MessageReader, Stream, append_frame};
use worldcut_client::tcp::connect_websocket;

const HANDSHAKE_BUFFER_BYTES: usize = 1024;
/// More than a session's window of actions, with a resend of each.
const MAX_UNSENT_BYTES: usize = 8 << 20;

/// Performs the handshakes. A gateway sends no frame before `hello`, so the library has buffered none.
pub async fn connect_stream(url: &str, connector: Option<Connector>) -> Result<Stream> {
    Ok(match connect_websocket(url, HANDSHAKE_BUFFER_BYTES, connector).await?.into_inner() {
        MaybeTlsStream::Plain(tcp) => Stream::new(tcp.into_inner(), None)?,
        MaybeTlsStream::Rustls(stream) => {
            let (tcp, tls) = stream.into_inner();
            Stream::new(tcp.into_inner(), Some(tls.into()))?
        }
        _ => bail!("the connection to {url} uses an unknown TLS library"),
    })
}

/// Appends a client's text frame to `frames`.
pub fn append_text(frames: &mut Vec<u8>, text: &str) {
    append_frame(frames, Role::Client, MessageKind::Text, text.as_bytes());
}

pub struct Socket {
    output: BufferedStream<Stream>,
    messages: MessageReader,
}

impl Socket {
    /// Creates one that keeps its output until [`Self::set_stream`].
    pub fn new() -> Self {
        Self { output: BufferedStream::new(None), messages: MessageReader::default() }
    }

    pub fn set_stream(&mut self, stream: Stream) {
        self.output.stream = Some(stream);
    }

    /// A full backlog means that the gateway has stopped reading. That or a failed write ends the
    /// connection, and the next `sync` tells which actions were lost.
    pub fn send_frames(&mut self, frames: &[u8]) {
        if !frames.is_empty() && self.output.count_unsent_bytes() < MAX_UNSENT_BYTES {
            self.output.write_bytes(frames);
        }
    }

    /// Sends the backlog, and passes each frame that has arrived to `deliver`, or `None` if the
    /// connection has ended. `may_have_closed` is from the poller's event.
    pub fn exchange_frames(
        &mut self,
        may_have_closed: bool,
        buffer: &mut [u8],
        mut deliver: impl FnMut(Option<Bytes>),
    ) {
        // After a reset, the reads still return the gateway's last frames.
        _ = self.output.send_backlog();
        let Some(stream) = &mut self.output.stream else { return };
        stream.set_ready(may_have_closed);
        let mut pongs = Vec::new();
        loop {
            let input = match stream.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return self.send_frames(&pongs);
                }
                Ok(0) | Err(_) => break,
                Ok(byte_count) => &mut buffer[..byte_count],
            };
            let flow =
                self.messages.read_messages(input, (Role::Client, usize::MAX), |kind, payload| {
                    match kind {
                        MessageKind::Text | MessageKind::Binary => {
                            deliver(Some(Bytes::copy_from_slice(payload)))
                        }
                        MessageKind::Ping => {
                            append_frame(&mut pongs, Role::Client, MessageKind::Pong, payload)
                        }
                        MessageKind::Pong => {}
                        MessageKind::Close => return ControlFlow::Break(()),
                    }
                    ControlFlow::Continue(())
                });
            if !flow.is_ok_and(|flow| flow.is_continue()) {
                break;
            }
        }
        *self = Self::new();
        deliver(None);
    }
}
