//! Opening and stopping a tablet. Its other calls are in the files of their types.

use crate::error::bad;
use crate::host::Host;
use crate::listener::{Current, Herald};
use crate::{Result, TabletError};
use parking_lot::Mutex;
use std::sync::Arc;
use twinlaw_runtime::folder::DataFolder;
use twinlaw_runtime::{Config, TABLET_BUDGET_BYTES_MIN};

/// A device that is out of reach for a whole shift must not keep its radio awake. The wait doubles up to this.
const REDIAL_MS_MAX: u64 = 30_000;
/// Nor may a device whose plant has no second plant to pass its shift to.
const OFFER_AGAIN_MS: u64 = 8_000;

#[derive(Debug, Clone, Default, uniffi::Record)]
pub struct Settings {
    /// Nodes to stay in sync with, each as `HOST:PORT`. With none, the tablet is offline except during a sync.
    #[uniffi(default)]
    pub peers: Vec<String>,
    /// Where other tablets can reach this one, such as `0.0.0.0:7420`. Port 0 takes a free one, which the status gives.
    #[uniffi(default)]
    pub listen: Option<String>,
    /// The tablet stays within this by letting go of delivered history that it no longer follows. By default it is 256 MiB.
    #[uniffi(default)]
    pub disk_budget_bytes: Option<u64>,
}

/// A running tablet. Every call blocks, and any thread may make one.
#[derive(uniffi::Object)]
pub struct Tablet {
    pub(crate) host: Arc<Host>,
    pub(crate) herald: Mutex<Option<Herald>>,
    pub(crate) current: Arc<Mutex<Current>>,
}

pub(crate) fn address(text: &str) -> Result<String> {
    twinlaw_node::address(text).map_err(bad(text))
}

#[uniffi::export]
impl Tablet {
    /// Opens an enrolled folder, and recovers from any crash.
    #[uniffi::constructor(default(settings))]
    pub fn new(folder: &str, settings: Settings) -> Result<Tablet, TabletError> {
        let peers = settings.peers.iter().map(|peer| address(peer)).collect::<Result<_>>()?;
        if settings.disk_budget_bytes.is_some_and(|bytes| bytes < TABLET_BUDGET_BYTES_MIN) {
            return Err(TabletError::BadInput(format!("a disk budget is at least {TABLET_BUDGET_BYTES_MIN} bytes")));
        }
        let mut config = Config { peers, disk_budget_bytes: settings.disk_budget_bytes, ..Config::default() };
        (config.tuning.redial_max_ms, config.tuning.offer_again_ms) = (REDIAL_MS_MAX, OFFER_AGAIN_MS);
        // The app may change its working folder before the data is opened again.
        let folder = DataFolder::open(&std::path::absolute(folder).map_err(bad("the folder"))?)?;
        crate::enrolling::require_tablet(folder.identity()?.role())?;
        let listen = settings.listen.as_deref().map(address).transpose()?;
        Ok(Tablet { host: Host::start(folder, config, listen)?, herald: Mutex::default(), current: Arc::default() })
    }

    /// Ends the tablet's threads and links, and frees its folder. Nothing that was saved depends on this call.
    pub fn stop(&self) {
        self.host.stop();
        self.remove_listener();
    }
}

impl Drop for Tablet {
    fn drop(&mut self) {
        self.stop();
    }
}
