//! Builds an index in short steps, after a patch has added or changed it.

use std::cell::RefCell;
use std::collections::BTreeMap;

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::RowKey;

use super::tree::TreeWriter;
use super::{IndexType, State};
use crate::api::{Context, Error, Origin, Result, Sender};
use crate::world::{Dispatcher, Invocation};

/// The most rows that one tick of a server adds to indexes or removes from them.
const TICK_ROW_COUNT: usize = 2_048;

/// The unbuilt indexes, by object and tag. It is not saved: the headers have the progress, and the
/// next read repeats the request.
#[derive(Default)]
pub(crate) struct IndexBuilds {
    /// Those that handlers have found, and whether each must start over.
    requests: RefCell<BTreeMap<(ObjectId, u32), (IndexType, bool)>>,
    /// Those whose last step has failed, and why.
    pub(super) errors: BTreeMap<(ObjectId, u32), Error>,
}

impl IndexBuilds {
    pub(super) fn request_build(&self, object: ObjectId, index: IndexType, is_stale: bool) {
        self.requests.borrow_mut().entry((object, index.tag)).or_insert((index, false)).1 |=
            is_stale;
    }
}

impl Dispatcher<'_> {
    /// Spends what remains of the server's budget for this tick on the shard's requested builds.
    pub(crate) fn continue_index_builds(&mut self) {
        if self.executor.index_build_usage.0 != self.executor.tick {
            self.executor.index_build_usage = (self.executor.tick, 0);
        }
        while self.executor.index_build_usage.1 < TICK_ROW_COUNT
            && let Some(((object, tag), (index, is_stale))) =
                self.shard.index_builds.requests.get_mut().pop_first()
        {
            let slot = self.shard.table.find_object(object);
            let Some(slot) = slot.filter(|_| self.shard.residency.is_resident(object)) else {
                continue;
            };
            let invocation = Invocation::new(slot, Sender::Timer, Origin::Discard);
            let result = self.execute_handler(invocation, |context| {
                context.call_game(tag, |context| context.advance_build(&index, is_stale))
            });
            self.executor.index_build_usage.1 += 1;
            let (meter, tick) = (&mut self.executor.process.handler_meter, self.executor.tick);
            self.shard.index_builds.errors.remove(&(object, tag));
            match result {
                Ok(State::Ready) => {}
                Ok(_) => self.shard.index_builds.request_build(object, index, false),
                Err(error) => {
                    if meter.admit_log_line(tag, "index build", tick) {
                        tracing::warn!(%object, tag, %error, "an index cannot be built");
                    }
                    self.shard.index_builds.errors.insert((object, tag), error);
                }
            }
        }
    }
}

impl Context<'_> {
    /// Runs one step of a build, and returns the new state of `index`.
    fn advance_build(&mut self, index: &IndexType, is_stale: bool) -> Result<State> {
        self.executor.staging.is_exempt_from_limits = true;
        let header =
            self.read_header(index).filter(|it| it.versions == index.versions && !is_stale);
        let mut header = header.unwrap_or(index.create_header(State::Clearing));
        let (row_tag, component_tag) = (index.get_row_tag(), index.get_component_row_tag());
        while header.state != State::Ready && self.executor.index_build_usage.1 < TICK_ROW_COUNT {
            self.executor.index_build_usage.1 += 1;
            let State::Building(last_key) = header.state else {
                match self.read_next_row(row_tag, Some(0)) {
                    Some((node, _)) => self.remove_row(RowKey::new(row_tag, node)),
                    None => header = index.create_header(State::Building(None)),
                }
                continue;
            };
            let Some((key, row)) = self.read_next_row(component_tag, last_key) else {
                header.state = State::Ready;
                break;
            };
            let entry = (index.encode_entry)(key, row)?;
            let mut writer = TreeWriter { context: self, row_tag, tree: &mut header.tree };
            header.state = match entry.map_or(Ok(()), |entry| writer.insert_entry(&entry)) {
                Ok(()) => State::Building(Some(key)),
                Err(_) => State::Clearing,
            };
        }
        self.write_header(index, header);
        Ok(header.state)
    }
}
