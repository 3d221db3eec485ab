//! Two single-producer, single-consumer rings in memory that two processes share.
//!
//! A ring holds chunks, each a header word and then its bytes. The memory is only ever accessed
//! as atomic words, with checked indices, and no call waits. So a peer that stops, exits or
//! overwrites it can cause an error, but no hang and no undefined behavior.

use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use memmap2::MmapRaw;

const WORD_BYTES: usize = size_of::<u64>();
/// 256 KiB, about the buffer of a Unix socket.
const WORD_COUNT: usize = 1 << 15;
const FILE_BYTES: usize = size_of::<[Ring; 2]>();

/// Which writes make the writer wake the reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WakeOn {
    Nothing,
    UrgentWrite,
    AnyWrite,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the shared ring is corrupt")]
pub(super) struct CorruptRing;

/// A position counts the words since the start, and never wraps.
#[repr(C, align(64))]
struct Ring {
    write_position: AtomicU64,
    /// The end of the last urgent write.
    urgent_position: AtomicU64,
    read_position: AtomicU64,
    /// The reader's [`WakeOn`]. A writer that wakes it resets this to `Nothing`.
    wake_on: AtomicU64,
    /// 1 if the writer has found the ring full, and needs a wake-up after the next read.
    is_writer_waiting: AtomicU64,
    words: [AtomicU64; WORD_COUNT],
}

impl Ring {
    fn get_word(&self, position: u64) -> &AtomicU64 {
        &self.words[position as usize % WORD_COUNT]
    }

    /// Returns the position after the chunk. `is_last` means that it ends a packet.
    fn write_chunk(&self, position: u64, bytes: &[u8], is_last: bool) -> u64 {
        self.get_word(position).store((bytes.len() as u64) << 1 | u64::from(is_last), Relaxed);
        let (words, rest) = bytes.as_chunks();
        for (position, word) in (position + 1..).zip(words) {
            self.get_word(position).store(u64::from_le_bytes(*word), Relaxed);
        }
        let end = position + 1 + bytes.len().div_ceil(WORD_BYTES) as u64;
        if !rest.is_empty() {
            let word = rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte));
            self.get_word(end - 1).store(word, Relaxed);
        }
        end
    }

    /// Appends the chunk at `position`, which must end by `limit`, to `bytes`. Returns the position
    /// after it, and whether it ends a packet.
    fn read_chunk(
        &self,
        position: u64,
        limit: u64,
        bytes: &mut Vec<u8>,
    ) -> Result<(u64, bool), CorruptRing> {
        let header = self.get_word(position).load(Relaxed);
        let word_count = (header >> 1).div_ceil(WORD_BYTES as u64);
        if word_count >= limit - position {
            return Err(CorruptRing);
        }
        let start = bytes.len();
        bytes.resize(start + word_count as usize * WORD_BYTES, 0);
        for (position, word) in (position + 1..).zip(bytes[start..].as_chunks_mut().0) {
            *word = self.get_word(position).load(Relaxed).to_le_bytes();
        }
        bytes.truncate(start + (header >> 1) as usize);
        Ok((position + 1 + word_count, header & 1 == 1))
    }
}

fn count_used_words(read_position: u64, write_position: u64) -> Result<usize, CorruptRing> {
    let count = write_position.checked_sub(read_position).filter(|it| *it <= WORD_COUNT as u64);
    count.map(|count| count as usize).ok_or(CorruptRing)
}

/// The outcome of a read or a write.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Transfer {
    pub byte_count: usize,
    pub must_wake_peer: bool,
}

/// One process's end of the two rings.
pub(super) struct RingPair {
    mapping: MmapRaw,
    outgoing_index: usize,
    /// The copies in the mapping are only for the peer.
    write_position: u64,
    read_position: u64,
}

impl RingPair {
    /// Returns one end, and the file from which the peer opens the other.
    pub(super) fn create() -> io::Result<(Self, File)> {
        let file = create_sealed_file()?;
        Ok((Self { outgoing_index: 1, ..Self::open(&file)? }, file))
    }

    pub(super) fn open(file: &File) -> io::Result<Self> {
        // An access beyond the end of a truncated file would raise `SIGBUS`.
        #[cfg(target_os = "linux")]
        if !rustix::fs::fcntl_get_seals(file)?.contains(rustix::fs::SealFlags::SHRINK) {
            return Err(io::Error::other("the file of the shared rings lacks F_SEAL_SHRINK"));
        }
        let mapping = MmapRaw::map_raw(file)?;
        match mapping.len() {
            FILE_BYTES => {
                Ok(Self { mapping, outgoing_index: 0, write_position: 0, read_position: 0 })
            }
            length => Err(io::Error::other(format!(
                "the file of the shared rings has {length} bytes, expected {FILE_BYTES}"
            ))),
        }
    }

