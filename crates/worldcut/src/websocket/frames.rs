//! Converts between a stream's bytes and WebSocket messages, in the caller's buffer.

use std::io::Cursor;
use std::ops::ControlFlow;

use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::error::{CapacityError, ProtocolError};
use tokio_tungstenite::tungstenite::protocol::Role;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// RFC 6455, section 5.5.
const MAX_CONTROL_BYTES: u64 = 125;

/// The opcode of a message's first frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageKind {
    /// The receiver has to check that it is UTF-8.
    Text,
    /// Any bytes.
    Binary,
    /// The receiver has to answer with a `Pong` of the same payload.
    Ping,
    /// It needs no answer.
    Pong,
    /// The payload is empty, or starts with a status code.
    Close,
}

/// Appends a whole message that an endpoint with `role` sends.
pub fn append_frame(frames: &mut Vec<u8>, role: Role, kind: MessageKind, payload: &[u8]) {
    let opcode = match kind {
        MessageKind::Text => OpCode::Data(Data::Text),
        MessageKind::Binary => OpCode::Data(Data::Binary),
        MessageKind::Ping => OpCode::Control(Control::Ping),
        MessageKind::Pong => OpCode::Control(Control::Pong),
        MessageKind::Close => OpCode::Control(Control::Close),
    };
    let mask = (role == Role::Client).then(rand::random);
    let header = FrameHeader { opcode, mask, ..FrameHeader::default() };
    header.format(payload.len() as u64, frames).expect("a Vec takes every write");
    let start = frames.len();
    frames.extend_from_slice(payload);
    apply_mask(mask, &mut frames[start..]);
}

