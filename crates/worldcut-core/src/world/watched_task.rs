//! Work that the server cannot interrupt. From its first game code to its end, the watchdog sees one
//! run of a handler, so neither a commit nor a sequence of handlers escapes the timeout.

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::quarantine::HandlerId;

use super::Dispatcher;

#[derive(Default)]
pub(crate) struct WatchedTask {
    /// The handler to report while no other game code runs, as during the commit.
    pub owner: Option<HandlerId>,
    /// What stands for the object of its handlers, in reports and in quarantines.
    pub object: Option<ObjectId>,
}

impl Dispatcher<'_> {
    /// Runs `work` as a [`WatchedTask`], or as part of the one that is under way.
    #[inline]
    pub(super) fn watch_task<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let is_nested = self.executor.watched_task.is_some();
        self.executor.watched_task.get_or_insert_with(WatchedTask::default);
        let result = work(self);
        if !is_nested {
            self.executor.watched_task = None;
            self.executor.process.tracker.leave_handler();
        }
        result
    }
}
