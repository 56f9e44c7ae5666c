use super::FolderError;
use super::copied::Births;
use super::files::{self, API_TOKEN, ENROLMENT, KEY};
use super::{EnrolmentFile, first_decree, mark, spare};
use crate::{Fuse, Options, Replica};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Identity, Invalid, PublicKey, Role, SecretKey};
use twinlaw_store::{FileLock, RealDisk};

/// A killed process keeps its lock until its memory has been freed, so a restart waits up to two seconds for it.
const LOCK_TRIES: u32 = 200;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

const STORE: &str = "store";

/// One node's folder: `key`, `enrolment`, `api-token`, their copies under `spare/`, and its history under `store/`.
#[derive(Debug, Clone)]
pub struct DataFolder {
    pub(super) path: PathBuf,
}

/// The sole right to change a folder. It ends when dropped, or when the process does.
#[derive(Debug)]
#[must_use]
pub struct FolderLock(#[expect(dead_code, reason = "it is only dropped")] FileLock);

impl DataFolder {
    /// Makes a folder for a node that is already enrolled. Only the API token is random.
    pub fn create(path: &Path, identity: &Identity) -> Result<DataFolder, FolderError> {
        DataFolder::begin(path, identity.secret())?;
        DataFolder::finish(path, &EnrolmentFile::first(identity.enrolment().clone()))
    }

    /// Refuses if `path` holds anything that [`DataFolder::create`] would write.
    pub fn require_vacant(path: &Path) -> Result<(), FolderError> {
        files::require_absent(path, &[KEY, ENROLMENT, API_TOKEN, STORE])
    }

    /// Keeps a key that still has to be enrolled. Only its public half need leave the device.
    pub fn begin(path: &Path, key: &SecretKey) -> Result<(), FolderError> {
        DataFolder::require_vacant(path)?;
        files::write_hex(&path.join(KEY), &key.seed())
    }

    /// Begins the folder with a new key, unless it has one that awaits its enrolment.
    pub fn make_key(path: &Path) -> Result<PublicKey, FolderError> {
        if let Some(key) = DataFolder::awaited_key(path)? {
            return Ok(key);
        }
        let key = SecretKey::from_seed(files::random_bytes());
        DataFolder::begin(path, &key).map(|()| key.public())
    }

    /// The public key of a folder that was begun and not finished.
    pub fn awaited_key(path: &Path) -> Result<Option<PublicKey>, FolderError> {
        let awaiting = path.join(KEY).exists() && !path.join(ENROLMENT).exists();
        awaiting.then(|| files::read_key(path).map(|key| key.public())).transpose()
    }

    /// Adds the enrolment, last of all: a folder without one is not yet a data folder.
    /// Only a plant that `is_first` under its name may start empty. A replacement must get back what the plant that it
    /// replaces had acknowledged.
    pub fn finish(path: &Path, file: &EnrolmentFile) -> Result<DataFolder, FolderError> {
        let &EnrolmentFile { ref enrolment, is_first, .. } = file;
        if Identity::new(files::read_key(path)?, enrolment.clone())?.role() == Role::Root {
            return Err(Invalid::Misplaced("a node is a plant or a tablet, never a root").into());
        }
        files::require_absent(path, &[ENROLMENT])?;
        if !path.join(API_TOKEN).exists() {
            files::write_hex(&path.join(API_TOKEN), &files::random_bytes())?;
        }
        if enrolment.role() == Role::Tablet || is_first {
            mark::leave(path)?;
        } else if mark::read(path)?.is_some() {
            // An enrolment that failed here has left it.
            mark::use_up(path)?;
        }
        first_decree::leave(path, file.first_decree.as_deref())?;
        files::write_hex(&path.join(ENROLMENT), &enrolment.to_cbor())?;
        Ok(DataFolder { path: path.to_owned() })
    }

    /// Finds a folder, and neither locks nor changes it.
    pub fn open(path: &Path) -> Result<DataFolder, FolderError> {
        let holds = |name| path.join(name).try_exists().map_err(FolderError::at(path));
        if holds(ENROLMENT)? && files::read_enrolment(&path.join(ENROLMENT))?.role() != Role::Root {
            Ok(DataFolder { path: path.to_owned() })
        } else {
            Err(FolderError::NotEnrolled(path.to_owned()))
        }
    }

    /// Take this before opening the store, and keep it until the store is closed.
    pub fn lock(&self) -> Result<FolderLock, FolderError> {
        for _ in 0..LOCK_TRIES {
            match File::open(&self.path).and_then(FileLock::exclusive).map_err(FolderError::at(&self.path))? {
                Some(lock) => return Ok(FolderLock(lock)),
                None => std::thread::sleep(LOCK_PAUSE),
            }
        }
        Err(FolderError::InUse(self.path.clone()))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the node's history is. Whoever opens the store first makes this folder.
    pub fn store_path(&self) -> PathBuf {
        self.path.join(STORE)
    }

    pub fn identity(&self) -> Result<Identity, FolderError> {
        files::read_identity(&self.path)
    }

    pub(super) fn new_life(&self) -> Result<(Identity, u64, Options), FolderError> {
        let identity = self.identity()?;
        let seed = u64::from_le_bytes(*files::random_bytes().first_chunk().expect("8 of 32 bytes"));
        let options = Options::new(&identity, seed);
        Ok((identity, seed, options))
    }

    /// Opens the node's history to run it. This alone recovers from a crash and repairs damage, and it puts on record
    /// whatever it has to give up.
    pub fn open_replica(&self) -> crate::Result<Replica> {
        self.open_replica_with(|_| {})
    }

    /// The same, with other options than the defaults.
    pub fn open_replica_with(&self, change: impl FnOnce(&mut Options)) -> crate::Result<Replica> {
        self.open_replica_under(None, change)
    }

    /// The same, for a node that is a guest in its process if it has a fuse.
    pub fn open_replica_under(&self, fuse: Option<&Fuse>, change: impl FnOnce(&mut Options)) -> crate::Result<Replica> {
        let (identity, seed, mut options) = self.new_life()?;
        change(&mut options);
        let had_lock = self.store_path().join(twinlaw_store::LOCK_FILE).exists();
        let disk = Arc::new(RealDisk::open_as(&self.store_path(), fuse.map(Fuse::guest))?);
        let has_run = spare::exists(&self.path);
        let was_wiped = has_run && twinlaw_store::Disk::list(&*disk).is_ok_and(|files| files.is_empty());
        let by_lock_file = || Births::by_lock_file(&self.store_path(), identity.role());
        let births = Births::of(&self.store_path(), had_lock).or_else(by_lock_file);
        let replica = crate::start_replica(disk, identity, seed, options)?;
        spare::keep(&self.path);
        let mark = mark::read(&self.path)?;
        replica.settle_provenance(mark)?;
        if was_wiped {
            replica.note_wipe();
        }
        births.map_or(Ok(()), |births| births.distrust_if_new(&replica, mark, has_run))?;
        first_decree::admit(&self.path, &replica);
        mark.map_or(Ok(()), |_| mark::use_up(&self.path))?;
        Ok(replica)
    }

    /// The owner's token, which may do everything.
    pub fn api_token(&self) -> Result<String, FolderError> {
        let path = self.path.join(API_TOKEN);
        let token = String::from_utf8_lossy(&spare::read(&path)?).trim().to_owned();
        if token.len() < 16 { Err(FolderError::damaged(&path, "a token has at least 16 bytes")) } else { Ok(token) }
    }
}
