use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use bytes::Bytes;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::task::AbortOnDropHandle;
use worldcut_protocol::lineage::Lineage;

use crate::backup::lineages::tests::write_manifest;
use crate::backup::objects::MAX_UPLOADING_BYTES;
use crate::backup::{Backup, Location};

/// What happens to the first response to each kind of request, after the request has taken effect.
#[derive(Clone, Copy, Debug, Default)]
enum Fault {
    #[default]
    TruncatedBody,
    ServerError,
    ConnectionReset,
}

/// An S3 bucket with one multipart upload at a time.
#[derive(Default)]
struct MockBucket {
    fault: Fault,
    objects: BTreeMap<String, Vec<u8>>,
    parts: Option<BTreeMap<u32, Vec<u8>>>,
    failed_kinds: BTreeSet<String>,
    unverified_upload_count: usize,
}

const MODIFICATION_HEADER: &str = "Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT";

impl MockBucket {
    /// Returns the kind of the request, and the status and body of its response.
    fn apply_request(&mut self, head: &str, body: Vec<u8>) -> (&'static str, u16, Vec<u8>) {
        let [method, target] = [0, 1].map(|index| head.split(' ').nth(index).unwrap());
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let key = path.trim_start_matches("/bucket/").replace("%25", "%");
        let query = query.split('&').map(|it| it.split_once('=').unwrap_or((it, "")));
        let query = BTreeMap::from_iter(query);
        self.unverified_upload_count +=
            usize::from(method == "PUT" && !head.contains("x-amz-checksum-"));
        let (kind, text) = match method {
            "GET" if query.contains_key("list-type") => {
                let prefix =
                    query["prefix"].replace("%2F", "/").replace("%7E", "~").replace("%25", "%");
                let objects = self.objects.iter().filter(|(key, _)| key.starts_with(&prefix));
                let entries = String::from_iter(objects.map(|(key, bytes)| {
                    let time = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
                    format!(
                        "<Contents><Key>{key}</Key><Size>{}</Size>{time}</Contents>",
                        bytes.len()
                    )
                }));
                let kind = if query.contains_key("delimiter") { "list prefixes" } else { "list" };
                (kind, format!("<ListBucketResult>{entries}</ListBucketResult>"))
            }
            "GET" => return ("get", 200, self.objects[&key].clone()),
            "POST" if query.contains_key("delete") => return ("bulk delete", 501, Vec::new()),
            "DELETE" if !query.contains_key("uploadId") => {
                self.objects.remove(&key);
                ("delete", String::new())
            }
            "POST" if query.contains_key("uploads") => {
                self.parts = Some(BTreeMap::new());
                ("initiate", "<Result><UploadId>1</UploadId></Result>".into())
            }
            "POST" => {
                let Some(parts) = self.parts.take() else { return ("complete", 404, Vec::new()) };
                self.objects.insert(key, Vec::from_iter(parts.into_values()).concat());
                ("complete", "<Result><ETag>\"1\"</ETag></Result>".into())
            }
            "PUT" if query.contains_key("partNumber") => {
                self.parts.as_mut().unwrap().insert(query["partNumber"].parse().unwrap(), body);
                ("put part", String::new())
            }
            "PUT" if head.contains("if-none-match") => {
                let status = if self.objects.contains_key(&key) { 412 } else { 200 };
                self.objects.entry(key).or_insert(body);
                return ("create", status, Vec::new());
            }
            "PUT" => {
                self.objects.insert(key, body);
                ("put", String::new())
            }
            _ => {
                self.parts = None;
                ("abort", String::new())
            }
        };
        (kind, 200, text.into())
    }

    fn build_response(&mut self, head: &str, body: Vec<u8>) -> Vec<u8> {
        let (kind, mut status, mut body) = self.apply_request(head, body);
        let length = body.len();
        match self.failed_kinds.insert(kind.into()).then_some(self.fault) {
            Some(Fault::TruncatedBody) => body.truncate(length / 2),
            Some(Fault::ServerError) => status = 500,
            Some(Fault::ConnectionReset) => return Vec::new(),
            None => {}
        }
        // Without an ETag, `object_store` does not resume a download by itself.
        let e_tag = if kind == "get" { "" } else { "ETag: \"1\"\r\n" };
        let head = format!(
            "HTTP/1.1 {status} Status\r\nConnection: close\r\n{e_tag}{MODIFICATION_HEADER}\r\n\
             Content-Length: {length}\r\n\r\n"
        );
        [head.into_bytes(), body].concat()
    }
}

