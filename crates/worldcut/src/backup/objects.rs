//! Requests to the bucket or directory.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, MultipartUpload, ObjectMeta, ObjectStoreExt, PutMode, PutResult};
use tokio::sync::SemaphorePermit;
use worldcut_protocol::ids::Epoch;

use super::{Backup, SNAPSHOTS_PREFIX};

/// A larger object is uploaded in parts of this size.
const PART_BYTES: usize = 8 << 20;
/// A response's timeout includes the upload of its request. This bound on the bytes of all
/// concurrent requests lets that timeout be short even on a slow link.
pub(super) const MAX_UPLOADING_BYTES: usize = 3 * PART_BYTES;
const ABORT_TIMEOUT: Duration = Duration::from_secs(5);

/// The context of an error that is due to one object's contents or absence. Any other error may be
/// an outage, and says nothing about the object.
#[derive(Debug, thiserror::Error)]
#[error("{0} in the backup is missing or damaged")]
pub(super) struct Damage(pub Path);

/// The context of an I/O error on one file of a directory. The file may be intact.
#[derive(Debug, thiserror::Error)]
#[error("cannot read {0} from the backup")]
struct ReadFailure(Path);

/// Separates damage, the inner error, from the errors that end a command.
pub(super) fn catch_damage<T>(result: Result<T>) -> Result<Result<T, String>> {
    match result {
        Err(error) if error.is::<Damage>() => Ok(Err(format!("{error:#}"))),
        result => result.map(Ok),
    }
}

/// Like [`catch_damage`], but the inner error may also be a [`ReadFailure`], so that one bad sector
/// does not stop every command. The caller must keep the object, or replace it by an equivalent one.
pub(super) fn catch_unreadable<T>(result: Result<T>) -> Result<Result<T, String>> {
    match result {
        Err(error) if error.is::<ReadFailure>() => Ok(Err(format!("{error:#}"))),
        result => catch_damage(result),
    }
}

impl Backup {
    /// Downloads an object. An error of `decode` is [`Damage`].
    pub(super) async fn read_object<T>(
        &self,
        path: &Path,
        decode: impl FnOnce(Bytes) -> Result<T>,
    ) -> Result<T> {
        self.read_range(path, None, decode).await
    }

    /// Like [`Self::read_object`], for the bytes in `range`, or for all.
    pub(super) async fn read_range<T>(
        &self,
        path: &Path,
        range: Option<Range<u64>>,
        decode: impl FnOnce(Bytes) -> Result<T>,
    ) -> Result<T> {
        match self.download_object(path, range).await {
            Ok(bytes) => decode(bytes).with_context(|| Damage(path.clone())),
            Err(error @ Error::NotFound { .. }) => Err(error).context(Damage(path.clone())),
            Err(error) if self.directory.is_some() => Err(error).context(ReadFailure(path.clone())),
            Err(error) => Err(error).context(format!("cannot read {path} from the backup")),
        }
    }

    /// Creates or atomically replaces an object, and returns its ETag.
    pub(super) async fn write_object(&self, path: &Path, bytes: Bytes) -> Result<Option<String>> {
        let write = async {
            if bytes.len() > PART_BYTES {
                self.check_root().await?;
                return Ok(self.upload_object(path, &bytes).await?);
            }
            let _permit = self.reserve_upload(&bytes).await;
            self.check_root().await?;
            anyhow::Ok(self.store.put(path, bytes.into()).await?)
        };
        Ok(write.await.with_context(|| format!("cannot write {path} to the backup"))?.e_tag)
    }

    /// A write creates every missing directory, and would so hide that a file system is not mounted.
    async fn check_root(&self) -> Result<()> {
        let Some(directory) = self.directory.clone() else { return Ok(()) };
        tokio::task::spawn_blocking(move || directory.check_root()).await?
    }

    /// Starts again if the completion fails, because one that has taken effect cannot be repeated.
    async fn upload_object(&self, path: &Path, bytes: &Bytes) -> Result<PutResult, Error> {
        let mut attempt_count = 1;
        loop {
            let mut upload = self.retry_request(|| self.store.put_multipart(path)).await?;
            let (error, completion_start) = match self.upload_parts(&mut *upload, bytes).await {
                Ok(()) => match (Instant::now(), upload.complete().await) {
                    (_, Ok(result)) => return Ok(result),
                    (start, Err(error)) => (error, Some(start)),
                },
                Err(error) => (error, None),
            };
            let _ = tokio::time::timeout(ABORT_TIMEOUT, upload.abort()).await;
            match completion_start {
                Some(start) if self.wait_for_retry(attempt_count, start).await => {
                    attempt_count += 1
                }
                _ => return Err(error),
            }
        }
    }

    async fn upload_parts(
        &self,
        upload: &mut dyn MultipartUpload,
        bytes: &Bytes,
    ) -> Result<(), Error> {
        for part in bytes.chunks(PART_BYTES) {
            let _permit = self.reserve_upload(part).await;
            upload.put_part(bytes.slice_ref(part).into()).await?;
        }
        Ok(())
    }

