//! A prefix in a bucket, at a server that speaks S3.

use crate::settings::{Settings, is_in_names};
use crate::{Environment, Error, SHARERS_MAX, THREADS, time_for};
use bytes::Bytes;
use futures_util::{StreamExt, future::join_all};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, PutMode};
use parking_lot::Mutex;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};
use twinlaw_archive::{LABEL, OBJECT_BYTES_MAX, Place};

/// Each range under way has a connection. A call for only a few does not wait behind the others.
const RANGES_AT_ONCE: usize = 128;
const FEW_RANGES: usize = 4;
/// An object that is only there to be refused a second time.
const TRIAL: &str = "trial";
/// A server that has passed is tried again after this long. One may lock that object, and then plants wait for each other.
const TRIALS_APART: Duration = Duration::from_secs(600);
const CAUSE_CHARS_MAX: usize = 400;

pub(crate) struct Bucket {
    name: String,
    prefix: Path,
    client: AmazonS3,
    turns: Semaphore,
    arrived_bytes: AtomicU64,
    /// When the server last refused the [`TRIAL`].
    tried_at: Mutex<Option<Instant>>,
}

impl Bucket {
    /// `text` is what follows `s3://`.
    pub fn new(text: &str, environment: &Environment) -> Result<Bucket, Error> {
        let (path, group) = text.split_once("?settings=").map_or((text, None), |(path, group)| (path, Some(group)));
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let is_name = |word: &str| !word.trim_matches('.').is_empty() && word.chars().all(is_in_names);
        if !is_name(bucket) || !group.is_none_or(is_name) || prefix.contains('?') {
            return Err(Error::Name);
        }
        let prefix = Path::parse(prefix).map_err(|_| Error::Name)?;
        let client = Settings::new(environment, group).client(bucket)?;
        let name = format!("s3://{}{}", path.trim_end_matches('/'), &text[path.len()..]);
        Ok(Bucket {
            name,
            prefix,
            client,
            turns: Semaphore::new(RANGES_AT_ONCE),
            arrived_bytes: 0.into(),
            tried_at: None.into(),
        })
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(name.split('/').map(Into::into)).collect()
    }

    async fn read(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let wanted_bytes = range.as_ref().map(|range| range.end - range.start);
        let (path, options) = (self.path(name), GetOptions::new().with_range(range));
        let answer = timeout(time_for(0), self.client.get_opts(&path, options)).await?.map_err(plainly)?;
        let size_bytes = wanted_bytes.unwrap_or(answer.meta.size);
        if size_bytes > OBJECT_BYTES_MAX {
            return Err(ErrorKind::FileTooLarge.into());
        }
        let (mut chunks, end) = (answer.into_stream(), Instant::now() + time_for(SHARERS_MAX * size_bytes));
        let mut bytes = Vec::with_capacity(size_bytes as usize);
        while let Some(chunk) = timeout_at(end.min(Instant::now() + time_for(0)), chunks.next()).await? {
            let chunk = chunk.map_err(plainly)?;
            self.arrived_bytes.fetch_add(if name == LABEL { 0 } else { chunk.len() as u64 }, Relaxed);
            bytes.extend_from_slice(&chunk);
            if bytes.len() as u64 > size_bytes {
                return Err(ErrorKind::FileTooLarge.into());
            }
        }
        if bytes.len() as u64 == size_bytes { Ok(bytes.into()) } else { Err(ErrorKind::UnexpectedEof.into()) }
    }

    /// False if the name is taken, and the mode forbids that.
    fn write(&self, name: &str, bytes: Bytes, mode: PutMode) -> io::Result<bool> {
        let (path, limit, is_conditional) = (self.path(name), time_for(bytes.len() as u64), mode == PutMode::Create);
        let request = self.client.put_opts(&path, bytes.into(), mode.into());
        match THREADS.block_on(async { timeout(limit, request).await })? {
            Err(object_store::Error::AlreadyExists { .. }) if is_conditional => Ok(false),
            written => written.map(|_| true).map_err(plainly),
        }
    }
}

