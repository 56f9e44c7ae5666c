use super::files::{self, ENROLMENT};
use super::{DataFolder, EnrolmentFile, FolderError, first_decree};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use twinlaw_history::cbor::{Codec, Malformed};
use twinlaw_history::entry::{Credential, Warrant};
use twinlaw_history::{
    Decree, Domain, Enrolment, FleetId, Formats, Identity, Item, Pack, PackBuilder, PublicKey, Role, SecretKey, limits,
};

/// `enrolments/HASH-OF-NAME/WRITER`, since a name may hold anything and may be enrolled again.
const ENROLMENTS: &str = "enrolments";
/// One file for each pack that this root or an earlier one sealed, named in the order of sealing.
const CHAIN: &str = "chain";

/// A root's folder: its key, whom it enrolled, and its own chain of decrees.
#[derive(Debug)]
pub struct FleetFolder {
    path: PathBuf,
    root: Identity,
}

fn check_name(name: &str) -> Result<(), FolderError> {
    (1..=limits::NAME_BYTES).contains(&name.len()).then_some(()).ok_or(FolderError::Name)
}

impl FleetFolder {
    /// Makes the first root of a fleet, which is finalised from its start. The fleet's id follows from `key` alone.
    pub fn create(path: &Path, key: SecretKey) -> Result<FleetFolder, FolderError> {
        let folder = FleetFolder::create_with(path, Identity::found(key), &[])?;
        folder.decree(Formats::FINALISED.decree())?;
        first_decree::leave(path, folder.chain()?.first().map(|pack| &pack.bytes()[..]))?;
        Ok(folder)
    }

    /// Makes a folder for a successor root of the same fleet, which knows what this one enrolled and decreed.
    pub fn create_successor(&self, path: &Path, key: SecretKey) -> Result<FleetFolder, FolderError> {
        // The successor needs one, and so does each node that it enrols.
        (self.root.enrolment().grants_left() >= 2).then_some(()).ok_or(FolderError::LastRoot)?;
        let mut inherited = files::list_folder(&self.path.join(CHAIN))?;
        inherited.extend(enrolment_files(&self.path)?);
        let relative = |file: PathBuf| (path.join(file.strip_prefix(&self.path).expect("listed under it")), file);
        let copies: Vec<_> = inherited.into_iter().map(relative).collect();
        let folder = FleetFolder::create_with(path, self.root.enrol_with_secret(key, "root", Role::Root)?, &copies)?;
        first_decree::leave(path, first_decree::read(&self.path)?.as_deref())?;
        Ok(folder)
    }

    fn create_with(path: &Path, root: Identity, copies: &[(PathBuf, PathBuf)]) -> Result<FleetFolder, FolderError> {
        files::with_new_key(path, root.secret(), &[ENROLMENT, ENROLMENTS, CHAIN], || {
            files::write_hex(&path.join(files::KEY), &root.secret().seed())?;
            for (to, from) in copies {
                files::write_new(to, &fs::read(from).map_err(FolderError::at(from))?)?;
            }
            files::write_hex(&path.join(ENROLMENT), &root.enrolment().to_cbor())
        })?;
        Ok(FleetFolder { path: path.to_owned(), root })
    }

    pub fn open(path: &Path) -> Result<FleetFolder, FolderError> {
        let enrolled = path.join(ENROLMENT).try_exists().map_err(FolderError::at(path))?;
        let root = enrolled.then(|| files::read_identity(path)).transpose()?.filter(|root| root.role() == Role::Root);
        Ok(FleetFolder { path: path.to_owned(), root: root.ok_or_else(|| FolderError::NotAFleet(path.to_owned()))? })
    }

    pub fn id(&self) -> FleetId {
        self.root.fleet()
    }

    /// Whether the fleet has been finalised from its start.
    pub fn was_born_finalised(&self) -> Result<bool, FolderError> {
        Ok(first_decree::read(&self.path)?.is_some())
    }

    /// Warrants a person. It fails only past a limit of the format.
    pub fn warrant(&self, warrant: Warrant) -> Result<Credential, Malformed> {
        Credential::from_root(&self.root, warrant)
    }

    /// Enrols a public key, and remembers it under its name.
    pub fn enrol(&self, key: PublicKey, name: &str, role: Role) -> Result<Enrolment, FolderError> {
        check_name(name)?;
        (self.root.enrolment().grants_left() >= 1).then_some(()).ok_or(FolderError::SpentRoot)?;
        let enrolment = self.root.enrol(key, name, role)?;
        match files::write_hex(&self.folder_of(name).join(enrolment.id().to_string()), &enrolment.to_cbor()) {
            // The file's name is the hash of the enrolment, so this very one is there already.
            Ok(()) | Err(FolderError::Exists(_)) => Ok(enrolment),
            Err(error) => Err(error),
        }
    }

