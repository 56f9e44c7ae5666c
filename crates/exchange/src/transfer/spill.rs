//! The file in which a tablet keeps the start of a suffix that is arriving, so that stopping the tablet does not lose it.
//!
//! It has the key of its transfer, and then the bytes. It is never synced and has no checksum, since the sender skips
//! those bytes only if their hash is that of its own. There is one such file, and the first long suffix takes it.

use bytes::Bytes;
use std::sync::{Arc, Mutex, Weak};
use twinlaw_store::{Disk, File, Result, Spool};

const NAME: &str = "incoming-suffix";
/// A shorter start is not worth keeping.
pub(crate) const KEPT_BYTES_MIN: u64 = 16 << 10;
const COPY_BYTES: u64 = 1 << 20;

/// Names the transfers that may start with the same bytes.
pub(crate) type Key = [u8; 33];
const KEY_BYTES: u64 = size_of::<Key>() as u64;

/// All its methods but `is_free` use the disk.
pub(crate) struct Spill {
    disk: Arc<dyn Disk>,
    /// It lives as long as a [`Claim`] does.
    claimed: Mutex<Weak<()>>,
}

/// The file, for as long as one suffix has it.
pub(crate) struct Claim {
    file: Arc<dyn File>,
    size_bytes: u64,
    _token: Arc<()>,
}

impl Spill {
    pub fn new(disk: Arc<dyn Disk>) -> Spill {
        Spill { disk, claimed: Mutex::default() }
    }

    pub fn is_free(&self) -> bool {
        self.claimed.lock().is_ok_and(|claimed| claimed.strong_count() == 0)
    }

    fn take_token(&self) -> Option<Arc<()>> {
        let (mut claimed, token) = (self.claimed.lock().ok().filter(|it| it.strong_count() == 0)?, Arc::new(()));
        *claimed = Arc::downgrade(&token);
        Some(token)
    }

    /// Hands what an earlier process kept to `add`, in pieces.
    pub fn load(&self, mut add: impl FnMut(Bytes) -> Result<()>) -> Option<(Key, Claim)> {
        let (file, mut key) = (self.disk.open(NAME).ok()?, [0; _]);
        file.read_at(0, &mut key).ok()?;
        let size_bytes = file.size_bytes().ok()? - KEY_BYTES;
        for offset in (0..size_bytes).step_by(COPY_BYTES as usize) {
            let mut piece = vec![0; COPY_BYTES.min(size_bytes - offset) as usize];
            file.read_at(KEY_BYTES + offset, &mut piece).ok()?;
            add(piece.into()).ok()?;
        }
        Some((key, Claim { file, size_bytes, _token: self.take_token()? }))
    }

    /// Brings the file up to `spool`, unless another suffix has it.
    pub fn keep(&self, key: &Key, claim: &mut Option<Claim>, spool: &Spool) -> Result<()> {
        if claim.is_none()
            && let Some(token) = self.take_token()
        {
            let file = self.disk.create(NAME)?;
            file.write_at(0, key)?;
            *claim = Some(Claim { file, size_bytes: 0, _token: token });
        }
        while let Some(Claim { file, size_bytes, .. }) = claim.as_mut().filter(|it| it.size_bytes < spool.len()) {
            let piece = spool.read(*size_bytes, COPY_BYTES as usize)?;
            file.write_at(KEY_BYTES + *size_bytes, &piece)?;
            *size_bytes += piece.len() as u64;
        }
        Ok(())
    }

    pub fn release(&self, _: Claim) {
        // If this fails, the next long suffix replaces the file.
        let _ = self.disk.remove(NAME);
    }
}
