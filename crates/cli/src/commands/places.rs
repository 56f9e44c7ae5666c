//! The places that `--archive` names.

use std::sync::Arc;
use twinlaw_archive::{Folder, Place};

/// It does not look at the place, so that no archive can keep a plant from starting.
pub fn place(text: &str) -> Result<Arc<dyn Place>, String> {
    if let Some((scheme, _)) = text.split_once("://").filter(|(scheme, _)| !scheme.contains('/')) {
        return Err(format!("this release cannot use {scheme}:// as an archive: give a folder that the plants share"));
    }
    Ok(Arc::new(Folder::new(std::path::absolute(text).map_err(|error| error.to_string())?)))
}
