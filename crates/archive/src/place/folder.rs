use super::{OBJECT_BYTES_MAX, Place};
use bytes::Bytes;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tempfile::NamedTempFile;

/// Ranges are read one by one until that has taken this long, and then on threads, since a share may be far away.
const SLOW: Duration = Duration::from_millis(5);
const READERS_MAX: usize = 32;

/// A folder, which several plants may share. Each object is a file.
pub struct Folder {
    path: PathBuf,
    /// The last read was.
    is_slow: AtomicBool,
}

impl Folder {
    /// The folder must exist by the first write. It is never made, since a share that is not mounted would then fill the
    /// plant's own disk, and pass for a second copy.
    pub fn new(path: impl Into<PathBuf>) -> Folder {
        Folder { path: path.into(), is_slow: false.into() }
    }

    /// Writes the bytes beside where they belong, and has `publish` give them their name.
    fn write(
        &self,
        name: &str,
        bytes: &[u8],
        publish: impl FnOnce(NamedTempFile, &Path) -> io::Result<File>,
    ) -> io::Result<bool> {
        let mut folders = vec![self.path.clone()];
        for word in Path::new(name).parent().into_iter().flatten() {
            let folder = folders[folders.len() - 1].join(word);
            unless_taken(fs::create_dir(&folder))?;
            folders.push(folder);
        }
        // As any other file, so that the user's mask decides who reads it.
        let create = |path: &Path| File::create_new(path);
        let mut draft = tempfile::Builder::new().prefix(".draft").make_in(&folders[folders.len() - 1], create)?;
        draft.write_all(bytes)?;
        // The name must never reach the disk before the bytes do.
        draft.as_file().sync_all()?;
        let is_new = unless_taken(publish(draft, &self.path.join(name)))?;
        // Also if another plant made the name or a folder, since that one may not have synced it yet.
        folders.iter().rev().try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(is_new)
    }

    fn get_range(&self, name: &str, range: &Range<u64>) -> io::Result<Bytes> {
        let (mut file, mut bytes) = (File::open(self.path.join(name))?, vec![0; (range.end - range.start) as usize]);
        file.seek(SeekFrom::Start(range.start))?;
        file.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}

fn unless_taken<T>(made: io::Result<T>) -> io::Result<bool> {
    match made {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        made => made.map(|_| true),
    }
}

impl Place for Folder {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        let mut file = File::open(self.path.join(name))?;
        let size_bytes = Some(file.metadata()?.len()).filter(|size_bytes| *size_bytes <= OBJECT_BYTES_MAX);
        let mut bytes = vec![0; size_bytes.ok_or(io::ErrorKind::FileTooLarge)? as usize];
        file.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let read = |(name, range): &(String, Range<u64>)| self.get_range(name, range);
        let (began, mut found) = (Instant::now(), Vec::new());
        let is_quick = || !self.is_slow.load(Relaxed) && began.elapsed() < SLOW;
        found.extend(ranges.iter().take_while(|_| is_quick()).map(read));
        let rest = &ranges[found.len()..];
        std::thread::scope(|scope| {
            let shares = rest.chunks(rest.len().div_ceil(READERS_MAX).max(1));
            let readers =
                Vec::from_iter(shares.map(|share| scope.spawn(move || Vec::from_iter(share.iter().map(read)))));
            found.extend(readers.into_iter().flat_map(|reader| reader.join().expect("reading does not panic")));
        });
        self.is_slow.store(began.elapsed() >= SLOW, Relaxed);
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
