use super::{LABEL, OBJECT_BYTES_MAX, Place};
use bytes::Bytes;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tempfile::NamedTempFile;

/// Ranges are read one by one, unless the last few reads have each taken this long. They are then read on threads, since the share
/// is far away. One slow read shows only that its thread had to wait for a core.
const SLOW: Duration = Duration::from_millis(1);
const SLOW_READS_MIN: u64 = 2;
const READERS_MAX: usize = 32;
/// A file is read in pieces of this size, so that a slow share is seen to answer.
const PIECE_BYTES: usize = 64 << 10;

/// A folder, which several plants may share. Each object is a file.
pub struct Folder {
    path: PathBuf,
    /// How many reads of ranges have been slow since the last that was quick.
    slow_reads: AtomicU64,
    arrived_bytes: AtomicU64,
}

impl Folder {
    /// The folder must exist by the first write. It is never made, since a share that is not mounted would then fill the
    /// plant's own disk, and pass for a second copy.
    pub fn new(path: impl Into<PathBuf>) -> Folder {
        Folder { path: path.into(), slow_reads: SLOW_READS_MIN.into(), arrived_bytes: 0.into() }
    }

    /// Writes the bytes beside where they belong, and has `publish` give them their name.
    fn write(
        &self,
        name: &str,
        bytes: &[u8],
        publish: impl FnOnce(NamedTempFile, &Path) -> io::Result<File>,
    ) -> io::Result<bool> {
        let (share, mut folders) = (fs::metadata(&self.path)?, vec![self.path.clone()]);
        for word in Path::new(name).parent().into_iter().flatten() {
            let folder = folders[folders.len() - 1].join(word);
            let is_new = unless_taken(fs::create_dir(&folder))?;
            // An old folder may be from an earlier release, or from a plant that was killed just here.
            if fs::symlink_metadata(&folder)?.is_dir() {
                take_rights(&File::open(&folder)?, &share, is_new)?;
            }
            folders.push(folder);
        }
        let create = |path: &Path| File::create_new(path);
        let mut draft = tempfile::Builder::new().prefix(".draft").make_in(&folders[folders.len() - 1], create)?;
        take_rights(draft.as_file(), &share, true)?;
        draft.write_all(bytes)?;
        // The name must never reach the disk before the bytes do.
        draft.as_file().sync_all()?;
        let is_new = unless_taken(publish(draft, &self.path.join(name)))?;
        // Also if another plant made the name or a folder, since that one may not have synced it yet.
        folders.iter().rev().try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(is_new)
    }

    fn get_range(&self, name: &str, range: &Range<u64>) -> io::Result<Bytes> {
        let mut file = File::open(self.path.join(name))?;
        file.seek(SeekFrom::Start(range.start))?;
        self.read(name, file, range.end - range.start)
    }

    fn read(&self, name: &str, mut file: File, size_bytes: u64) -> io::Result<Bytes> {
        let mut bytes = vec![0; size_bytes as usize];
        for piece in bytes.chunks_mut(PIECE_BYTES) {
            file.read_exact(piece)?;
            self.arrived_bytes.fetch_add(if name == LABEL { 0 } else { piece.len() as u64 }, Relaxed);
        }
        Ok(bytes.into())
    }
}

/// Gives a folder the rights that the share's own folder has, and a file the rights to read among those, whatever this user's mask is.
/// Plants may run as different users, and each must be able to go on where another has written.
///
/// Only root can give away what it makes, only an owner can change rights, and some shares have none. So a refusal is no failure.
fn take_rights(made: &File, share: &fs::Metadata, is_new: bool) -> io::Result<()> {
    const GROUP_BITS: u32 = 0o2070;
    let own = made.metadata()?;
    if is_new && own.uid() != share.uid() {
        let _ = fchown(made, Some(share.uid()), None);
    }
    let is_in_group = own.gid() == share.gid() || (is_new && fchown(made, None, Some(share.gid())).is_ok());
    let rights = share.mode() & if own.is_dir() { 0o3777 } else { 0o444 } & if is_in_group { !0 } else { !GROUP_BITS };
    if rights & !own.mode() != 0 {
        let _ = made.set_permissions(fs::Permissions::from_mode((own.mode() | rights) & 0o7777));
    }
    Ok(())
}

