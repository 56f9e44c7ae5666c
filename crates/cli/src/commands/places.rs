//! The places that `--archive` names.

use anyhow::{Context, Result};
use std::sync::Arc;
use std::time::Duration;
use twinlaw_archive::Place;

/// How long a place may be silent before it counts as down. A plant tries again by itself, and a command does not.
pub const PLANTS_PATIENCE: Duration = Duration::from_secs(5);
pub const COMMANDS_PATIENCE: Duration = Duration::from_secs(20);

pub fn open(names: &[String], patience: Duration) -> Result<Vec<Arc<dyn Place>>> {
    let variables =
        std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let environment = variables.collect();
    let open = |name| twinlaw_places::open(name, &environment, patience).with_context(|| format!("--archive {name}"));
    names.iter().map(String::as_str).map(open).collect()
}