    /// The same, with what the node must know of those that were enrolled before it.
    pub fn enrolment_file(&self, key: PublicKey, name: &str, role: Role) -> Result<EnrolmentFile, FolderError> {
        // Of two plants that are enrolled under one name at once, one must be the first.
        let _lock = (role == Role::Plant).then(|| self.wait_for_lock()).transpose()?;
        let (earlier, enrolment) = (self.enrolled(name)?, self.enrol(key, name, role)?);
        // A plant has nothing to get back from a tablet that had its name.
        let is_first = earlier.iter().all(|it| *it == enrolment || it.role() != role);
        Ok(EnrolmentFile { is_first, enrolment, first_decree: first_decree::read(&self.path)? })
    }

    /// Enrols `key`, and makes a data folder for it.
    pub fn enrol_node(&self, data: &Path, key: SecretKey, name: &str, role: Role) -> Result<DataFolder, FolderError> {
        check_name(name)?;
        // Before the name is taken, or the next try after a failure would count as a replacement.
        files::with_new_key(data, &key, &[ENROLMENT, files::API_TOKEN, first_decree::FILE], || {
            DataFolder::begin(data, &key)?;
            let earlier = self.enrolled(name)?;
            let file = self.enrolment_file(key.public(), name, role)?;
            let enrolment = &file.enrolment;
            let record = (!earlier.contains(enrolment)).then(|| self.folder_of(name).join(enrolment.id().to_string()));
            DataFolder::finish(data, &file).inspect_err(|_| drop(record.map(fs::remove_file)))
        })
    }

    /// Whether only one writer has been enrolled under this name.
    pub fn is_first(&self, name: &str) -> Result<bool, FolderError> {
        Ok(self.enrolled(name)?.len() == 1)
    }

    /// Every writer that was enrolled under this name.
    pub fn enrolled(&self, name: &str) -> Result<Vec<Enrolment>, FolderError> {
        files::list_folder(&self.folder_of(name))?.iter().map(|path| files::read_enrolment(path)).collect()
    }

    /// Every writer that was enrolled, under any name.
    pub fn all_enrolled(&self) -> Result<Vec<Enrolment>, FolderError> {
        enrolment_files(&self.path)?.iter().map(|path| files::read_enrolment(path)).collect()
    }

    fn folder_of(&self, name: &str) -> PathBuf {
        self.path.join(ENROLMENTS).join(hex::encode(&Domain::Key.hash(name.as_bytes())[..16]))
    }

    /// The roots' packs, in the order of sealing.
    pub fn chain(&self) -> Result<Vec<Pack>, FolderError> {
        let read = |path: &PathBuf| {
            let bytes = fs::read(path).map_err(FolderError::at(path))?;
            Pack::parse(bytes.into(), self.id()).map_err(|refusal| FolderError::damaged(path, refusal))
        };
        files::list_folder(&self.path.join(CHAIN))?.iter().map(read).collect()
    }

    /// The chain up to the pack with this decree, or all of it if none has that.
    pub fn chain_through(&self, decree: &Decree) -> Result<Vec<Pack>, FolderError> {
        let mut chain = Vec::new();
        for pack in self.chain()? {
            let has_it = pack.items()?.iter().any(|item| matches!(item, Item::Decree(sealed) if sealed == decree));
            chain.push(pack);
            if has_it {
                break;
            }
        }
        Ok(chain)
    }

    /// All that the roots have decreed, in order.
    pub fn decrees(&self) -> Result<Vec<Decree>, FolderError> {
        let mut decrees = Vec::new();
        for pack in self.chain()? {
            for item in pack.items()? {
                if let Item::Decree(decree) = item {
                    decrees.push(decree);
                }
            }
        }
        Ok(decrees)
    }

    /// Seals a decree into the root's chain, unless it is there. It is durable here before any node can see it, so
    /// a crash cannot fork the chain.
    pub fn decree(&self, decree: Decree) -> Result<(), FolderError> {
        let _lock = self.wait_for_lock()?;
        if self.decrees()?.contains(&decree) {
            return Ok(());
        }
        let chain = self.chain()?;
        let previous = chain.iter().filter_map(Pack::seal).rfind(|seal| seal.writer == self.root.id());
        let previous = previous.map(|seal| seal.tip());
        let mut builder = PackBuilder::after(&self.root, previous);
        builder.push(&Item::Decree(decree));
        let pack = builder.seal(&self.root, previous, false)?;
        files::write_new(&self.path.join(CHAIN).join(format!("{:08}", chain.len() + 1)), pack.bytes())
    }

    /// The lock lasts until the file is closed.
    fn wait_for_lock(&self) -> Result<File, FolderError> {
        File::open(&self.path).and_then(|folder| folder.lock().map(|()| folder)).map_err(FolderError::at(&self.path))
    }
}

fn enrolment_files(fleet: &Path) -> Result<Vec<PathBuf>, FolderError> {
    let mut all = Vec::new();
    for name in files::list_folder(&fleet.join(ENROLMENTS))? {
        all.extend(files::list_folder(&name)?);
    }
    Ok(all)
}
