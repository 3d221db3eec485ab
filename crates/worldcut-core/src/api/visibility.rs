//! How a game decides what each player sees.

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::{RowKey, Typed, tag};
use worldcut_protocol::topology::Position;

use super::{Component, Game, Key, TypedExt};
use crate::world::{Object, Shard};

pub(crate) type ViewPolicy = Box<dyn Fn(&Observer, &Candidate) -> Option<u8> + Send + Sync>;

/// The player whose view is being chosen.
pub struct Observer<'a> {
    /// The object's id.
    pub id: ObjectId,
    /// The object's position.
    pub position: Position,
    pub(crate) object: &'a Object,
}

/// Another object within the view radius of an [`Observer`].
pub struct Candidate<'a> {
    /// The object's id.
    pub id: ObjectId,
    /// The object's position.
    pub position: Position,
    /// Its distance from the observer.
    pub distance: f32,
    pub(crate) game: &'a Game,
    pub(crate) shard: &'a Shard,
    /// The observer's space.
    pub(crate) space: Option<ObjectId>,
}

impl Observer<'_> {
    /// Returns a row of any of the player's components.
    pub fn find<C: Component>(&self, key: C::Key) -> Option<C> {
        let row = self.object.get_row(RowKey::new(tag::FIRST_COMPONENT + C::TAG, key.to_u64()))?;
        Typed::from_row(C::TAG, row).ok()?.decode().ok()
    }
}

impl Candidate<'_> {
    /// Returns the kind with which the object was created.
    pub fn get_kind(&self) -> &str {
        self.shard.get_visible(self.space, self.id).map_or("", |visible| visible.get_kind())
    }

    /// Returns a row of the object, if [`Component::VISIBLE`] is set for `C`.
    pub fn get_visible<C: Component>(&self, key: C::Key) -> Option<C> {
        self.shard
            .get_visible(self.space, self.id)?
            .get_component(self.game, C::TAG, key.to_u64())?
            .decode()
            .ok()
    }
}

impl Game {
    /// Sets the function that returns an object's priority in a player's view, or `None` to hide it
    /// from that player. A full view keeps the highest priorities, and among equal ones the nearest.
    ///
    /// It runs in each refresh for every player and every other object within the view radius. If
    /// a zone has over about 120,000 such pairs, its players take turns, and in between it runs only
    /// for the objects that they already see. It does not limit what handlers read.
    pub fn set_view_policy(
        &mut self,
        policy: impl Fn(&Observer, &Candidate) -> Option<u8> + Send + Sync + 'static,
    ) {
        self.view_policy = Some(Box::new(policy));
    }
}
