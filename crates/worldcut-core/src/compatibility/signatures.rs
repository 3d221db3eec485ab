//! What a layout does not cover: the types of replies, and of components' keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Usage;

/// Each shard records those of the build that last ran it, so this is part of the archive format.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Signatures {
    /// By the tag of a request or a continuation: the tag of the reply that it sends.
    pub sent_replies: BTreeMap<u32, u32>,
    /// By the tag of a continuation: the tag of the reply that it receives.
    pub received_replies: BTreeMap<u32, u32>,
    /// By the tag and version of a component: the name of its key's type, if that is the engine's.
    /// A shard also keeps those of earlier builds.
    pub keys: BTreeMap<(u32, u16), String>,
}

impl Signatures {
    /// Describes how the reply of an unanswered request or continuation with `tag`, which a build
    /// with the `stored` signatures wrote, would have another type than its receiver expects.
    pub(super) fn find_reply_conflict(
        &self,
        stored: &Self,
        usage: Usage,
        tag: u32,
    ) -> Option<String> {
        let compare_replies = |verb: &str, old: &BTreeMap<u32, u32>, new: &BTreeMap<u32, u32>| {
            let (old, new) = (old.get(&tag)?, new.get(&tag)?);
            (old != new)
                .then(|| format!("the reply that it {verb} had tag {old} and now has {new}"))
        };
        let received =
            compare_replies("receives", &stored.received_replies, &self.received_replies);
        let received = received.filter(|_| usage == Usage::Continuation);
        received.or_else(|| compare_replies("sends", &stored.sent_replies, &self.sent_replies))
    }

    pub(super) fn find_key_conflict(&self, stored: &Self, id: (u32, u16)) -> Option<String> {
        let (old, new) = (stored.keys.get(&id)?, self.keys.get(&id)?);
        (old != new).then(|| format!("its key was {old} and is now {new}"))
    }
}
