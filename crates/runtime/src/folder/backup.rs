//! A copy of a node that may be running, and the checked way back.
//!
//! A backup has the node's files under `data/`, and beside it a manifest that is written last.

use super::files::{self, API_PEMS, API_TOKEN, ENROLMENT};
use super::{DataFolder, FolderError, first_decree, spare};
use crate::{BackedUp, Code, Error, Replica, Result};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use twinlaw_history::Hash;
use twinlaw_history::cbor::Codec;
use twinlaw_replica::replica::describe_loss;
use twinlaw_store::{Loss, RealDisk};

const DATA: &str = "data";
/// The folder of a node's named tokens, and the extension of a file in it that grants nothing for now.
pub const TOKENS: &str = "tokens";
pub const SUSPENDED: &str = "suspended";
/// What a backup takes from the data folder as it lies. The store is copied by the replica, which can hold it still.
const SETTINGS: [&str; 7] = [files::KEY, ENROLMENT, first_decree::FILE, API_TOKEN, TOKENS, API_PEMS[0], API_PEMS[1]];

/// Told a stage, how much of it is done, and of what total (0 if that is not known).
pub type Report<'a> = &'a dyn Fn(&str, u64, u64);

/// What a backup holds.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Manifest {
    pub name: String,
    pub entries: u64,
    pub history_hash: Hash,
    /// The SHA-256 of each file, by its path under `data/`.
    pub files: BTreeMap<PathBuf, Hash>,
}

impl Manifest {
    pub const FILE: &str = "backup.json";

    /// Earlier releases went on past damage when they made a backup, and left its record there.
    pub fn losses(&self) -> impl Iterator<Item = String> {
        self.files.keys().filter_map(|file| Loss::of_file(file.file_name()?.to_str()?)).map(|loss| describe_loss(&loss))
    }
}

impl DataFolder {
    /// Copies this folder, whose replica runs, with all that was acknowledged before the call. If it cannot, it fails.
    pub fn back_up(&self, replica: &Replica, backup: &Path, report: Report<'_>) -> Result<Manifest> {
        if replica.is_unproven_copy() {
            replica.require_ready()?;
        }
        self.write_backup(replica, backup, report)
    }

    pub(super) fn write_backup(&self, replica: &Replica, backup: &Path, report: Report<'_>) -> Result<Manifest> {
        replica.require_whole()?;
        if replica.note(twinlaw_ordered::DOUBT_NOTE).is_some() && (!replica.is_ready() || replica.archive().is_some()) {
            let detail = "this plant was rebuilt, and still waits for an archive: its status says what ends that";
            return Err(crate::Error::new(crate::Code::CatchingUp, detail));
        }
        // A folder with a key is another node's, or a fleet's.
        files::require_absent(backup, &[Manifest::FILE, DATA, files::KEY])?;
        let copy = DataFolder { path: backup.join(DATA) };
        // Of two backups into one folder, only one gets past this.
        files::make_new_folder(&copy.path)?;
        let written = self.copy_to(&copy, replica, report).and_then(|manifest| {
            let text = serde_json::to_vec_pretty(&manifest).expect("the node names its files in ASCII");
            Ok(files::write_new(&backup.join(Manifest::FILE), &text).map(|()| manifest)?)
        });
        written.inspect_err(|_| drop(fs::remove_dir_all(&copy.path)))
    }

