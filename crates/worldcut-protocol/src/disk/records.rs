//! Small files of checksummed records, of which the first is the format version.

use std::io;

use serde::{Deserialize, Serialize};

use super::Disk;
use crate::codec;

pub struct RecordFile<'a> {
    pub name: &'a str,
    /// Holds the next contents until they are durable.
    pub temporary_name: &'static str,
    pub version: u32,
}

impl RecordFile<'_> {
    /// Returns the contents of a file that holds `value`.
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode_record(&self.version, &mut bytes);
        encode_record(value, &mut bytes);
        bytes
    }

    /// Like [`Self::encode`], with a record that holds the [`codec::tagged`] encoding as a byte string.
    pub fn encode_tagged(&self, value: &impl Serialize) -> Vec<u8> {
        self.encode(&codec::Slice(&codec::tagged::encode(value)))
    }

    /// Returns the file's format version and the records after it, or `None` if the file is missing
    /// or damaged. A version above this build's is an error, and so are invalid reads that differ.
    pub fn read(&self, disk: &dyn Disk) -> io::Result<Option<(u32, Vec<u8>)>> {
        let Self { name, version: newest, .. } = *self;
        let Some((_, length)) = disk.list_files()?.into_iter().find(|file| file.0 == name) else {
            return Ok(None);
        };
        let mut bytes = disk.read_at(name, 0, length as usize)?;
        // One read can return wrong bytes of an intact file.
        if !are_records_intact(&bytes) {
            let first_bytes =
                std::mem::replace(&mut bytes, disk.read_at(name, 0, length as usize)?);
            if bytes != first_bytes && !are_records_intact(&bytes) {
                return Err(io::Error::other("two reads returned different bytes"));
            }
        }
        let rest = &mut bytes.as_slice();
        match decode_record::<u32>(rest)? {
            Some(version) if version > newest => {
                let message =
                    format!("{name} has format version {version}; this build reads up to {newest}");
                Err(io::Error::new(io::ErrorKind::Unsupported, message))
            }
            Some(version) if split_record(rest).is_some() => Ok(Some((version, rest.to_vec()))),
            _ => {
                tracing::warn!("{name} is damaged from its first record on");
                Ok(None)
            }
        }
    }

    /// Atomically makes `bytes` the durable contents of the file.
    pub fn replace(&self, disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
        if disk.list_files()?.iter().any(|(name, _)| name == self.temporary_name) {
            disk.remove_file(self.temporary_name)?;
        }
        disk.append(self.temporary_name, &[bytes])?;
        disk.sync_file(self.temporary_name)?;
        disk.rename_file(self.temporary_name, self.name)?;
        disk.sync_directory()
    }
}

/// Returns the format version of a store's `pins` or a manager's `catalog.log` that starts with
/// `bytes`, unless its first record is damaged.
pub fn decode_format_version(mut bytes: &[u8]) -> Option<u32> {
    decode_record(&mut bytes).ok().flatten()
}

/// Appends a record: the payload's length, a checksum of that length and the payload, the payload.
pub fn encode_record(value: &impl Serialize, bytes: &mut Vec<u8>) {
    let payload = codec::encode(value);
    bytes.extend((payload.len() as u32).to_le_bytes());
    bytes.extend(compute_checksum(&payload).to_le_bytes());
    bytes.extend(payload);
}

/// Includes the length, so that a run of zeros is not a valid empty record.
fn compute_checksum(payload: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(&(payload.len() as u32).to_le_bytes()), payload)
}

/// Returns the payload of the first record and the bytes after it, if that record is intact.
fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (compute_checksum(payload) == u32::from_le_bytes(*checksum)).then_some((payload, rest))
}

fn are_records_intact(mut bytes: &[u8]) -> bool {
    while let Some((_, rest)) = split_record(bytes) {
        bytes = rest;
    }
    bytes.is_empty()
}

/// Decodes a record and advances `bytes` past it. Returns `None` if it is torn or damaged.
pub fn decode_record<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> io::Result<Option<T>> {
    let Some((payload, rest)) = split_record(bytes) else { return Ok(None) };
    *bytes = rest;
    codec::decode(payload).map(Some).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::MemoryDisk;

    #[test]
    fn a_file_of_a_newer_version_is_an_error_and_a_damaged_one_is_absent() {
        let disk = MemoryDisk::new(1);
        let file = RecordFile { name: "value", temporary_name: "value.new", version: 2 };
        file.replace(&disk, &file.encode(&7_u8)).unwrap();
        let (version, records) = file.read(&disk).unwrap().unwrap();
        assert_eq!((version, decode_record(&mut &records[..]).unwrap()), (2, Some(7_u8)));
        let error = RecordFile { version: 1, ..file }.read(&disk).unwrap_err();
        assert_eq!(error.to_string(), "value has format version 2; this build reads up to 1");
        disk.corrupt_byte("value", 8);
        assert_eq!(file.read(&disk).unwrap(), None);
    }

    #[test]
    fn a_misread_of_a_file_with_a_torn_append_is_an_error() {
        let disk = MemoryDisk::new(1);
        let file = RecordFile { name: "value", temporary_name: "value.new", version: 1 };
        disk.append(file.name, &[&file.encode(&7_u8), &[1, 2, 3]]).unwrap();
        disk.set_misreads(1..2, 0x55);
        assert_eq!(file.read(&disk).unwrap_err().to_string(), "two reads returned different bytes");
        assert!(file.read(&disk).unwrap().is_some());
    }
}