    async fn reserve_upload(&self, body: &[u8]) -> SemaphorePermit<'_> {
        self.uploading_bytes.acquire_many(body.len() as u32).await.expect("it is never closed")
    }

    /// Returns false if the object exists, so two concurrent commands cannot both create it.
    /// After a lost response, the existing object may be the caller's own.
    pub(super) async fn create_object(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        self.check_root().await?;
        let put = || self.store.put_opts(path, bytes.clone().into(), PutMode::Create.into());
        match self.retry_request(put).await {
            Ok(_) => Ok(true),
            Err(Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(error).context(format!("cannot create {path} in the backup")),
        }
    }

    /// Like [`Self::create_object`], but also returns true if the existing object has `bytes`, as
    /// the repeat of a request whose response was lost finds.
    pub(super) async fn create_or_find_object(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        Ok(self.create_object(path, bytes.clone()).await?
            || catch_damage(self.read_object(path, Ok).await)? == Ok(bytes))
    }

    /// Ignores objects that a concurrent command has deleted.
    pub(super) async fn delete_objects(&self, paths: Vec<Path>) -> Result<()> {
        let delete = || async {
            let mut results = self.store.delete_stream(stream::iter(paths.clone()).map(Ok).boxed());
            while let Some(result) = results.next().await {
                if !matches!(result, Err(Error::NotFound { .. })) {
                    result?;
                }
            }
            Ok(())
        };
        self.retry_request(delete).await.context("cannot delete from the backup")
    }

    /// Returns once the deletions are durable, so that a crash restores no manifest whose layers
    /// were deleted after it.
    pub(super) async fn delete_manifests(&self, ids: &[Epoch]) -> Result<()> {
        let paths = ids.iter().map(|id| get_json_path(SNAPSHOTS_PREFIX, *id));
        self.delete_objects(paths.collect()).await?;
        // Even without `ids`: a killed command may have left a deletion unsynced.
        let Some(directory) = &self.directory else { return Ok(()) };
        directory.sync_prefix(&SNAPSHOTS_PREFIX.into()).await
    }

    /// Returns the objects under a `prefix` that has no further level.
    pub(super) async fn list_objects(&self, prefix: &Path) -> Result<Vec<ObjectMeta>> {
        self.list_objects_after(prefix, None).await
    }

    /// Like [`Self::list_objects`], but may omit the objects whose names sort before `min_name`.
    pub(super) async fn list_objects_after(
        &self,
        prefix: &Path,
        min_name: Option<&str>,
    ) -> Result<Vec<ObjectMeta>> {
        if let Some(directory) = &self.directory {
            return Ok(directory.list_entries(prefix, min_name).await?.0);
        }
        let list = || match min_name {
            Some(name) => self.store.list_with_offset(Some(prefix), &prefix.clone().join(name)),
            None => self.store.list(Some(prefix)),
        };
        let objects = self.retry_request(|| list().try_collect()).await;
        objects.with_context(|| format!("cannot list {prefix} in the backup"))
    }

    /// Like [`Self::list_objects`], without the objects' metadata.
    pub(super) async fn list_keys(&self, prefix: &Path) -> Result<Vec<Path>> {
        match &self.directory {
            Some(directory) => directory.list_keys(prefix).await,
            None => {
                Ok(self.list_objects(prefix).await?.into_iter().map(|it| it.location).collect())
            }
        }
    }

    /// Returns the prefixes that are one level below `prefix`.
    pub(super) async fn list_prefixes(&self, prefix: &Path) -> Result<Vec<Path>> {
        if let Some(directory) = &self.directory {
            return Ok(directory.list_entries(prefix, None).await?.1);
        }
        let listing = self.retry_request(|| self.store.list_with_delimiter(Some(prefix))).await;
        Ok(listing.with_context(|| format!("cannot list {prefix} in the backup"))?.common_prefixes)
    }

    /// Returns the numbers in the names of the JSON objects under `prefix`, in ascending order.
    pub(super) async fn list_numbers(&self, prefix: &str) -> Result<Vec<u64>> {
        let parse_path = |path: &Path| {
            let number = path.filename()?.strip_suffix(".json")?.parse().ok()?;
            (*path == get_json_path(prefix, number)).then_some(number)
        };
        let paths = self.list_keys(&prefix.into()).await?;
        let mut numbers: Vec<_> = paths.iter().filter_map(parse_path).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }
}

pub(super) fn get_json_path(prefix: &str, number: u64) -> Path {
    format!("{prefix}/{number}.json").into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::Location;

    #[tokio::test]
    async fn an_object_above_the_upload_limit_round_trips_with_its_listed_etag() {
        let directory = tempfile::tempdir().unwrap();
        let backup = Location::Directory(directory.path().into()).open_backup().unwrap();
        let expected: Bytes = (0..=MAX_UPLOADING_BYTES).map(|index| (index % 251) as u8).collect();
        let path = Path::from("layers/large");
        let e_tag = backup.write_object(&path, expected.clone()).await.unwrap();
        assert!(backup.read_object(&path, Ok).await.unwrap() == expected);
        assert_eq!(backup.list_objects(&"layers".into()).await.unwrap()[0].e_tag, e_tag);
    }
}