fn apply_mask(mask: Option<[u8; 4]>, payload: &mut [u8]) {
    let Some(mask) = mask else { return };
    let (words, rest) = payload.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

/// Splits the input of one stream into messages. It holds memory only within a message.
#[derive(Default)]
pub struct MessageReader(Option<Box<Remainder>>);

#[derive(Default)]
struct Remainder {
    /// The input after the last frame that has been handled.
    unread_bytes: Vec<u8>,
    /// A message whose final frame has not arrived.
    fragments: Option<(MessageKind, Vec<u8>)>,
}

impl MessageReader {
    /// Creates a reader whose input starts with `unread_bytes`.
    pub fn new(unread_bytes: Vec<u8>) -> Self {
        Self(Some(Box::new(Remainder { unread_bytes, fragments: None })))
    }

    /// Passes each message that `input` completes to `handle_message`, until that breaks. The next call
    /// continues after that message. `role` is the reader's own. An error ends the stream.
    pub fn read_messages<T>(
        &mut self,
        input: &mut [u8],
        (role, max_message_bytes): (Role, usize),
        mut handle_message: impl FnMut(MessageKind, &[u8]) -> ControlFlow<T>,
    ) -> Result<ControlFlow<T>, Error> {
        let mut remainder = self.0.take().map(|remainder| *remainder).unwrap_or_default();
        let Remainder { unread_bytes, fragments } = &mut remainder;
        let has_unread_bytes = !unread_bytes.is_empty();
        if has_unread_bytes {
            unread_bytes.extend_from_slice(input);
        }
        let bytes = if has_unread_bytes { &mut unread_bytes[..] } else { &mut *input };
        let (mut offset, mut flow) = (0, ControlFlow::Continue(()));
        while flow.is_continue() {
            let mut cursor = Cursor::new(&bytes[offset..]);
            let Some((header, length)) = FrameHeader::parse(&mut cursor)? else { break };
            let start = offset + cursor.position() as usize;
            let kind = check_header(&header, length, (role, max_message_bytes), fragments)?;
            let Some(payload) = bytes[start..].get_mut(..length as usize) else { break };
            offset = start + payload.len();
            apply_mask(header.mask, payload);
            if header.is_final && header.opcode != OpCode::Data(Data::Continue) {
                flow = handle_message(kind, payload);
                continue;
            }
            fragments.get_or_insert((kind, Vec::new())).1.extend_from_slice(payload);
            if let Some((kind, message)) = fragments.take_if(|_| header.is_final) {
                flow = handle_message(kind, &message);
            }
        }
        match has_unread_bytes {
            true => drop(unread_bytes.drain(..offset)),
            false => unread_bytes.extend_from_slice(&input[offset..]),
        }
        self.0 = (!unread_bytes.is_empty() || fragments.is_some()).then(|| Box::new(remainder));
        Ok(flow)
    }
}

/// Returns the kind of the message to which a frame with `header` and a payload of `length` belongs.
fn check_header(
    header: &FrameHeader,
    length: u64,
    (role, max_size): (Role, usize),
    fragments: &Option<(MessageKind, Vec<u8>)>,
) -> Result<MessageKind, Error> {
    let (is_control, is_masked) =
        (matches!(header.opcode, OpCode::Control(_)), header.mask.is_some());
    let kind = match (header.opcode, fragments) {
        _ if header.rsv1 || header.rsv2 || header.rsv3 => Err(ProtocolError::NonZeroReservedBits),
        _ if role == Role::Server && !is_masked => Err(ProtocolError::UnmaskedFrameFromClient),
        _ if role == Role::Client && is_masked => Err(ProtocolError::MaskedFrameFromServer),
        _ if is_control && !header.is_final => Err(ProtocolError::FragmentedControlFrame),
        _ if is_control && length > MAX_CONTROL_BYTES => Err(ProtocolError::ControlFrameTooBig),
        (OpCode::Control(Control::Ping), _) => return Ok(MessageKind::Ping),
        (OpCode::Control(Control::Pong), _) => return Ok(MessageKind::Pong),
        (OpCode::Control(Control::Close), _) => return Ok(MessageKind::Close),
        (OpCode::Data(Data::Text), None) => Ok(MessageKind::Text),
        (OpCode::Data(Data::Binary), None) => Ok(MessageKind::Binary),
        (OpCode::Data(Data::Continue), None) => Err(ProtocolError::UnexpectedContinueFrame),
        (OpCode::Data(Data::Continue), Some((kind, _))) => Ok(*kind),
        (OpCode::Data(data), Some(_)) => Err(ProtocolError::ExpectedFragment(data)),
        (opcode, _) => Err(ProtocolError::InvalidOpcode(opcode.into())),
    }?;
    let earlier_bytes = fragments.as_ref().map_or(0, |(_, message)| message.len());
    let size = usize::try_from(length).unwrap_or(usize::MAX).saturating_add(earlier_bytes);
    match size > max_size {
        true => Err(CapacityError::MessageTooLong { size, max_size }.into()),
        false => Ok(kind),
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64;
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;
    use tokio_tungstenite::tungstenite::protocol::{Message, WebSocket};

    use super::*;

    const MAX_MESSAGE_BYTES: usize = 600;
    type Messages = Vec<(MessageKind, Vec<u8>)>;

    /// Reads `bytes` in random parts, and interrupts the reader after random messages.
    fn read_in_parts(mut bytes: &[u8], role: Role, rng: &mut Pcg64) -> Result<Messages, Error> {
        let (mut reader, mut messages, mut was_interrupted) =
            (MessageReader::default(), vec![], false);
        while !bytes.is_empty() || was_interrupted {
            let part = bytes.split_off(..rng.random_range(0..400).min(bytes.len())).unwrap();
            let flow =
                reader.read_messages(&mut part.to_vec(), (role, MAX_MESSAGE_BYTES), |kind, it| {
                    messages.push((kind, it.to_vec()));
                    if rng.random() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                });
            was_interrupted = flow?.is_break();
        }
        Ok(messages)
    }

    /// Returns what the library sends for random messages, some of them in fragments around a ping.
    fn generate_stream(role: Role, rng: &mut Pcg64) -> (Vec<u8>, Messages) {
        let mut socket = WebSocket::from_raw_socket(Cursor::new(Vec::new()), role, None);
        let mut messages = Vec::new();
        for _ in 0..20 {
            let length = rng.random_range(0..=MAX_MESSAGE_BYTES);
            let payload = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            if rng.random() {
                socket.send(Message::binary(payload.clone())).unwrap();
            } else {
                let (first, last) = payload.split_at(rng.random_range(0..=length));
                let build_fragment = |part: &[u8], data, is_final| {
                    Message::Frame(Frame::message(part.to_vec(), OpCode::Data(data), is_final))
                };
                socket.send(build_fragment(first, Data::Binary, false)).unwrap();
                socket.send(Message::Ping(vec![7].into())).unwrap();
                socket.send(build_fragment(last, Data::Continue, true)).unwrap();
                messages.push((MessageKind::Ping, vec![7]));
            }
            messages.push((MessageKind::Binary, payload));
        }
        (socket.into_inner().into_inner(), messages)
    }

    #[test]
    fn the_messages_of_the_library_survive_any_split_and_corrupt_ones_cause_no_panic() {
        for seed in 0..400 {
            let mut rng = Pcg64::seed_from_u64(seed);
            let [sender, receiver] = if seed % 2 == 0 {
                [Role::Client, Role::Server]
            } else {
                [Role::Server, Role::Client]
            };
            let (mut bytes, expected) = generate_stream(sender, &mut rng);
            assert_eq!(read_in_parts(&bytes, receiver, &mut rng).unwrap(), expected, "seed {seed}");
            for _ in 0..200 {
                let index = rng.random_range(0..bytes.len());
                bytes[index] = rng.random();
            }
            let messages = read_in_parts(&bytes, receiver, &mut rng).unwrap_or_default();
            assert!(messages.iter().all(|(_, payload)| payload.len() <= MAX_MESSAGE_BYTES));
        }
    }

    #[test]
    fn the_library_reads_the_frames_of_both_roles() {
        for (sender, receiver) in [(Role::Client, Role::Server), (Role::Server, Role::Client)] {
            for length in [0, 3, 125, 126, 70_001] {
                let (text, mut frames) =
                    ("abcdefg".repeat(10_001)[..length].to_owned(), Vec::new());
                append_frame(&mut frames, sender, MessageKind::Text, text.as_bytes());
                let mut socket = WebSocket::from_raw_socket(Cursor::new(frames), receiver, None);
                assert_eq!(socket.read().unwrap(), Message::text(text));
            }
        }
    }

    #[test]
    fn an_invalid_header_is_refused_before_its_payload_arrives() {
        let first_fragment = [&[0x01, 0xfe, 2, 0][..], &[0; 4 + 512]].concat();
        for (prefix, header, expected) in [
            (&[][..], &[0x81, 0x05][..], "unmasked"),
            (&[], &[0xc1, 0x85], "Reserved bits"),
            (&[], &[0x83, 0x85], "invalid opcode"),
            (&[], &[0x09, 0x85], "Fragmented control"),
            (&[], &[0x89, 0xfe, 0, 126], "too big"),
            (&[], &[0x80, 0x85], "nothing to continue"),
            (&[], &[0x81, 0xff, 255, 255, 255, 255, 255, 255, 255, 255], "too long"),
            (&first_fragment, &[0x81, 0x85], "waiting for more fragments"),
            (&first_fragment, &[0x80, 0xe4], "too long"),
        ] {
            let bytes = [prefix, header, &[0; 4]].concat();
            let error =
                read_in_parts(&bytes, Role::Server, &mut Pcg64::seed_from_u64(1)).unwrap_err();
            assert!(error.to_string().contains(expected), "expected {expected}, found {error}");
        }
    }
}