    fn copy_to(&self, copy: &DataFolder, replica: &Replica, report: Report<'_>) -> Result<Manifest> {
        report("copying", 0, 0);
        let held = replica.backup(Arc::new(RealDisk::open(&copy.store_path())?))?;
        // Another reader may have found damage meanwhile.
        replica.require_whole()?;
        // A restore makes a new owner's token, so whoever reads the backup need not get the live one.
        for setting in SETTINGS.into_iter().filter(|setting| *setting != API_TOKEN) {
            for name in walk(&self.path, Path::new(setting))? {
                copy_hashing(&self.path.join(&name), Some(&copy.path.join(&name)))?;
            }
        }
        // A folder that was moved or removed under its node leaves only what the node has in memory.
        if !self.path.exists() {
            files::write_hex(&copy.path.join(files::KEY), &replica.identity().secret().seed())?;
            files::write_hex(&copy.path.join(ENROLMENT), &replica.identity().enrolment().to_cbor())?;
        }
        // This folder may be running on spare copies, which a backup does not take.
        copy.identity()?;
        if let Some(name) = API_PEMS.iter().find(|name| spare::is_lost(&fs::read(copy.path.join(name)))) {
            let cause = "the disk has lost it. Start the node again, which mends that";
            return Err(FolderError::damaged(&self.path.join(name), cause).into());
        }
        let (names, mut files) = (walk(&copy.path, Path::new(""))?, BTreeMap::new());
        for name in &names {
            report("reading the copy", files.len() as u64, names.len() as u64);
            // A store leaves unsynced what a start can do without, but the hash covers that too.
            let path = copy.path.join(name);
            File::open(&path).and_then(|file| file.sync_all()).map_err(FolderError::at(&path))?;
            files.insert(name.clone(), copy_hashing(&path, None)?);
        }
        files::sync_folder(&copy.store_path())?;
        let name = replica.identity().enrolment().name().to_owned();
        Ok(Manifest { name, entries: held.entries, history_hash: held.history_hash, files })
    }

    /// Makes a data folder from a backup. It is checked in a draft, so a bad backup leaves nothing that would start.
    pub fn restore(backup: &Path, path: &Path, report: Report<'_>) -> Result<Manifest> {
        let listed = backup.join(Manifest::FILE);
        let text = fs::read(&listed).map_err(FolderError::at(&listed))?;
        let manifest: Manifest = serde_json::from_slice(&text).map_err(|cause| FolderError::damaged(&listed, cause))?;
        let (folder, checked) = (DataFolder { path: path.to_owned() }, files::checked_draft_in(path));
        if checked.exists() && !path.join(ENROLMENT).exists() {
            let _lock = folder.lock()?;
            folder.take_back(&manifest)?;
        }
        DataFolder::require_vacant(path)?;
        files::require_absent(path, &SETTINGS)?;
        files::make_folder(path)?;
        let _lock = folder.lock()?;
        files::remove_draft_folders(path)?;
        let draft = DataFolder { path: files::draft_in(path) };
        let filled = draft
            .fill(&backup.join(DATA), &manifest, report)
            .and_then(|()| Ok(fs::rename(&draft.path, &checked).map_err(FolderError::at(&checked))?));
        filled.inspect_err(|_| drop(fs::remove_dir_all(&draft.path)))?;
        files::sync_folder(path)?;
        DataFolder { path: checked.clone() }.move_to(path)?;
        let _ = fs::remove_dir(checked);
        Ok(manifest)
    }

    /// Puts back in its draft what a restore of this node had moved here when it was interrupted.
    fn take_back(&self, manifest: &Manifest) -> Result<(), FolderError> {
        let (draft, key) = (files::checked_draft_in(&self.path), self.path.join(files::KEY));
        let is_others = key.exists() && manifest.files.get(Path::new(files::KEY)) != Some(&copy_hashing(&key, None)?);
        if is_others || !draft.join(ENROLMENT).exists() || self.path.join(ENROLMENT).exists() {
            return Ok(());
        }
        for from in SETTINGS.map(|name| self.path.join(name)).into_iter().chain([self.store_path()]) {
            let to = draft.join(from.file_name().expect("it has a name"));
            if from.exists() && !to.exists() {
                fs::rename(&from, &to).map_err(FolderError::at(&from))?;
            }
        }
        files::sync_folder(&self.path)
    }

