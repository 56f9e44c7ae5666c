//! Small private files that appear whole and durable, or not at all.

use super::{FolderError, spare};
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Enrolment, Identity, SecretKey};

pub(super) const KEY: &str = "key";
pub const ENROLMENT: &str = "enrolment";
pub const API_TOKEN: &str = "api-token";
/// The certificate that a node makes for its API, and the key of that.
pub const API_PEMS: [&str; 2] = ["api-cert.pem", "api-key.pem"];
const DRAFT_PREFIX: &str = ".draft-";

/// Bytes from the operating system's secure source, for keys and tokens.
pub fn random_bytes() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the operating system gives random bytes");
    bytes
}

/// Makes the names in a folder durable.
pub fn sync_folder(path: &Path) -> Result<(), FolderError> {
    File::open(path).and_then(|folder| folder.sync_all()).map_err(FolderError::at(path))
}

pub(super) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes a folder that only its owner can enter, and any missing parents. One that exists keeps its mode.
pub fn make_folder(path: &Path) -> Result<(), FolderError> {
    if path.is_dir() {
        return Ok(());
    }
    make_folder(parent(path))?;
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(FolderError::at(path))?;
    sync_folder(parent(path))
}

/// The same for a folder that must not exist yet. In a race for its name, only one wins.
pub(super) fn make_new_folder(path: &Path) -> Result<(), FolderError> {
    make_folder(parent(path))?;
    DirBuilder::new().mode(0o700).create(path).map_err(FolderError::at(path))?;
    sync_folder(parent(path))
}

/// Writes a file that only its owner can read, unless it exists.
pub fn write_new(path: &Path, bytes: &[u8]) -> Result<(), FolderError> {
    // This fails if the name is taken, also in a race. It makes a hard link, which Android forbids, only if no rename can do that.
    publish(path, bytes, |draft| Ok(tempfile::TempPath::try_from_path(draft)?.persist_noclobber(path)?))
}

/// Writes a file that only its owner can read, in place of any that exists.
pub fn write_over(path: &Path, bytes: &[u8]) -> Result<(), FolderError> {
    publish(path, bytes, |draft| fs::rename(draft, path))
}

/// A new name in `folder` that listings leave out.
pub(super) fn draft_in(folder: &Path) -> PathBuf {
    folder.join(format!("{DRAFT_PREFIX}{}", hex::encode(&random_bytes()[..8])))
}

/// The draft of a restore that has passed its checks, and is being moved into `folder`.
pub(super) fn checked_draft_in(folder: &Path) -> PathBuf {
    folder.join(format!("{DRAFT_PREFIX}checked"))
}

/// Removes those that a killed restore left. The caller holds the lock of `folder`.
pub(super) fn remove_draft_folders(folder: &Path) -> Result<(), FolderError> {
    for entry in fs::read_dir(folder).map_err(FolderError::at(folder))? {
        let entry = entry.map_err(FolderError::at(folder))?;
        if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX) && entry.path().is_dir() {
            fs::remove_dir_all(entry.path()).map_err(FolderError::at(&entry.path()))?;
        }
    }
    Ok(())
}

fn publish(path: &Path, bytes: &[u8], name: impl FnOnce(&Path) -> io::Result<()>) -> Result<(), FolderError> {
    make_folder(parent(path))?;
    let draft = draft_in(parent(path));
    let published = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft).and_then(|mut file| {
        file.write_all(bytes)?;
        file.sync_all()?;
        name(&draft)
    });
    // After a rename there is no draft left, and one that cannot be removed does no harm.
    let _ = fs::remove_file(&draft);
    published.map_err(FolderError::at(path))?;
    sync_folder(parent(path))
}

pub(super) fn write_hex(path: &Path, bytes: &[u8]) -> Result<(), FolderError> {
    write_new(path, format!("{}\n", hex::encode(bytes)).as_bytes())
}

fn read_hex(path: &Path) -> Result<Vec<u8>, FolderError> {
    let text = spare::read(path)?;
    // The decoder's own error would quote a byte of the file, which may be a key.
    hex::decode(text.trim_ascii()).map_err(|_| FolderError::damaged(path, "it is not hexadecimal"))
}

pub(super) fn read_key(folder: &Path) -> Result<SecretKey, FolderError> {
    let path = folder.join(KEY);
    let seed = read_hex(&path)?.try_into().map_err(|_| FolderError::damaged(&path, "a key has 32 bytes"))?;
    Ok(SecretKey::from_seed(seed))
}

/// Has `make` write `key` and `names` into a folder that has none of them. If that fails it removes them, so that a retry can succeed.
pub(super) fn with_new_key<T>(
    folder: &Path,
    key: &SecretKey,
    names: &[&str],
    make: impl FnOnce() -> Result<T, FolderError>,
) -> Result<T, FolderError> {
    require_absent(folder, &[&[KEY], names].concat())?;
    make().inspect_err(|_| {
        // Another process may have won the folder.
        let is_own = read_key(folder).is_ok_and(|written| written.public() == key.public());
        for path in names.iter().chain([&KEY]).filter(|_| is_own).map(|name| folder.join(name)) {
            let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
        }
    })
}

pub(super) fn read_enrolment(path: &Path) -> Result<Enrolment, FolderError> {
    Enrolment::from_cbor(&read_hex(path)?).map_err(|malformed| FolderError::damaged(path, malformed))
}

pub(super) fn read_identity(folder: &Path) -> Result<Identity, FolderError> {
    let path = folder.join(ENROLMENT);
    Identity::new(read_key(folder)?, read_enrolment(&path)?).map_err(|invalid| FolderError::damaged(&path, invalid))
}

/// The files in a folder by name, without drafts; none if it does not exist.
pub fn list_folder(folder: &Path) -> Result<Vec<PathBuf>, FolderError> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>).map_err(FolderError::at(folder))?,
    };
    let named = entries.iter().filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    let mut paths: Vec<_> = named.map(fs::DirEntry::path).collect();
    paths.sort();
    Ok(paths)
}

/// Refuses if any of these names is taken in `folder`.
pub(super) fn require_absent(folder: &Path, names: &[&str]) -> Result<(), FolderError> {
    let taken = names.iter().map(|name| folder.join(name)).find(|path| path.symlink_metadata().is_ok());
    taken.map_or(Ok(()), |path| Err(FolderError::Exists(path)))
}