    /// Returns the outgoing ring and the incoming one.
    fn get_rings(&self) -> (&Ring, &Ring) {
        // SAFETY: the mapping is page-aligned, has `FILE_BYTES` bytes, cannot shrink, and lives as
        // long as `self`. A `Ring` has only atomic integers, which any process may set to any value.
        #[expect(unsafe_code, reason = "memory of another process has no safe typed view")]
        let rings = unsafe { &*self.mapping.as_ptr().cast::<[Ring; 2]>() };
        (&rings[self.outgoing_index], &rings[1 - self.outgoing_index])
    }

    /// Writes as much of `packet` as fits. The peer wakes this end once more does, and the next
    /// call must then begin with the rest.
    pub(super) fn write_packet(
        &mut self,
        packet: &[u8],
        is_urgent: bool,
    ) -> Result<Transfer, CorruptRing> {
        let (ring, _) = self.get_rings();
        let count_free_bytes = || {
            let used = count_used_words(ring.read_position.load(SeqCst), self.write_position)?;
            Ok((WORD_COUNT - used).saturating_sub(1) * WORD_BYTES)
        };
        if count_free_bytes()? < packet.len() {
            ring.is_writer_waiting.store(1, SeqCst);
        }
        let byte_count = count_free_bytes()?.min(packet.len());
        let is_last = byte_count == packet.len();
        let mut end = self.write_position;
        if byte_count > 0 {
            end = ring.write_chunk(end, &packet[..byte_count], is_last);
            ring.write_position.store(end, SeqCst);
        }
        let mut threshold = WakeOn::AnyWrite;
        if is_urgent || !is_last {
            ring.urgent_position.store(end, SeqCst);
            threshold = WakeOn::UrgentWrite;
        }
        let must_wake_peer = ring.wake_on.load(SeqCst) >= threshold as u64;
        if must_wake_peer {
            ring.wake_on.store(WakeOn::Nothing as u64, SeqCst);
        }
        self.write_position = end;
        Ok(Transfer { byte_count, must_wake_peer })
    }

    /// Appends everything that has arrived to `bytes`. The result's `byte_count` is the length of
    /// the whole packets at the start of `bytes`; the rest must still be there in the next call.
    pub(super) fn read_packets(&mut self, bytes: &mut Vec<u8>) -> Result<Transfer, CorruptRing> {
        let (_, ring) = self.get_rings();
        let (mut position, limit) = (self.read_position, ring.write_position.load(SeqCst));
        let mut transfer = Transfer::default();
        if count_used_words(position, limit)? == 0 {
            return Ok(transfer);
        }
        while position < limit {
            let is_last;
            (position, is_last) = ring.read_chunk(position, limit, bytes)?;
            if is_last {
                transfer.byte_count = bytes.len();
            }
        }
        ring.read_position.store(limit, SeqCst);
        transfer.must_wake_peer = ring.is_writer_waiting.swap(0, SeqCst) != 0;
        self.read_position = limit;
        Ok(transfer)
    }

    /// Tells the peer which writes need a wake-up. Returns whether such a write is already unread.
    ///
    /// Each end stores before it loads, so either this call sees the write, or the write sees it.
    pub(super) fn request_wake_up(&self, wake_on: WakeOn) -> bool {
        let (_, ring) = self.get_rings();
        // A store would take the cache line from the writer.
        if ring.wake_on.load(SeqCst) != wake_on as u64 {
            ring.wake_on.store(wake_on as u64, SeqCst);
        }
        let has_input = ring.write_position.load(SeqCst) != self.read_position;
        match wake_on {
            WakeOn::Nothing => false,
            WakeOn::UrgentWrite => {
                has_input && ring.urgent_position.load(SeqCst) > self.read_position
            }
            WakeOn::AnyWrite => has_input,
        }
    }
}

#[cfg(target_os = "linux")]
fn create_sealed_file() -> io::Result<File> {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let file = File::from(memfd_create("worldcut-rings", flags)?);
    file.set_len(FILE_BYTES as u64)?;
    fcntl_add_seals(&file, SealFlags::SHRINK)?;
    Ok(file)
}