    fn fill(&self, source: &Path, manifest: &Manifest, report: Report<'_>) -> Result<()> {
        let take = |(name, hash): (&PathBuf, &Hash), is_copied: bool| -> Result<()> {
            let from = source.join(name);
            if !name.components().all(|part| matches!(part, Component::Normal(_))) {
                return Err(FolderError::damaged(&from, "the manifest names a file outside the backup").into());
            }
            if copy_hashing(&from, is_copied.then_some(&self.path.join(name)))? != *hash {
                return Err(FolderError::damaged(&from, "it has changed since the backup was made").into());
            }
            Ok(())
        };
        // Secrets are copied last, so that a restore which is killed in its long checks leaves none behind.
        let is_history = |name: &PathBuf| self.path.join(name).starts_with(self.store_path());
        for (index, file) in manifest.files.iter().enumerate() {
            report("copying", index as u64, manifest.files.len() as u64);
            take(file, is_history(file.0))?;
        }
        let disk = Arc::new(RealDisk::open(&self.store_path())?);
        let (identity, _, options) = DataFolder { path: source.to_owned() }.new_life()?;
        let held = BackedUp { entries: manifest.entries, history_hash: manifest.history_hash };
        let replica = crate::open_backup(disk, identity, options, &held)?;
        let verification = replica.verify(&mut |step| report(step.stage, step.done, step.total))?;
        // A false receipt is part of the history, and no fault of the copy.
        if let Some(fault) = verification.faults.first() {
            return Err(Error::new(Code::Damaged, format!("the backup's history is not sound: {fault}")));
        }
        replica.make_later_than_its_folder()?;
        let is_kept = |name: &PathBuf| !is_history(name) && name != Path::new(API_TOKEN);
        manifest.files.iter().filter(|(name, _)| is_kept(name)).try_for_each(|file| take(file, true))?;
        // The owner's token may have been replaced since the backup was made, because it had leaked.
        files::write_hex(&self.path.join(API_TOKEN), &files::random_bytes())?;
        // The manifest may have left out the key.
        self.identity()?;
        Ok(self.suspend_tokens()?)
    }

    /// Any of them may have been removed since the backup was made, and no history tells of that.
    fn suspend_tokens(&self) -> Result<(), FolderError> {
        let folder = self.path.join(TOKENS);
        for token in files::list_folder(&folder)? {
            fs::rename(&token, token.with_extension(SUSPENDED)).map_err(FolderError::at(&token))?;
            files::sync_folder(&folder)?;
        }
        Ok(())
    }

    /// The enrolment goes last, since it is what makes a data folder.
    fn move_to(&self, path: &Path) -> Result<(), FolderError> {
        let (last, first): (Vec<_>, _) =
            files::list_folder(&self.path)?.into_iter().partition(|entry| entry.ends_with(ENROLMENT));
        for entries in [first, last] {
            for from in entries {
                let to = path.join(from.file_name().expect("a listed entry has a name"));
                fs::rename(&from, &to).map_err(FolderError::at(&to))?;
            }
            files::sync_folder(path)?;
        }
        Ok(())
    }
}

/// The files at or under `name` in `root`, as paths from `root`.
fn walk(root: &Path, name: &Path) -> Result<Vec<PathBuf>, FolderError> {
    if root.join(name).is_file() {
        return Ok(vec![name.to_owned()]);
    }
    let mut found = Vec::new();
    for entry in files::list_folder(&root.join(name))? {
        found.extend(walk(root, entry.strip_prefix(root).expect("listed under it"))?);
    }
    Ok(found)
}

/// Hashes a file, and on the way makes a private, durable copy if asked.
fn copy_hashing(from: &Path, to: Option<&Path>) -> Result<Hash, FolderError> {
    let create = |to: &Path| {
        files::make_folder(files::parent(to))?;
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(to);
        file.map_err(FolderError::at(to))
    };
    let mut source = File::open(from).map_err(FolderError::at(from))?;
    let mut copy = to.map(create).transpose()?.zip(to);
    let (mut hasher, mut buffer) = (Sha256::new(), vec![0; 1 << 20]);
    loop {
        let bytes = match source.read(&mut buffer) {
            Ok(0) => break,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            read => &buffer[..read.map_err(FolderError::at(from))?],
        };
        hasher.update(bytes);
        copy.iter_mut().try_for_each(|(file, to)| file.write_all(bytes).map_err(FolderError::at(to)))?;
    }
    if let Some((file, to)) = copy {
        file.sync_all().map_err(FolderError::at(to))?;
        files::sync_folder(files::parent(to))?;
    }
    Ok(Hash(hasher.finalize().into()))
}
