//! Lets a game run before its objects' cold rows have loaded.

use worldcut_protocol::archive::HotTags;
use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::tag;

use super::{Context, Error, Game, Message, Result, Zone};

impl Game {
    /// Lets a shard run as soon as its hot rows have loaded, although this game has systems. A game
    /// without any does so by default.
    ///
    /// The *hot* rows of an object are its kind, position, assets, timers and visible components, and
    /// every row of a zone's object. Messages, actions, timers and tick handlers wait for the other
    /// components and for blobs. A system cannot wait, so [`Zone::run_handler`] and
    /// [`Zone::set_positions`] fail with `not_resident` for a few seconds after a failover or a drain.
    pub fn allow_lazy_loading(&mut self) {
        self.has_allowed_lazy_loading = true;
    }

    /// Declares that the handlers, the action and the continuation of type `M` use only hot rows, so
    /// that its requests and replies never wait for an object to load.
    ///
    /// Such a handler fails with `internal` if it uses a blob or a component that is not visible, or
    /// if it migrates or destroys its object. It does so whether or not the object has loaded.
    pub fn declare_hot_handler<M: Message>(&mut self) {
        self.hot_handler_tags.insert(M::TAG);
    }

    pub(crate) fn allows_lazy_loading(&self) -> bool {
        self.has_allowed_lazy_loading
            || self.space_systems.is_empty() && !self.systems.iter().any(|it| it.is_from_game)
    }

    pub(crate) fn get_hot_tags(&self) -> HotTags {
        self.visible_tags.iter().map(|type_tag| tag::FIRST_COMPONENT + type_tag).collect()
    }

    /// Returns whether this build accepts any bytes under `type_tag`: it is that of a blob, and not of an index.
    pub(crate) fn is_opaque_type(&self, type_tag: u32) -> bool {
        self.types.get(&type_tag).is_some_and(|entry| entry.is_blob())
            && !self.indexes.values().flatten().any(|index| index.tag == type_tag)
    }

    #[inline]
    pub(crate) fn is_hot_handler(&self, handler_tag: u32) -> bool {
        self.hot_handler_tags.contains(&handler_tag)
    }
}

impl Zone<'_> {
    /// Like [`Zone::run_handler`], but never fails with `not_resident`. `handler` has the limits of
    /// [`Game::declare_hot_handler`].
    pub fn run_hot_handler<T>(
        &mut self,
        object: ObjectId,
        handler: impl FnOnce(&mut Context) -> Result<T>,
    ) -> Result<T> {
        self.dispatcher.run_handler(object, |context| context.restrict_to_hot_rows(handler))
    }
}

impl Context<'_> {
    /// Runs `handler` with access to hot rows only.
    pub(super) fn restrict_to_hot_rows<T>(
        &mut self,
        handler: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let staging = &mut self.executor.staging;
        staging.has_run_hot_handler = true;
        let was_restricted = std::mem::replace(&mut staging.is_hot_only, true);
        // The initializer of a keyed object has used the same buffer, and may have staged a migration.
        let earlier_target = staging.migration_target;
        let result = handler(self);
        let staging = &mut self.executor.staging;
        // That initializer lifts the restriction for itself.
        let is_restricted = std::mem::replace(&mut staging.is_hot_only, was_restricted);
        let has_migrated = staging.migration_target.is_some_and(|it| Some(it) != earlier_target);
        if is_restricted && result.is_ok() && (has_migrated || staging.is_destroyed) {
            let message = format!("a hot handler cannot migrate or destroy object {}", self.id);
            return Err(Error::new(Error::INTERNAL, message));
        }
        result
    }

    /// Panics if the running handler must not use the rows with `row_tag`.
    #[inline]
    pub(super) fn check_row_access(&self, row_tag: u32) {
        if (tag::FIRST_COMPONENT..=tag::LAST_COMPONENT).contains(&row_tag)
            && (self.executor.staging.is_hot_only || !self.shard.residency.is_complete())
        {
            self.check_component_access(row_tag - tag::FIRST_COMPONENT);
        }
    }

    #[cold]
    fn check_component_access(&self, type_tag: u32) {
        if self.game.visible_tags.contains(&type_tag)
            || self.id == ObjectId::from_zone(self.shard.id)
        {
            return;
        }
        assert!(
            !self.executor.staging.is_hot_only,
            "a hot handler cannot use the component or blob with tag {type_tag}, which is not visible"
        );
        self.shard.residency.assert_resident(self.id);
    }
}
