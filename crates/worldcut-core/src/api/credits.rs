//! Tells an object about a credit, after the engine has paid it in.
//!
//! The message is a timer that starts in the credit's own commit. It therefore runs exactly once, and
//! no handler can refuse or delay the assets.

use serde::{Deserialize, Serialize};
use worldcut_protocol::rows::AttachedAssets;

use super::{Context, Currency, Game, ItemId, MAX_TAG, Message, Result, Stored};

/// What one credit has added to the main pocket. See [`Game::add_credit_handler`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Message)]
#[worldcut(tag = MAX_TAG + 130, crate = super)]
pub struct Credit {
    /// Each currency and its amount.
    pub amounts: Vec<(Currency, u64)>,
    /// The items, which an earlier handler may already have passed on.
    pub items: Vec<ItemId>,
}

impl Game {
    /// Registers what runs on an object of `kind` in the tick after each credit: that of
    /// [`Context::credit_assets`], or assets that return from a [`Context::send`]. The assets are
    /// already in the main pocket, and stay there if the handler fails.
    pub fn add_credit_handler(
        &mut self,
        kind: &'static str,
        handler: impl Fn(&mut Context, Credit) -> Result<()> + Send + Sync + 'static,
    ) {
        self.has_credit_handlers = true;
        self.add_handler(kind, move |context, credit: Credit| {
            // Any handler can send this type, and only the engine's timer reports a real credit.
            if context.get_sender() == super::Sender::Timer {
                handler(context, credit)?;
            }
            // Like a tick handler, it may have made any number of steps, whose replies nobody awaits.
            context.executor.staging.step_count = 0;
            context.reply(())
        });
    }
}

impl Context<'_> {
    pub(crate) fn report_credit(&mut self, attached: &AttachedAssets) {
        if self.game.has_credit_handlers
            && self.game.has_handler(Credit::TAG, Some(self.get_kind()))
        {
            let items = attached.items.iter().map(|(item, _)| *item).collect();
            self.start_timer(0, Credit { amounts: attached.amounts.to_vec(), items });
        }
    }
}
