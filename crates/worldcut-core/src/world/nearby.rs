//! Reads of the objects around a position: the shard's own as last committed, and others from their
//! mirrors.

use worldcut_protocol::ids::ObjectId;
use worldcut_protocol::rows::{RowKey, Typed, tag};
use worldcut_protocol::topology::Position;

use super::grid::{BucketChanges, Circle};
use super::mirrors::{Mirror, list_component_rows};
use super::{Object, Shard};
use crate::api::{Game, TypedExt, find_height_row};

/// What other objects and players can see of an object that has a position.
#[derive(Clone, Copy)]
pub(crate) enum Visible<'a> {
    Own(&'a Object),
    Mirror(&'a Mirror),
}

impl<'a> Visible<'a> {
    pub(crate) fn get_kind(self) -> &'a str {
        match self {
            Self::Own(object) => object.get_meta().map_or("", |meta| meta.kind),
            Self::Mirror(mirror) => mirror.get_meta().kind,
        }
    }

    /// Returns a row of the component with `type_tag`, if that is visible.
    pub(crate) fn get_component(self, game: &Game, type_tag: u32, key: u64) -> Option<Typed<'a>> {
        let row = match self {
            Self::Own(_) if !game.visible_tags.contains(&type_tag) => None,
            Self::Own(object) => object.get_row(RowKey::new(tag::FIRST_COMPONENT + type_tag, key)),
            Self::Mirror(mirror) => mirror.get_row(type_tag, key),
        };
        Typed::from_row(type_tag, row?).ok()
    }

    /// Lists the key and value of each visible row, in order of type tag.
    pub(crate) fn list_components(self, game: &'a Game) -> impl Iterator<Item = (u64, Typed<'a>)> {
        let (own, copied) = match self {
            Self::Own(object) => {
                (Some(list_component_rows(game.visible_tags.iter(), object)), None)
            }
            Self::Mirror(mirror) => (None, Some(mirror.list_rows())),
        };
        let rows = own.into_iter().flatten().chain(copied.into_iter().flatten());
        let rows = rows
            .filter_map(|(type_tag, key, row)| Some((key, Typed::from_row(type_tag, row).ok()?)));
        rows.chain(if let Self::Own(object) = self { find_height_row(object) } else { None })
    }
}

impl Shard {
    /// Lists each object in `circle` once.
    #[inline]
    pub(crate) fn find_nearby(&self, circle: Circle) -> impl Iterator<Item = (ObjectId, Position)> {
        let copied = self.mirrors.store.grid.find_nearby(circle);
        let copied = copied.filter(|(id, _)| !self.supersedes_mirror(*id));
        self.table.indexes.positions.grid.find_nearby(circle).chain(copied)
    }

    /// Appends the result of [`Self::find_nearby`] to `found`, and overlaps its cache misses.
    pub(crate) fn collect_nearby(&self, circle: Circle, found: &mut Vec<(ObjectId, Position)>) {
        let grids = [&self.mirrors.store.grid, &self.table.indexes.positions.grid];
        grids.iter().for_each(|grid| grid.prefetch_circle(circle));
        let (objects, start) = (self.table.get_objects(), found.len());
        found.extend(grids[0].find_nearby(circle).inspect(|(id, _)| objects.prefetch_link(*id)));
        found.extract_if(start.., |(id, _)| self.supersedes_mirror(*id)).for_each(drop);
        found.extend(grids[1].find_nearby(circle));
    }

    /// Returns where a position or a visible component has changed since the previous call.
    pub(crate) fn take_bucket_changes(&mut self) -> BucketChanges {
        let own = self.table.indexes.positions.grid.take_changes();
        own.unite_with(self.mirrors.store.grid.take_changes())
    }

    /// Returns whether `id` is here, on any map. The zone from which it came still reports it for a while.
    #[inline]
    fn supersedes_mirror(&self, id: ObjectId) -> bool {
        self.table.get_position(id).is_some() || self.is_space_member(id)
    }

    #[inline]
    pub(crate) fn is_space_member(&self, id: ObjectId) -> bool {
        self.table.indexes.spaces.get_space(id).is_some()
    }

    /// Returns the position on the main map of an object of this shard, or else that of its mirror.
    pub(crate) fn get_visible_position(&self, id: ObjectId) -> Option<Position> {
        let find_mirror =
            || self.mirrors.store.get_mirror(id).filter(|_| !self.is_space_member(id));
        self.table.get_position(id).or_else(|| Some(find_mirror()?.0))
    }

    /// Returns an object that has a position in `space`, or for `None` on the main map.
    pub(crate) fn get_visible(&self, space: Option<ObjectId>, id: ObjectId) -> Option<Visible<'_>> {
        if let Some(space) = space {
            return self.read_space(space)?.get_visible(id);
        }
        match self.table.get_object(id).filter(|object| object.get_position().is_some()) {
            Some(object) => Some(Visible::Own(object)),
            None if self.is_space_member(id) => None,
            None => Some(Visible::Mirror(self.mirrors.store.get_mirror(id)?.1)),
        }
    }
}