impl Place for Bucket {
    fn get(&self, name: &str) -> io::Result<Bytes> {
        THREADS.block_on(self.read(name, None))
    }

    fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        THREADS.block_on(join_all(ranges.iter().map(async |(name, range)| {
            let _turn = if ranges.len() > FEW_RANGES { Some(self.turns.acquire().await) } else { None };
            self.read(name, Some(range.clone())).await
        })))
    }

    fn settle(&self, _: &str) -> io::Result<()> {
        // A server shows an object only once that is durable.
        Ok(())
    }

    /// SeaweedFS goes on past a folder that it lacks, if it is told to start after the folder's own name. So no such start is
    /// given, and a key from elsewhere is not believed.
    fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let (folder, offset) = (self.path(folder), self.path(&format!("{folder}/{after}")));
        THREADS.block_on(async {
            let mut names = Vec::new();
            let mut objects = match after {
                "" => self.client.list(Some(&folder)),
                _ => self.client.list_with_offset(Some(&folder), &offset),
            };
            while let Some(object) = timeout(time_for(0), objects.next()).await? {
                let location = object.map_err(of_listing)?.location;
                names.extend(location.filename().filter(|_| location.prefix_matches(&folder)).map(str::to_owned));
            }
            Ok(names)
        })
    }

    fn arrived_bytes(&self) -> u64 {
        self.arrived_bytes.load(Relaxed)
    }

    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.write(name, bytes, PutMode::Overwrite).map(drop)
    }

    /// Some servers take the condition and ignore it, so it tries that first.
    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        let is_accepted = || self.write(TRIAL, Bytes::from_static(b"written once\n"), PutMode::Create);
        if self.tried_at.lock().is_none_or(|at| at.elapsed() >= TRIALS_APART) {
            if is_accepted()? && is_accepted()? {
                let why =
                    "its server ignores If-None-Match, so it cannot settle a race: use one that has conditional writes";
                return Err(io::Error::new(ErrorKind::Unsupported, why));
            }
            *self.tried_at.lock() = Some(Instant::now());
        }
        self.write(name, bytes, PutMode::Create)
    }
}

/// What a server says of a request that it refuses. Its other fields have times and request ids.
#[derive(Default, serde::Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Refusal {
    code: String,
    message: String,
}

/// The root cause alone, and the server's code for it. With the rest, the same problem would be logged as new at each try.
fn explain(error: &object_store::Error) -> (String, String) {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    let root = causes.last().expect("it begins with one").to_string();
    let (words, body) = root.split_at(root.find(['<', '{', '\n']).unwrap_or(root.len()));
    let Refusal { code, message } = quick_xml::de::from_str(body).unwrap_or_default();
    let words = format!("{}{code}: {message}", words.replace("Server returned non-2xx status code:", "it answered"));
    let words = words.trim_end_matches([':', ' ']).chars().filter(|it| !it.is_control()).take(CAUSE_CHARS_MAX);
    (words.collect(), code)
}

fn plainly(error: object_store::Error) -> io::Error {
    let (words, code) = explain(&error);
    let kind = match (&error, &code[..]) {
        (_, "InvalidRange") => ErrorKind::UnexpectedEof,
        (object_store::Error::NotFound { .. }, code) if code != "NoSuchBucket" => ErrorKind::NotFound,
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, words)
}

/// Some servers have no listing, and some keys have no right to it.
fn of_listing(error: object_store::Error) -> io::Error {
    let (words, code) = explain(&error);
    let is_lasting = ["AccessDenied", "NoSuchKey", "NotImplemented"].contains(&&code[..]);
    if is_lasting { io::Error::new(ErrorKind::Unsupported, words) } else { plainly(error) }
}

impl std::fmt::Display for Bucket {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.name)
    }
}
