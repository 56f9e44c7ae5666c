//! Who may call the API: the owner, with `DIR/api-token`, and the holders of named tokens.
//!
//! A named token is a file `DIR/tokens/HASH`, which says what the token with that SHA-256 may do. So the folder never
//! holds the token itself, and a running node sees one added or removed at once. A restore renames each file to
//! `HASH.suspended`, under which it grants nothing.
//!
//! A token for the metrics alone is a file `DIR/tokens/metrics-HASH`, and that name decides its access. The file itself says
//! `read-only`, so that `cb3e7c20` can list and remove the token. That release looks for no such name, and so never accepts it.

use foldhash::HashMap;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::SystemTime;
use std::{fs, io};
use subtle::ConstantTimeEq;
use twinlaw_history::limits::NAME_BYTES;
use twinlaw_runtime::folder::{self, API_TOKEN, DataFolder, FolderError, SUSPENDED, TOKENS};
use twinlaw_runtime::{Authority, Code, Error};

/// The name that receipts record for the owner's token.
pub const OWNER: &str = "owner";

const METRICS_PREFIX: &str = "metrics-";

/// Each level may do all that those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    MetricsOnly,
    ReadOnly,
    /// It may also submit orders whose steps are all of the kinds in [`Caller::may`].
    SomeSteps,
    ReadWrite,
    Owner,
}

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Caller {
    pub name: String,
    pub access: Access,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub may: Vec<String>,
}

/// A named token, as it is listed.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Listed {
    #[serde(flatten)]
    pub caller: Caller,
    /// It came back with a restore, and has not been resumed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub suspended: bool,
}

/// The token that a call began with. A call can last for minutes, so it is checked again before the call has any effect.
pub(crate) type Pass = Arc<Grant>;

/// What a token's file said when it was read. All calls with that token share one, so a tick looks at the file once for them all.
#[derive(Debug)]
pub(crate) struct Grant {
    pub caller: Caller,
    source: Source,
    /// A check has found the file changed or gone, so the next call reads it again.
    is_outdated: AtomicBool,
}

#[derive(Debug)]
enum Source {
    Owner(Arc<OwnersToken>, TokenHash),
    /// The token's file, and when that had last been changed.
    Named(PathBuf, SystemTime),
}

impl Grant {
    fn is_valid(&self) -> io::Result<bool> {
        match &self.source {
            Source::Owner(owner, hash) => Ok(owner.is(hash)),
            Source::Named(file, changed_at) if fs::metadata(file)?.modified()? == *changed_at => Ok(true),
            Source::Named(file, _) => {
                self.is_outdated.store(true, Relaxed);
                Ok(read(file)? == self.caller)
            }
        }
    }
}

impl Authority for Grant {
    fn check(&self) -> Result<(), Error> {
        let refusal = match self.is_valid() {
            Ok(true) => return Ok(()),
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => unreadable(&cause),
            _ => Error::new(Code::Unauthorized, "this call's token has been removed"),
        };
        self.is_outdated.store(true, Relaxed);
        Err(refusal)
    }
}

type TokenHash = [u8; 32];
/// A file's inode and size, and when that last changed.
type Stamp = (u64, u64, i64, i64);

/// It follows its file. While that is gone or has no token, the last one stands, since a node whose files were removed must
/// still be backed up.
#[derive(Debug)]
pub(crate) struct OwnersToken {
    data: DataFolder,
    file: PathBuf,
    last: Mutex<(Option<Stamp>, TokenHash)>,
}

impl OwnersToken {
    fn is(&self, given: &TokenHash) -> bool {
        let stamp = fs::metadata(&self.file).ok().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()));
        let mut last = self.last.lock();
        if stamp != last.0
            && let Ok(token) = self.data.api_token()
        {
            *last = (stamp, hash(token.as_bytes()));
        }
        last.1.ct_eq(given).into()
    }
}

fn unreadable(cause: &io::Error) -> Error {
    Error::new(Code::Storage, format!("cannot read the named tokens: {cause}"))
}

#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("a token's name has 1 to {NAME_BYTES} bytes")]
    Name,
    #[error("there is already a token named {0:?}")]
    Taken(String),
    #[error("there is no named token {0:?}")]
    Unknown(String),
    #[error(transparent)]
    Folder(#[from] FolderError),
}

pub struct Tokens {
    folder: PathBuf,
    owner: Arc<OwnersToken>,
    /// The tokens that have been used.
    known: Mutex<HashMap<TokenHash, Pass>>,
}

fn hash(token: &[u8]) -> TokenHash {
    Sha256::digest(token).into()
}

fn read(path: &Path) -> io::Result<Caller> {
    let caller: Caller = serde_json::from_slice(&fs::read(path)?)?;
    let is_for_metrics =
        path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(METRICS_PREFIX.as_bytes()));
    Ok(if is_for_metrics { Caller { access: Access::MetricsOnly, ..caller } } else { caller })
}