async fn serve_request(stream: TcpStream, bucket: &Mutex<MockBucket>) -> Result<()> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head).await? > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.unwrap_or("0").parse()?];
    stream.read_exact(&mut body).await?;
    let response = bucket.lock().unwrap().build_response(&head, body);
    if response.is_empty() {
        stream.get_ref().set_zero_linger()?;
    }
    Ok(stream.write_all(&response).await?)
}

async fn start_mock(
    fault: Fault,
) -> Result<(Backup, Arc<Mutex<MockBucket>>, AbortOnDropHandle<()>)> {
    let (location, bucket, server) = start_mock_location(fault, "s3://bucket").await?;
    Ok((location.open_backup()?, bucket, server))
}

async fn start_mock_location(
    fault: Fault,
    url: &str,
) -> Result<(Location, Arc<Mutex<MockBucket>>, AbortOnDropHandle<()>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let credentials = serde_json::from_value(json!({
        "endpoint": format!("http://{}", listener.local_addr()?),
        "region": "region",
        "access_key_id": "id",
        "secret_access_key": "secret",
    }))?;
    let bucket = Arc::new(Mutex::new(MockBucket { fault, ..MockBucket::default() }));
    let served_bucket = bucket.clone();
    let server = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            serve_request(stream, &served_bucket).await.unwrap();
        }
    }));
    Ok((Location::parse(url, Some(credentials))?, bucket, server))
}

#[tokio::test]
async fn a_read_a_listing_and_a_deletion_survive_a_failed_response() -> Result<()> {
    for fault in [Fault::TruncatedBody, Fault::ServerError] {
        let (backup, bucket, _server) = start_mock(fault).await?;
        write_manifest(&backup, 4, &Lineage::default()).await?;
        assert_eq!(backup.find_manifest(None).await?.snapshot.id, 4);
        assert_eq!(backup.list_prefixes(&"layers".into()).await?, []);
        backup.delete_manifests(&[4]).await?;
        assert!(bucket.lock().unwrap().objects.is_empty(), "{fault:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_multipart_upload_survives_a_failed_response_to_each_of_its_requests() -> Result<()> {
    let expected: Bytes = (0..=MAX_UPLOADING_BYTES).map(|index| (index % 251) as u8).collect();
    for fault in [Fault::TruncatedBody, Fault::ServerError] {
        let (backup, bucket, _server) = start_mock(fault).await?;
        assert!(backup.write_object(&"large".into(), expected.clone()).await?.is_some());
        let bucket = bucket.lock().unwrap();
        assert!(bucket.objects["large"] == expected && bucket.parts.is_none(), "{fault:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_accepts_its_own_claim_after_a_failed_response() -> Result<()> {
    for fault in [Fault::ServerError, Fault::ConnectionReset] {
        let (backup, _, _server) = start_mock(fault).await?;
        let manifest = write_manifest(&backup, 4, &Lineage::default()).await?;
        assert_eq!(backup.claim_origin(&manifest).await?.restore.snapshot, 4);
    }
    Ok(())
}

#[tokio::test]
async fn a_repeated_creation_finds_its_own_object_and_no_other() -> Result<()> {
    let (backup, _, _server) = start_mock(Fault::ServerError).await?;
    assert!(backup.create_or_find_object(&"manifest".into(), "own".into()).await?);
    assert!(!backup.create_or_find_object(&"manifest".into(), "other".into()).await?);
    Ok(())
}

#[tokio::test]
async fn every_upload_has_a_checksum() -> Result<()> {
    let (backup, bucket, _server) = start_mock(Fault::TruncatedBody).await?;
    backup.create_object(&"created".into(), "1".into()).await?;
    backup.write_object(&"small".into(), "1".into()).await?;
    backup.write_object(&"large".into(), vec![1; MAX_UPLOADING_BYTES].into()).await?;
    assert_eq!(bucket.lock().unwrap().unverified_upload_count, 0);
    Ok(())
}

#[tokio::test]
async fn a_prefix_is_literal_unless_its_encoded_form_has_a_backup() -> Result<()> {
    for (has_old_backup, expected) in [(false, "a~b/new"), (true, "a%7Eb/new")] {
        let (location, bucket, _server) =
            start_mock_location(Fault::TruncatedBody, "s3://bucket/a~b").await?;
        if has_old_backup {
            write_manifest(&location.open_backup()?, 4, &Lineage::default()).await?;
        }
        let backup = location.resolve_prefix().await?.open_backup()?;
        backup.write_object(&"new".into(), "1".into()).await?;
        assert!(bucket.lock().unwrap().objects.contains_key(expected), "{expected}");
    }
    Ok(())
}