#[cfg(not(target_os = "linux"))]
fn create_sealed_file() -> io::Result<File> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
pub(super) mod tests {
    use std::os::unix::fs::FileExt;
    use std::sync::mpsc;
    use std::time::Duration;

    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64;

    use super::*;

    pub(crate) fn create_ends() -> (RingPair, RingPair, File) {
        let (first, file) = RingPair::create().unwrap();
        (first, RingPair::open(&file).unwrap(), file)
    }

    #[test]
    fn packets_of_any_size_arrive_whole_between_threads_that_wait_for_wake_ups() {
        const TIMEOUT: Duration = Duration::from_secs(30);
        let mut rng = Pcg64::seed_from_u64(1);
        let packets = Vec::from_iter((0..2_000).map(|index| {
            let max_length = if index % 200 == 0 { FILE_BYTES * 2 } else { 100 };
            Vec::from_iter((0..rng.random_range(1..max_length)).map(|_| rng.random::<u8>()))
        }));
        let (mut writer, mut reader, _) = create_ends();
        let ((wake_reader, reader_wakes), (wake_writer, writer_wakes)) =
            (mpsc::channel(), mpsc::channel());
        let sent_packets = packets.clone();
        std::thread::spawn(move || {
            for mut rest in sent_packets.iter().map(Vec::as_slice) {
                loop {
                    let transfer = writer.write_packet(rest, false).unwrap();
                    transfer.must_wake_peer.then(|| wake_reader.send(()));
                    rest = &rest[transfer.byte_count..];
                    if rest.is_empty() {
                        break;
                    }
                    writer_wakes.recv_timeout(TIMEOUT).unwrap();
                }
            }
        });
        let (mut expected, mut bytes) = (packets.iter(), Vec::new());
        while expected.len() > 0 {
            if !reader.request_wake_up(WakeOn::AnyWrite) {
                reader_wakes.recv_timeout(TIMEOUT).unwrap();
            }
            let transfer = reader.read_packets(&mut bytes).unwrap();
            transfer.must_wake_peer.then(|| wake_writer.send(()));
            let mut whole = &bytes[..transfer.byte_count];
            while !whole.is_empty() {
                whole = whole.strip_prefix(&expected.next().unwrap()[..]).unwrap();
            }
            bytes.drain(..transfer.byte_count);
        }
    }

    #[test]
    fn a_reader_is_woken_once_and_only_by_the_writes_that_it_selects() {
        let cases = [
            (WakeOn::Nothing, [false, false]),
            (WakeOn::UrgentWrite, [false, true]),
            (WakeOn::AnyWrite, [true, true]),
        ];
        for (wake_on, expectations) in cases {
            for (is_urgent, expected) in [false, true].into_iter().zip(expectations) {
                let (mut writer, reader, _) = create_ends();
                assert!(!reader.request_wake_up(wake_on));
                assert_eq!(writer.write_packet(b"a", is_urgent).unwrap().must_wake_peer, expected);
                assert!(!writer.write_packet(b"b", is_urgent).unwrap().must_wake_peer);
                assert_eq!(reader.request_wake_up(wake_on), expected);
            }
        }
    }

    #[test]
    fn overwritten_memory_causes_an_error_or_a_bounded_read() {
        let mut error_count = 0;
        for seed in 0..500 {
            let mut rng = Pcg64::seed_from_u64(seed);
            let (mut reader, mut writer, file) = create_ends();
            writer.write_packet(&[7; 20], false).unwrap();
            for _ in 0..3 {
                let word = rng.random::<u64>() >> rng.random_range(0..64);
                file.write_at(&word.to_ne_bytes(), rng.random_range(0..8) * 8).unwrap();
            }
            let mut bytes = Vec::new();
            error_count += usize::from(writer.write_packet(&[7; 20], true).is_err());
            match reader.read_packets(&mut bytes) {
                Ok(_) => assert!(!reader.request_wake_up(WakeOn::UrgentWrite), "seed {seed}"),
                Err(CorruptRing) => error_count += 1,
            }
            assert!(bytes.len() < WORD_COUNT * WORD_BYTES, "seed {seed}");
        }
        assert!(error_count > 100);
    }

    #[test]
    fn only_a_file_that_cannot_shrink_is_mapped() {
        assert!(create_ends().2.set_len(0).is_err());
        let file = tempfile::tempfile().unwrap();
        file.set_len(FILE_BYTES as u64).unwrap();
        assert!(RingPair::open(&file).is_err());
    }
}
