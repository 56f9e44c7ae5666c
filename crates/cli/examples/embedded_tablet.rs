//! A tablet inside another program: no server, no sockets, no threads.
//!
//! `cargo run --example embedded_tablet -- DIR SUFFIX_FILE`
//!
//! It needs only the `twinlaw-runtime` crate. `DIR` is a data folder from `twinlaw enrol --role tablet`. A plant takes
//! the file with `twinlaw receive`.

use std::error::Error;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;
use twinlaw_runtime::Roles;
use twinlaw_runtime::folder::{DataFolder, suffix_file};
use twinlaw_runtime::{At, Contents};

const PART: &str = "PN-48213/SN-0012345";

/// Measures one bore, and returns the part's reading.
pub fn inspect(data: &Path, shift: &Path) -> Result<String, Box<dyn Error>> {
    let folder = DataFolder::open(data)?;
    let _lock = folder.lock()?;
    let tablet = Arc::new(folder.open_replica()?);

    let patch = serde_json::json!({
        "kind": "measure", "part": PART, "characteristic": "bore", "value": "12.7310", "upper": "12.710", "unit": "mm",
    });
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis().try_into()?;
    // Once this returns, the patch survives a crash or a power loss.
    tablet.as_tablet().as_tablet().record(patch.to_string().as_bytes(), None, now_ms)?;

    suffix_file::write(&tablet, &Contents::Everything, &File::create(shift)?)?;
    Ok(String::from_utf8(tablet.reading(PART, &At::Latest)?)?)
}

pub fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [data, shift] = &arguments[..] else { return Err("usage: embedded_tablet DIR SUFFIX_FILE".into()) };
    println!("{}", inspect(data.as_ref(), shift.as_ref())?);
    Ok(())
}
