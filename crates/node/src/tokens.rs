//! Who may call the API: the owner, with `DIR/api-token`, and the holders of named tokens.
//!
//! A named token is a file `DIR/tokens/HASH`, which says what the token with that SHA-256 may do. So the folder never
//! holds the token itself, and a running node sees one added or removed at once. A restore renames each file to
//! `HASH.suspended`, under which it grants nothing.

use foldhash::HashMap;
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};
use subtle::ConstantTimeEq;
use twinlaw_history::limits::NAME_BYTES;
use twinlaw_runtime::folder::{self, DataFolder, FolderError, SUSPENDED, TOKENS};
use twinlaw_runtime::{Authority, Code, Error};

/// The name that receipts record for the owner's token.
pub const OWNER: &str = "owner";

/// Each level may do all that those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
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
#[derive(Debug, Clone)]
pub(crate) struct Pass {
    /// None for the owner's token, which cannot be removed.
    file: Option<PathBuf>,
}

impl Authority for Pass {
    fn check(&self) -> Result<(), Error> {
        match self.file.as_deref().map_or(Ok(true), Path::try_exists) {
            Ok(true) => Ok(()),
            Ok(false) => Err(Error::new(Code::Unauthorized, "this call's token has been removed")),
            Err(cause) => Err(unreadable(&cause)),
        }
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
    owner: [u8; 32],
    /// The named tokens that have been used, each with when its file had last been changed.
    known: Mutex<HashMap<PathBuf, (SystemTime, Caller)>>,
}

fn hash(token: &[u8]) -> [u8; 32] {
    Sha256::digest(token).into()
}

fn read(path: &Path) -> io::Result<Caller> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}

impl Tokens {
    pub fn open(data: &DataFolder) -> Result<Tokens, FolderError> {
        Ok(Tokens {
            folder: data.path().join(TOKENS),
            owner: hash(data.api_token()?.as_bytes()),
            known: Mutex::default(),
        })
    }

    fn path(&self, token: &[u8]) -> PathBuf {
        self.folder.join(hex::encode(hash(token)))
    }

    /// Only hashes are compared or looked up, so the time taken says nothing about any token.
    pub(crate) async fn caller(&self, token: &[u8]) -> Result<(Caller, Pass), Error> {
        if hash(token).ct_eq(&self.owner).into() {
            return Ok((Caller { name: OWNER.into(), access: Access::Owner, may: Vec::new() }, Pass { file: None }));
        }
        let file = self.path(token);
        let detail = match self.named_caller(file.clone()).await {
            Ok(caller) => return Ok((caller, Pass { file: Some(file) })),
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => return Err(unreadable(&cause)),
            Err(_) if file.with_extension(SUSPENDED).exists() => {
                "the node was restored from a backup, so this token is suspended until `twinlaw token resume`"
            }
            Err(_) => "this is not one of the node's tokens",
        };
        Err(Error::new(Code::Unauthorized, detail))
    }

    /// Another thread would cost as much as an order does, so a token that is in use gets only a look at its file.
    async fn named_caller(&self, path: PathBuf) -> io::Result<Caller> {
        let changed = |path: &Path| fs::metadata(path)?.modified();
        let known = self.known.lock().get(&path).cloned();
        if let Some((_, caller)) = known.filter(|(at, _)| changed(&path).is_ok_and(|now| now == *at)) {
            return Ok(caller);
        }
        self.known.lock().remove(&path);
        let load = move || io::Result::Ok((changed(&path)?, read(&path)?, path));
        let (at, caller, path) = tokio::task::spawn_blocking(load).await??;
        self.known.lock().insert(path, (at, caller.clone()));
        Ok(caller)
    }

    /// Makes a token. This is the only time that it is known.
    pub fn add(&self, caller: &Caller) -> Result<String, TokenError> {
        let name = caller.name.as_str();
        if !(1..=NAME_BYTES).contains(&name.len()) {
            return Err(TokenError::Name);
        }
        if name == OWNER || self.list()?.iter().any(|listed| listed.caller.name == name) {
            return Err(TokenError::Taken(name.into()));
        }
        let token = hex::encode(folder::random_bytes());
        let path = self.path(token.as_bytes());
        folder::write_new(&path, &serde_json::to_vec(caller).expect("plain fields"))?;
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

    /// The named tokens, by name.
    pub fn list(&self) -> Result<Vec<Listed>, FolderError> {
        self.each()?.into_iter().collect()
    }

    /// The same, after an error for each file that cannot be read.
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

    #[test]
    fn a_token_can_be_removed_beside_a_damaged_one() {
        let scratch = tempfile::tempdir().unwrap();
        let tokens = Tokens { folder: scratch.path().join("tokens"), owner: [0; 32], known: Mutex::default() };
        let token = tokens.add(&Caller { name: "erp".into(), access: Access::ReadWrite, may: Vec::new() }).unwrap();
        fs::write(tokens.path(b"another"), [0; 40]).unwrap();
        tokens.remove("erp").unwrap();
        assert!(!tokens.path(token.as_bytes()).exists());
    }

    #[test]
    fn a_new_token_belongs_to_the_folders_owner() {
        let scratch = tempfile::tempdir().unwrap();
        // Only root can give the folder away. Anyone else remains its owner.
        let _ = lchown(scratch.path(), Some(4321), Some(4321));
        let tokens = Tokens { folder: scratch.path().join("tokens"), owner: [0; 32], known: Mutex::default() };
        // This is what version 0.1.0 wrote.
        let caller = serde_json::from_str(r#"{"name":"erp","access":"read-write"}"#).unwrap();
        let file = tokens.path(tokens.add(&caller).unwrap().as_bytes());
        let owner = |path: &Path| fs::metadata(path).unwrap().uid();
        assert_eq!([owner(&tokens.folder), owner(&file)], [owner(scratch.path()); 2]);
    }
}