fn is_damage(error: &FolderError) -> bool {
    let is_garbled =
        |cause: &io::Error| matches!(cause.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof);
    matches!(error, FolderError::Io { cause, .. } if is_garbled(cause) || cause.raw_os_error() == Some(libc::EIO))
}

impl Tokens {
    pub fn open(data: &DataFolder) -> Result<Tokens, FolderError> {
        let last = Mutex::new((None, hash(data.api_token()?.as_bytes())));
        Ok(Tokens {
            folder: data.path().join(TOKENS),
            owner: Arc::new(OwnersToken { data: data.clone(), file: data.path().join(API_TOKEN), last }),
            known: Mutex::default(),
        })
    }

    fn path(&self, token: &[u8]) -> PathBuf {
        self.folder.join(hex::encode(hash(token)))
    }

    fn metrics_path(&self, token: &[u8]) -> PathBuf {
        self.folder.join(format!("{METRICS_PREFIX}{}", hex::encode(hash(token))))
    }

    /// What the token could do at the last look at its file. The caller must [check](Authority::check) that before its call
    /// has any effect or any answer.
    pub(crate) fn remembered(&self, token: &[u8]) -> Option<Pass> {
        self.known.lock().get(&hash(token)).filter(|pass| !pass.is_outdated.load(Relaxed)).cloned()
    }

    /// What the token may do now. Only hashes are compared or looked up, so the time taken says nothing about any token.
    pub(crate) async fn pass(&self, token: &[u8]) -> Result<Pass, Error> {
        if let Some(pass) = self.remembered(token).filter(|pass| pass.check().is_ok()) {
            return Ok(pass);
        }
        self.known.lock().remove(&hash(token));
        let (caller, source) = Box::pin(self.look_up(token)).await?;
        let pass = Arc::new(Grant { caller, source, is_outdated: AtomicBool::new(false) });
        self.known.lock().insert(hash(token), pass.clone());
        Ok(pass)
    }

    async fn look_up(&self, token: &[u8]) -> Result<(Caller, Source), Error> {
        let given = hash(token);
        if self.owner.is(&given) {
            let caller = Caller { name: OWNER.into(), access: Access::Owner, may: Vec::new() };
            return Ok((caller, Source::Owner(self.owner.clone(), given)));
        }
        let mut detail = "this is not one of the node's tokens";
        for path_of in [Tokens::path, Tokens::metrics_path] {
            let (file, path) = (path_of(self, token), path_of(self, token));
            let load = move || io::Result::Ok((fs::metadata(&path)?.modified()?, read(&path)?));
            match tokio::task::spawn_blocking(load).await.unwrap_or_else(|ended| Err(ended.into())) {
                Ok((changed_at, caller)) => return Ok((caller, Source::Named(file, changed_at))),
                Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(unreadable(&cause)),
                Err(_) if file.with_extension(SUSPENDED).exists() => {
                    detail =
                        "the node was restored from a backup, so this token is suspended until `twinlaw token resume`";
                }
                Err(_) => {}
            }
        }
        Err(Error::new(Code::Unauthorized, detail))
    }

    /// Makes a token. This is the only time that it is known.
    pub fn add(&self, caller: &Caller) -> Result<String, TokenError> {
        let name = caller.name.as_str();
        if !(1..=NAME_BYTES).contains(&name.len()) {
            return Err(TokenError::Name);
        }
        folder::make_folder(&self.folder)?;
        let lock = || fs::File::open(&self.folder).and_then(|folder| folder.lock().map(|()| folder));
        let _one_at_a_time = lock().map_err(FolderError::at(&self.folder))?;
        // A damaged file grants nothing, so its name is free.
        let others = self.each()?.into_iter().filter(|token| !token.as_ref().is_err_and(is_damage));
        if name == OWNER || others.collect::<Result<Vec<_>, _>>()?.iter().any(|listed| listed.caller.name == name) {
            return Err(TokenError::Taken(name.into()));
        }
        let token = hex::encode(folder::random_bytes());
        let path_of = if caller.access == Access::MetricsOnly { Tokens::metrics_path } else { Tokens::path };
        let stored = Caller { access: caller.access.max(Access::ReadOnly), ..caller.clone() };
        let path = path_of(self, token.as_bytes());
        folder::write_new(&path, &serde_json::to_vec(&stored).expect("plain fields"))?;
        self.hand_over(&path).map_err(FolderError::at(&path))?;
        Ok(token)
    }

    /// What root writes in another user's data folder becomes that user's, or their node could not read it.
    fn hand_over(&self, file: &Path) -> io::Result<()> {
        let data = fs::metadata(self.folder.parent().expect("it is in the data folder"))?;
        if fs::metadata(file)?.uid() == 0 && data.uid() != 0 {
            [file, &self.folder].iter().try_for_each(|path| lchown(path, Some(data.uid()), Some(data.gid())))?;
        }
        Ok(())
    }