fn unless_taken<T>(made: io::Result<T>) -> io::Result<bool> {
    match made {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        made => made.map(|_| true),
    }
}

impl Place for Folder {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        let file = File::open(self.path.join(name))?;
        let size_bytes = Some(file.metadata()?.len()).filter(|size_bytes| *size_bytes <= OBJECT_BYTES_MAX);
        self.read(name, file, size_bytes.ok_or(io::ErrorKind::FileTooLarge)?)
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let read = |(name, range): &(String, Range<u64>)| {
            let (began, bytes) = (Instant::now(), self.get_range(name, range));
            if began.elapsed() < SLOW {
                self.slow_reads.store(0, Relaxed);
            } else {
                self.slow_reads.fetch_add(1, Relaxed);
            }
            bytes
        };
        let is_quick = || ranges.len() == 1 || self.slow_reads.load(Relaxed) < SLOW_READS_MIN;
        let mut found = Vec::from_iter(ranges.iter().take_while(|_| is_quick()).map(read));
        let rest = &ranges[found.len()..];
        std::thread::scope(|scope| {
            let shares = rest.chunks(rest.len().div_ceil(READERS_MAX).max(1));
            let readers =
                Vec::from_iter(shares.map(|share| scope.spawn(move || Vec::from_iter(share.iter().map(read)))));
            found.extend(readers.into_iter().flat_map(|reader| reader.join().expect("reading does not panic")));
        });
        found
    }

    fn settle(&self, name: &str) -> io::Result<()> {
        Path::new(name).ancestors().try_for_each(|it| File::open(self.path.join(it))?.sync_all())
    }

    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.path.join(folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let later = |entry: fs::DirEntry| entry.file_name().into_string().ok().filter(|name| name.as_str() > after);
        entries.filter_map(|entry| entry.map(later).transpose()).collect()
    }

    fn address(&self) -> io::Result<String> {
        Ok(self.path.canonicalize()?.display().to_string())
    }

    fn arrived_bytes(&self) -> u64 {
        self.arrived_bytes.load(Relaxed)
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.write(name, &bytes, |draft, path| Ok(draft.persist(path)?)).map(drop)
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.write(name, &bytes, |draft, path| Ok(draft.persist_noclobber(path)?))
    }
}

impl std::fmt::Display for Folder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.display().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folders_and_files_take_the_rights_of_the_share() {
        let share = tempfile::tempdir().unwrap();
        let set_mode = |name, mode| fs::set_permissions(share.path().join(name), fs::Permissions::from_mode(mode));
        let made = |name| fs::metadata(share.path().join(name)).unwrap();
        // Only root can give the share to others.
        let _ = std::os::unix::fs::chown(&share, Some(6_001), Some(5_000));
        set_mode("", 0o777).unwrap();
        let place = Folder::new(share.path());
        place.put("objects/aa/first", "x".into()).unwrap();
        set_mode("objects/aa", 0o700).unwrap();
        assert!(place.put_if_absent("objects/aa/second", "x".into()).unwrap());
        let names = ["objects", "objects/aa", "objects/aa/first", "objects/aa/second"];
        for (name, rights) in names.into_iter().zip([0o777, 0o777, 0o444, 0o444]) {
            let (own, share) = (made(name), made(""));
            assert_eq!((own.mode() & rights, own.uid(), own.gid()), (rights, share.uid(), share.gid()), "{name}");
        }
    }

    #[test]
    fn bytes_count_as_they_arrive_but_not_those_of_the_label() {
        let share = tempfile::tempdir().unwrap();
        let place = Folder::new(share.path());
        [LABEL, "object"].iter().for_each(|name| place.put(name, vec![0; PIECE_BYTES + 1].into()).unwrap());
        place.get(LABEL).unwrap();
        assert!(place.get_ranges(&[("object".to_owned(), 0..3 * PIECE_BYTES as u64)])[0].is_err());
        assert_eq!(place.arrived_bytes(), PIECE_BYTES as u64);
    }
}
