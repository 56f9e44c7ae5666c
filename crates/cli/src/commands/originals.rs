//! The files that a part's values were loaded from.

use super::number;
use super::reading::{PartAt, writers_names};
use crate::output::{self, items, short, table, words};
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::io::Read;
use std::path::PathBuf;
use twinlaw_history::Hash;

/// List the files that a part's values were loaded from, or save one
#[derive(clap::Args)]
pub struct Original {
    #[command(flatten)]
    at: PartAt,
    /// The start of the SHA-256 of the file to save, if the part has several
    #[arg(requires = "output")]
    sha256: Option<String>,
    /// Save the file here. It must have been loaded with --keep
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl Original {
    pub fn run(self) -> Result<()> {
        let (staleness, target) = (self.at.staleness()?, &self.at.target);
        let answer = self.at.post("/v1/originals", json!({}));
        let Some(path) = &self.output else {
            let names = if target.format.json { BTreeMap::new() } else { writers_names(target)? };
            target.format.print_answer(answer, |answer| describe(items(&answer["originals"]), &names))?;
            output::warn(staleness);
            return Ok(());
        };
        let answer = answer?.json()?;
        let (sha256, photo) = choose(items(&answer["originals"]), self.sha256.as_deref().unwrap_or_default())?;
        let mut bytes = Vec::new();
        let answer = target.format.checked(target.connect()?.get(&format!("/v1/photo?id={photo}")))?;
        answer.reader().read_to_end(&mut bytes).context("the node's answer broke off")?;
        let found = Hash(Sha256::digest(&bytes).into()).to_string();
        ensure!(found == sha256, "the bytes that its tablet kept have the SHA-256 {found}, and not {sha256}");
        let size = output::save(path, &bytes[..])?;
        let described = |_: &_| vec![format!("wrote {} to {}", output::size(size), path.display())];
        target.format.print_saved(path, &json!({ "bytes": size, "sha256": sha256 }), described)
    }
}

/// The hash and the photo of the one file whose hash starts so.
fn choose(loads: &[Value], start: &str) -> Result<(String, String)> {
    let files = loads.iter().map(|load| (words(&load["sha256"]), load));
    let files = BTreeMap::from_iter(files.filter(|(sha256, _)| sha256.starts_with(&start.to_ascii_lowercase())));
    match Vec::from_iter(files).as_slice() {
        [] => bail!("this part has no such file. Without --output, the command lists its files"),
        [(sha256, load)] if load["photo"].is_string() => Ok((sha256.clone(), words(&load["photo"]))),
        [(sha256, load)] => bail!(
            "{} was loaded without --keep, so the history has only its SHA-256, {sha256}. If you have the file, \
             `twinlaw replay --original` checks it, and `twinlaw record --keep` keeps it",
            load["name"]
        ),
        several => {
            let named = several.iter().map(|(_, load)| format!("{} ({})", short(&load["sha256"]), load["name"]));
            bail!("name one of these files after the part: {}", twinlaw_files::listed(named).unwrap_or_default())
        }
    }
}

fn describe(loads: &[Value], names: &BTreeMap<String, String>) -> Vec<String> {
    if loads.is_empty() {
        return vec!["no load has noted a file on this part".into()];
    }
    let row = |load: &Value| {
        [
            words(&load["name"]),
            words(&load["at"]),
            names.get(&words(&load["writer"])).cloned().unwrap_or_else(|| short(&load["writer"])),
            words(&load["patches"]),
            if load["photo"].is_string() { output::size(number(&load["length"])) } else { "no".into() },
            words(&load["sha256"]),
            words(&load["options"]),
        ]
    };
    let heading = ["file", "loaded", "tablet", "patches", "kept", "sha256", "options"].map(String::from);
    table([heading].into_iter().chain(loads.iter().map(row)))
}
