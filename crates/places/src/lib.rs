//! The places that `--archive` names: folders, and buckets that speak S3.
//!
//! `twinlaw-archive` has no sockets and no clock, and copes with any call that fails. This crate has both, and turns a place
//! that hangs into one that fails.

mod bucket;
mod settings;
mod timely;

pub use timely::Timely;

use bucket::Bucket;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use twinlaw_archive::{Folder, Place};

/// A transfer is given up if its place is slower than this.
const SLOWEST_BYTES_PER_S: u64 = 64 << 10;
/// Up to so many transfers may share that speed.
const SHARERS_MAX: u64 = 128;

/// It is never dropped, since that would wait for threads that a dead share holds.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = Builder::new_multi_thread().worker_threads(1).thread_name("archive").enable_all().build();
    threads.expect("a thread can be started")
});

/// Environment variables, by name.
pub type Environment = BTreeMap<String, String>;

/// Why a place's name or its settings cannot work.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}:// cannot be an archive: give a folder, or s3://BUCKET/PREFIX")]
    Scheme(String),
    #[error("give s3://BUCKET or s3://BUCKET/PREFIX, and after that at most ?settings=NAME")]
    Name,
    #[error(
        "no credentials were given for S3: set {0}AWS_ACCESS_KEY_ID and {0}AWS_SECRET_ACCESS_KEY, or set \
         {0}AWS_EC2_METADATA_DISABLED=false to ask this machine's metadata service"
    )]
    NoCredentials(String),
    #[error("{name} cannot be used: {why}")]
    Setting { name: String, why: String },
    #[error("the settings for S3 cannot be used: {0}")]
    Settings(#[from] object_store::Error),
    #[error(transparent)]
    Path(#[from] std::io::Error),
}

/// It does not look at the place, so that no archive can keep a plant from starting. A place counts as down once it has
/// left a small request unanswered for `patience`.
pub fn open(name: &str, environment: &Environment, patience: Duration) -> Result<Arc<dyn Place>, Error> {
    let place: Arc<dyn Place> = match name.split_once("://").filter(|(scheme, _)| !scheme.contains('/')) {
        Some(("s3", rest)) => Arc::new(Bucket::new(rest, environment)?),
        Some((scheme, _)) => return Err(Error::Scheme(scheme.to_owned())),
        None => Arc::new(Folder::new(std::path::absolute(name)?)),
    };
    Ok(Arc::new(Timely::new(place, patience)))
}

/// The longest that a request for this many bytes may take, even at a place that answers others.
fn time_for(size_bytes: u64) -> Duration {
    Duration::from_secs(30 + size_bytes / SLOWEST_BYTES_PER_S)
}
