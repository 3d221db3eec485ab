//! What a restore returns by default. Every command judges a backup by it.
//!
//! It is the last snapshot that descends from the newest copy, so the rules that decide who may push
//! also decide whose [segments](super::segments) count. A push can commit a copy through which no
//! segment passes. The segments that have overtaken that copy then continue an earlier one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use object_store::path::Path;
use worldcut_protocol::ids::Epoch;

use super::objects::catch_unreadable;
use super::segments::{Link, SnapshotKey, collect_sources, find_route};
use super::{Backup, DISPLACED_PREFIX, MAX_CONCURRENT_REQUESTS, Manifest};

/// A copy, and the segments that are applied to it.
pub(super) struct Route {
    pub base: Manifest,
    /// Each continues the previous one, except that a missing segment may precede the last.
    links: Vec<Link>,
}

/// The path and the size of each object of some segments, by the snapshot at which the segment ends.
pub(super) type SegmentObjects = BTreeMap<Epoch, Vec<(Path, u64)>>;

pub(super) struct RestorePoint {
    /// Describes the last readable segment, or else the copy. With `damage`, its rows cannot be read.
    pub manifest: Manifest,
    /// The copy that the segments continue.
    pub base_id: Epoch,
    /// The snapshot at which the last segment ends, even if that one is unreadable.
    pub last_id: Epoch,
    pub objects: SegmentObjects,
    /// The first fault of the segments.
    pub damage: Option<String>,
}

impl RestorePoint {
    /// `last_intact_id` is the snapshot at which the faulty segment starts.
    pub(super) fn record_damage(&mut self, last_intact_id: Epoch, cause: &str) {
        self.damage.get_or_insert(format!(
            "snapshot {} cannot be restored; `--snapshot {last_intact_id}` takes the last one before \
             the damage: {cause}",
            self.last_id
        ));
    }
}

impl Backup {
    /// Returns the manifest of snapshot `id`, or of the newest one, after a check of all its segments.
    /// An older snapshot never stands in for a damaged one.
    pub(crate) async fn find_manifest(&self, id: Option<Epoch>) -> Result<Manifest> {
        let ids = self.list_manifest_ids().await?;
        if let Some(id) = id.filter(|id| !ids.contains(id))
            && self.list_numbers(DISPLACED_PREFIX).await?.contains(&id)
        {
            return self.read_manifest_from(DISPLACED_PREFIX, id).await;
        }
        let describe_absence = || match id {
            Some(id) => format!("the backup has no snapshot {id}; see `backup list`"),
            None => "the backup has no snapshot".into(),
        };
        let copy_id = ids.into_iter().rfind(|copy_id| id.is_none_or(|id| *copy_id <= id));
        let copy_id = copy_id.with_context(describe_absence)?;
        let copy = self.read_manifest(copy_id).await.with_context(|| {
            format!("cannot open snapshot {copy_id}; --snapshot takes another from `backup list`")
        })?;
        let mut point = match id {
            None => self.find_restore_point(&copy).await?,
            Some(id) if id == copy_id => return Ok(copy),
            Some(id) => {
                let links = self.list_links(&copy.cluster_id).await?;
                let route = self.find_route_to(&copy, &links, |key| key.0 == id).await?;
                self.read_route(route.with_context(describe_absence)?).await?
            }
        };
        self.check_packs(&mut point, |_| true).await?;
        match point.damage {
            Some(damage) => bail!(damage),
            None => Ok(point.manifest),
        }
    }

    /// Returns the last snapshot that descends from `copy`. It reads no pack.
    pub(super) async fn find_restore_point(&self, copy: &Manifest) -> Result<RestorePoint> {
        let point = self.read_route(self.find_last_route(copy).await?).await?;
        if point.damage.is_none() {
            return Ok(point);
        }
        // A listing is not atomic, so it can have a new segment and lack the one before it.
        self.read_route(self.find_last_route(copy).await?).await
    }

    /// Returns the route of [`Self::find_restore_point`].
    pub(super) async fn find_last_route(&self, copy: &Manifest) -> Result<Route> {
        let mut route = Route { base: copy.clone(), links: Vec::new() };
        // Format 1 has no segments.
        let Some(start) = copy.layer_ends.last() else { return Ok(route) };
        let links = self.list_links(&copy.cluster_id).await?;
        route.links = find_route(links.clone(), start, None);
        let end_id = route.links.last().map_or(start.0, |(_, to)| to.0);
        let continued = BTreeSet::from_iter(links.iter().map(|(from, _)| from));
        let is_later_end = |(_, to): &&Link| to.0 > end_id && !continued.contains(to);
        let mut later_ends = Vec::from_iter(links.iter().filter(is_later_end));
        later_ends.sort_unstable_by_key(|(_, to)| to);
        for link @ (_, end) in later_ends.into_iter().rev() {
            if let Ok((segment, _)) = catch_unreadable(self.read_segment(copy, link).await)?
                && let lineage = &segment.lineage
                && !lineage.is_ancestor(copy.locate_snapshot(lineage), lineage.locate(end.0))
            {
                continue;
            }
            route.links.push(link.clone());
            return Ok(self.find_route_to(copy, &links, |key| key == end).await?.unwrap_or(route));
        }
        Ok(route)
    }

    /// Returns the route to a snapshot that `is_end` accepts, from the last copy up to `copy` that has one.
    async fn find_route_to(
        &self,
        copy: &Manifest,
        links: &[Link],
        is_end: impl Fn(&SnapshotKey) -> bool,
    ) -> Result<Option<Route>> {
        let Some((_, end)) = links.iter().find(|(_, to)| is_end(to)) else { return Ok(None) };
        let copy_ids = self.list_manifest_ids().await?;
        for start in collect_sources(links, is_end).into_iter().rev() {
            if start.0 <= copy.snapshot.id
                && copy_ids.binary_search(&start.0).is_ok()
                && let Ok(base) = catch_unreadable(self.read_manifest(start.0).await)?
                && base.cluster_id == copy.cluster_id
                && base.layer_ends.last() == Some(start)
            {
                let links = find_route(links.to_vec(), start, Some(end.0));
                return Ok(Some(Route { base, links }));
            }
        }
        Ok(None)
    }

    async fn read_route(&self, Route { base, links }: Route) -> Result<RestorePoint> {
        let base_id = base.snapshot.id;
        let mut point = RestorePoint {
            manifest: base.clone(),
            base_id,
            last_id: links.last().map_or(base_id, |(_, to)| to.0),
            objects: SegmentObjects::new(),
            damage: None,
        };
        let base = &base;
        let read_segment = |link: Link| async move { (self.read_segment(base, &link).await, link) };
        let mut segments =
            stream::iter(links).map(read_segment).buffered(MAX_CONCURRENT_REQUESTS).boxed();
        let mut end = base.layer_ends.last().cloned().unwrap_or_default();
        while let Some((result, (from, to))) = segments.next().await {
            if from != end {
                point.record_damage(end.0, "the segment that continues it is missing");
            }
            match catch_unreadable(result)? {
                Ok((segment, objects)) => {
                    point.objects.insert(to.0, objects);
                    point.manifest.append_segment(segment);
                }
                Err(cause) => point.record_damage(from.0, &cause),
            }
            end = to;
        }
        Ok(point)
    }
}
