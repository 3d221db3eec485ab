//! Inputs: a client's frequent commands, such as movement, of which only the newest matters.

use serde::de::DeserializeOwned;
use worldcut_protocol::quarantine::HandlerId;

use super::handlers::{ActionHandler, split_kind};
use super::{Context, Error, Game, Result};

impl Game {
    /// Registers an input that any client can send as `{"kind": name, ...}`. The other fields
    /// deserialize into `I`, and the handler runs on the client's actor.
    ///
    /// An input has no result, and is skipped if a later one overtakes it. It runs at most once. A
    /// handler that moves, mints or destroys assets fails with `forbidden`, and has no effect.
    pub fn add_input<I: DeserializeOwned>(
        &mut self,
        name: &'static str,
        handler: impl Fn(&mut Context, I) -> Result<()> + Send + Sync + 'static,
    ) {
        let tag = self.reserve_handler_name(format!("input:{name}"));
        let handler: ActionHandler = Box::new(move |context, fields| {
            let handler_id = HandlerId { object: context.id, tag };
            context.executor.check_quarantine(handler_id).map_err(|error| {
                Error::new(error.code, format!("the {name} input of {} is quarantined", context.id))
            })?;
            context.call_game(tag, |context| {
                let input = fields.parse_action().map_err(|error| {
                    Error::new(Error::INVALID_ACTION, format!("invalid {name} input: {error}"))
                })?;
                handler(context, input)?;
                if context.executor.staging.changes_assets() {
                    let message = format!("the {name} input moves, mints or destroys assets");
                    return Err(Error::new(Error::FORBIDDEN, message));
                }
                Ok(())
            })
        });
        self.inputs.insert(name, handler);
    }

    /// Returns the [`HandlerId::tag`] of game code that has a `name` and no stored type.
    pub(super) fn reserve_handler_name(&mut self, name: String) -> u32 {
        let tag = HandlerId::compute_tick_tag(&name);
        if let Some(other) = self.handler_names.insert(tag, name.clone()) {
            panic!("{name} is registered twice: {other} has its tag {tag}");
        }
        tag
    }

    pub(crate) fn run_input(&self, context: &mut Context, json: &[u8]) -> Result<()> {
        let (handler, fields) = split_kind(&self.inputs, "input", json)?;
        handler(context, fields)
    }
}