    pub fn remove(&self, name: &str) -> Result<(), TokenError> {
        self.change(name, |path| fs::remove_file(path))
    }

    /// Lets a token work again that a restore has suspended.
    pub fn resume(&self, name: &str) -> Result<(), TokenError> {
        self.change(name, |path| fs::rename(path, path.with_extension("")))
    }

    fn change(&self, name: &str, change: impl Fn(&Path) -> io::Result<()>) -> Result<(), TokenError> {
        // Another token's damaged file must not keep this one alive.
        let (mut named, mut unread) = (Vec::new(), None);
        for path in folder::list_folder(&self.folder)? {
            match read(&path) {
                Ok(caller) => named.extend((caller.name == name).then_some(path)),
                Err(cause) => unread = Some(FolderError::at(&path)(cause)),
            }
        }
        if named.is_empty() {
            return Err(unread.map_or_else(|| TokenError::Unknown(name.into()), TokenError::Folder));
        }
        named.iter().try_for_each(|path| change(path).map_err(FolderError::at(path)))?;
        Ok(folder::sync_folder(&self.folder)?)
    }

    /// The named tokens by name, after an error for each file that cannot be read.
    pub fn each(&self) -> Result<Vec<Result<Listed, FolderError>>, FolderError> {
        let listed = |path: PathBuf| {
            let caller = read(&path).map_err(FolderError::at(&path))?;
            Ok(Listed { caller, suspended: path.extension() == Some(SUSPENDED.as_ref()) })
        };
        let mut tokens = Vec::from_iter(folder::list_folder(&self.folder)?.into_iter().map(listed));
        tokens.sort_by_cached_key(|token| token.as_ref().ok().map(|token| token.caller.name.clone()));
        Ok(tokens)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use twinlaw_history::{Identity, Role, SecretKey};

    fn tokens_in(path: &Path) -> Tokens {
        let root = Identity::found(SecretKey::from_seed([0; 32]));
        let plant = root.enrol_with_secret(SecretKey::from_seed([1; 32]), "lyon", Role::Plant).unwrap();
        Tokens::open(&DataFolder::create(path, &plant).unwrap()).unwrap()
    }

    fn named(name: &str) -> Caller {
        Caller { name: name.into(), access: Access::ReadWrite, may: Vec::new() }
    }

    #[test]
    fn of_tokens_that_are_added_at_once_under_one_name_only_one_is_made() {
        let scratch = tempfile::tempdir().unwrap();
        let (tokens, start) = (tokens_in(scratch.path()), std::sync::Barrier::new(8));
        let add_each = || (0..10).for_each(|number| _ = (start.wait(), tokens.add(&named(&number.to_string()))));
        std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(add_each)));
        assert_eq!(tokens.each().unwrap().len(), 10);
    }

    #[tokio::test]
    async fn replacing_the_owners_token_ends_the_old_one_and_its_calls_but_removing_the_file_does_not() {
        let scratch = tempfile::tempdir().unwrap();
        let (tokens, new) = (tokens_in(scratch.path()), b"another long token");
        let old = tokens.owner.data.api_token().unwrap();
        let begun = tokens.pass(old.as_bytes()).await.unwrap();
        fs::write(&tokens.owner.file, new).unwrap();
        assert!(tokens.pass(old.as_bytes()).await.is_err() && begun.check().is_err());
        fs::remove_file(&tokens.owner.file).unwrap();
        assert_eq!(tokens.pass(new).await.unwrap().caller.access, Access::Owner);
    }

    #[test]
    fn a_token_can_be_added_and_removed_beside_a_damaged_one() {
        let scratch = tempfile::tempdir().unwrap();
        let tokens = tokens_in(scratch.path());
        let token = tokens.add(&named("erp")).unwrap();
        fs::write(tokens.path(b"another"), [0; 40]).unwrap();
        tokens.add(&named("mes")).unwrap();
        tokens.remove("erp").unwrap();
        assert!(!tokens.path(token.as_bytes()).exists());
    }

    #[test]
    fn a_new_token_belongs_to_the_folders_owner() {
        let scratch = tempfile::tempdir().unwrap();
        // Only root can give the folder away. Anyone else remains its owner.
        let _ = lchown(scratch.path(), Some(4321), Some(4321));
        let tokens = tokens_in(scratch.path());
        // This is what version 0.1.0 wrote.
        let caller = serde_json::from_str(r#"{"name":"erp","access":"read-write"}"#).unwrap();
        let file = tokens.path(tokens.add(&caller).unwrap().as_bytes());
        let owner = |path: &Path| fs::metadata(path).unwrap().uid();
        assert_eq!([owner(&tokens.folder), owner(&file)], [owner(scratch.path()); 2]);
    }
}
