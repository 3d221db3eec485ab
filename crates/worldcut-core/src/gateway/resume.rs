//! The text form of [`Resume`]. A client that alters it affects only the sessions of its own actor,
//! so its signature proves only that the session was once admitted.

mod losses;

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::lineage::{MAX_ANCESTOR_COUNT, SnapshotRef, WorldId};
use worldcut_protocol::protocol::session::{ConnectionId, Resume};

pub(super) use self::losses::Losses;

pub(super) fn encode_resume(resume: Resume, ancestors: &[SnapshotRef]) -> String {
    let Resume { created, created_generation, connection, generation, history } = resume;
    let [created, connection] =
        [created, connection].map(|id| format!("{}.{}", id.term, id.counter));
    let created_generation = created_generation.map(|it| format!(".{it}")).unwrap_or_default();
    let history = history.map(|id| format!("-{id}")).unwrap_or_default();
    let ancestors = ancestors.iter().map(|it| format!("-{}.{:x}", it.history, it.epoch));
    let ancestors = String::from_iter(ancestors);
    format!("{created}.{connection}.{generation}{created_generation}{history}{ancestors}")
}

/// Returns the value, and the ancestors of its history.
pub(super) fn decode_resume(text: &str) -> Option<(Resume, Vec<SnapshotRef>)> {
    let mut fields = text.splitn(2 + MAX_ANCESTOR_COUNT, '-');
    let (text, history) = (fields.next()?, fields.next().map(str::parse).transpose().ok()?);
    let ancestors = fields.map(decode_ancestor).collect::<Option<_>>()?;
    let numbers: Vec<u64> = text.splitn(6, '.').map(|n| n.parse().ok()).collect::<Option<_>>()?;
    let [created_term, created_counter, term, counter, generation, ref rest @ ..] = numbers[..]
    else {
        return None;
    };
    let resume = Resume {
        created: ConnectionId { term: created_term, counter: created_counter },
        created_generation: rest.first().map(|it| (*it).try_into()).transpose().ok()?,
        connection: ConnectionId { term, counter },
        generation: generation.try_into().ok()?,
        history,
    };
    Some((resume, ancestors))
}

fn decode_ancestor(text: &str) -> Option<SnapshotRef> {
    let (history, epoch) = text.split_once('.')?;
    Some(SnapshotRef {
        history: history.parse().ok()?,
        epoch: u64::from_str_radix(epoch, 16).ok()?,
    })
}

/// Returns the end of each `resume` of one session. Its key is `world`, which is random, and which no
/// player learns.
pub(super) fn compute_signature(world: Option<WorldId>, actor: ObjectId, session: &str) -> String {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&world.map_or(0, |it| it.0).to_le_bytes()).update(&actor.0.to_le_bytes());
    format!(":{}", &hasher.update(session.as_bytes()).finalize().to_hex()[..16])
}

/// Appends what only gateways read. `moved_from` is that of a move, which the next move takes over.
pub(super) fn append_suffix(
    text: &str,
    losses: &Losses,
    moved_from: Option<ConnectionId>,
    signature: &str,
) -> String {
    let order = moved_from.map(|id| format!("~{}.{}", id.term, id.counter)).unwrap_or_default();
    format!("{text}{losses}{order}{signature}")
}

/// Returns the arguments of [`append_suffix`] but the signature, which earlier releases omit.
pub(super) fn split_suffix(text: &str) -> Option<(&str, Losses, Option<ConnectionId>)> {
    let text = text.split_once(':').map_or(text, |(text, _)| text);
    let (text, moved_from) = match text.split_once('~') {
        Some((text, order)) => (text, Some(decode_connection_id(order)?)),
        None => (text, None),
    };
    let (text, losses) = Losses::split_text(text)?;
    Some((text, losses, moved_from))
}

fn decode_connection_id(text: &str) -> Option<ConnectionId> {
    let (term, counter) = text.split_once('.')?;
    Some(ConnectionId { term: term.parse().ok()?, counter: counter.parse().ok()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_with_and_without_the_generation_of_the_session_survive_their_text_form() {
        for (text, expected) in [("2.7.2.9.4", None), ("2.7.2.9.4.3-000000000000000a", Some(3))] {
            let (resume, ancestors) = decode_resume(text).unwrap();
            assert_eq!((resume.generation, resume.created_generation), (4, expected));
            assert_eq!(encode_resume(resume, &ancestors), text);
        }
        assert_eq!(decode_resume("2.7.2.9.4.3.1"), None);
    }
}
