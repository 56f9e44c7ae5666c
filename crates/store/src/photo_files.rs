//! The photos that a plant keeps beside its log until the archives have them, each as one file.
//!
//! A file gets its name only once its bytes are durable, and a photo counts as held only once that name is.

use crate::disk::{Temporaries, Temporary, read_or_zeros};
use crate::{Disk, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use twinlaw_history::{Domain, PhotoId, limits};

const PREFIX: &str = "photo.";
/// Before the name of a damaged file, which is left for a person to look at.
const SET_ASIDE_PREFIX: &str = "torn-";
/// Files that are open at once while a batch is written.
const OPEN_FILES_MAX: usize = 32;

/// What has become of the files since the last look.
#[derive(Debug, Default)]
pub struct PhotoNews {
    /// The first look gives all that the folder had at the start.
    pub gained: Vec<PhotoId>,
    /// A file was found damaged, or was gone.
    pub has_lost_one: bool,
}

#[derive(Default)]
struct Listing {
    sizes: BTreeMap<PhotoId, u64>,
    size_bytes: u64,
    news: PhotoNews,
}

impl Listing {
    fn add(&mut self, id: PhotoId, size_bytes: u64) {
        if self.sizes.insert(id, size_bytes).is_none() {
            self.size_bytes += size_bytes;
            self.news.gained.push(id);
        }
    }

    fn remove(&mut self, id: PhotoId) -> bool {
        self.sizes.remove(&id).inspect(|size_bytes| self.size_bytes -= size_bytes).is_some()
    }
}

/// Only the calls that return a `Result` wait for the disk.
pub struct PhotoFiles {
    disk: Arc<dyn Disk>,
    temporaries: Arc<Temporaries>,
    listing: Mutex<Listing>,
}

fn name_of(id: PhotoId) -> String {
    format!("{PREFIX}{id}")
}

impl PhotoFiles {
    pub(crate) fn open(disk: Arc<dyn Disk>, temporaries: Arc<Temporaries>) -> Result<PhotoFiles> {
        let mut listing = Listing::default();
        for name in disk.list()? {
            if let Some(id) = name.strip_prefix(PREFIX).and_then(|id| id.parse().ok()) {
                listing.add(id, disk.open(&name)?.size_bytes()?);
            }
        }
        if !listing.sizes.is_empty() {
            // The last process may have been killed before it synced a name.
            disk.sync_folder()?;
        }
        Ok(PhotoFiles { disk, temporaries, listing: listing.into() })
    }

    pub fn has(&self, id: PhotoId) -> bool {
        self.size_of(id).is_some()
    }

    /// In bytes. None unless the photo is held.
    pub fn size_of(&self, id: PhotoId) -> Option<u64> {
        self.listing.lock().sizes.get(&id).copied()
    }

    /// In ascending order.
    pub fn ids(&self) -> Vec<PhotoId> {
        self.listing.lock().sizes.keys().copied().collect()
    }

    pub fn count(&self) -> usize {
        self.listing.lock().sizes.len()
    }

    /// The size of all the files.
    pub fn size_bytes(&self) -> u64 {
        self.listing.lock().size_bytes
    }

    pub fn take_news(&self) -> PhotoNews {
        std::mem::take(&mut self.listing.lock().news)
    }

    /// Makes these photos durable. Each comes with the id of its bytes.
    pub fn keep(&self, photos: &[(PhotoId, Bytes)]) -> Result<()> {
        let new = BTreeMap::from_iter(photos.iter().filter(|(id, _)| !self.has(*id)).map(|(id, bytes)| (*id, bytes)));
        let new = Vec::from_iter(new);
        if new.is_empty() {
            return Ok(());
        }
        let written = new.chunks(OPEN_FILES_MAX).try_for_each(|photos| self.write(photos));
        written.inspect_err(|_| self.temporaries.remove_litter())?;
        self.disk.sync_folder()?;
        let mut listing = self.listing.lock();
        new.iter().for_each(|(id, bytes)| listing.add(*id, bytes.len() as u64));
        Ok(())
    }

    /// All are written before the first is synced, so that the file system can commit them together.
    fn write(&self, photos: &[(PhotoId, &Bytes)]) -> io::Result<()> {
        let draft = |bytes: &Bytes| {
            let draft = self.temporaries.create()?;
            draft.file.write_at(0, bytes).map(|()| draft)
        };
        let drafts: Vec<Temporary> = photos.iter().map(|(_, bytes)| draft(bytes)).collect::<io::Result<_>>()?;
        drafts.iter().try_for_each(|draft| draft.file.sync())?;
        drafts.into_iter().zip(photos).try_for_each(|(draft, (id, _))| draft.keep_as(&name_of(*id)).map(drop))
    }

    /// None unless the photo is held. A file that has other bytes or a lost sector is set aside, and its photo is no longer held.
    pub fn get(&self, id: PhotoId) -> Result<Option<Bytes>> {
        let Some(size_bytes) = self.size_of(id) else { return Ok(None) };
        let (name, mut bytes) = (name_of(id), vec![0; size_bytes.min(limits::PHOTO_BYTES as u64) as usize]);
        match self.disk.open(&name).and_then(|file| read_or_zeros(&*file, 0, &mut bytes)) {
            Ok(_) if Domain::Photo.hash(&bytes) == id.0 => return Ok(Some(bytes.into())),
            Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
                return Err(error.into());
            }
            _ => self.disk.check_losses()?,
        }
        // If it is not listed, it has only been removed meanwhile.
        let was_listed = self.listing.lock().remove(id);
        if was_listed {
            tracing::error!(photo = %id, "the file of a photo is damaged or gone, so another copy must be found");
            // If this fails, the next start lists the file, and its first read finds the damage again.
            let _ = self.disk.rename(&name, &format!("{SET_ASIDE_PREFIX}{name}"));
            self.listing.lock().news.has_lost_one = true;
        }
        Ok(None)
    }

    /// The archives must have the photo. After a power loss its file may be back.
    pub fn remove(&self, id: PhotoId) -> Result<()> {
        self.listing.lock().remove(id);
        match self.disk.remove(&name_of(id)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }
}
