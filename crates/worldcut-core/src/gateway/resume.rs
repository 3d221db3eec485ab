//! The text form of [`Resume`]. It needs no signature: a client that alters it affects only the
//! sessions of its own actor.

use crate::protocol::session::{ConnectionId, Resume};

pub(super) fn encode_resume(Resume { created, connection, generation }: Resume) -> String {
    let [created, connection] =
        [created, connection].map(|id| format!("{}.{}", id.term, id.counter));
    format!("{created}.{connection}.{generation}")
}

pub(super) fn decode_resume(text: &str) -> Option<Resume> {
    let numbers: Vec<u64> = text.splitn(5, '.').map(|n| n.parse().ok()).collect::<Option<_>>()?;
    let [created_term, created_counter, term, counter, generation] = numbers[..] else {
        return None;
    };
    Some(Resume {
        created: ConnectionId { term: created_term, counter: created_counter },
        connection: ConnectionId { term, counter },
        generation: generation.try_into().ok()?,
    })
}
