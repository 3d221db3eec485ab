//! The text form of [`Resume`]. It needs no signature: a client that alters it affects only the
//! sessions of its own actor.

use crate::protocol::session::{ConnectionId, Resume};

pub(super) fn encode_resume(resume: Resume) -> String {
    let Resume { created, connection, generation, history } = resume;
    let [created, connection] =
        [created, connection].map(|id| format!("{}.{}", id.term, id.counter));
    let history = history.map(|id| format!("-{id}")).unwrap_or_default();
    format!("{created}.{connection}.{generation}{history}")
}

pub(super) fn decode_resume(text: &str) -> Option<Resume> {
    let (text, history) = match text.split_once('-') {
        Some((text, history)) => (text, Some(history.parse().ok()?)),
        None => (text, None),
    };
    let numbers: Vec<u64> = text.splitn(5, '.').map(|n| n.parse().ok()).collect::<Option<_>>()?;
    let [created_term, created_counter, term, counter, generation] = numbers[..] else {
        return None;
    };
    Some(Resume {
        created: ConnectionId { term: created_term, counter: created_counter },
        connection: ConnectionId { term, counter },
        generation: generation.try_into().ok()?,
        history,
    })
}
