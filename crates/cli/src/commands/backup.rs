//! Copying a node, and bringing it back.

use super::{Target, entries};
use crate::client::Client;
use crate::output::{self, words};
use crate::progress;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::path::PathBuf;
use twinlaw_node::tokens::Tokens;
use twinlaw_runtime::folder::{DataFolder, Manifest};

/// Copy a node, running or not, to a new folder. The copy holds the node's key
#[derive(clap::Args)]
pub struct Backup {
    #[command(flatten)]
    target: Target,
    /// The folder to make
    #[arg(long, value_name = "BACKUP")]
    output: PathBuf,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let (path, Target { data, format }) = (std::path::absolute(&self.output)?, self.target);
        let manifest = match Client::find(&data)? {
            Some(node) => {
                let asked = json!({ "path": path.to_str().context("the backup's path is not UTF-8")? });
                let answer = progress::of_job(&node, || node.post_json("/v1/backup", &asked));
                let manifest = format.checked(answer)?.json()?;
                ensure!(
                    path.join(Manifest::FILE).try_exists().unwrap_or(true),
                    "the node wrote the backup, but it is not at {}: the node sees another folder there, as under systemd's \
                     PrivateTmp, which may be thrown away. Choose a folder that both see",
                    path.display()
                );
                manifest
            }
            None => {
                let folder = DataFolder::open(&data)?;
                let (manifest, damaged) = progress::here(|report| folder.back_up_stopped(&path, report))?;
                let warning = |file| format!("store/{file} is damaged, so check the disk. The backup has it mended");
                output::warn(damaged.iter().map(warning));
                json!(manifest)
            }
        };
        format.print(&manifest, |manifest| describe("backed up", manifest))
    }
}

/// Make a data folder from a backup, checking every file, hash and signature
#[derive(clap::Args)]
pub struct Restore {
    #[command(flatten)]
    target: Target,
    /// The folder that `twinlaw backup` made
    backup: PathBuf,
}

impl Restore {
    pub fn run(self) -> Result<()> {
        let manifest = progress::here(|report| DataFolder::restore(&self.backup, &self.target.data, report))?;
        output::warn(
            manifest.losses().map(|loss| format!("this backup may lack what its node had acknowledged: {loss}")),
        );
        output::warn([
            "the owner's token is new, since the old one may have been replaced after the backup: it is in `api-token`"
                .to_owned(),
        ]);
        let tokens = Tokens::open(&DataFolder::open(&self.target.data)?)?.each()?;
        output::warn(tokens.into_iter().map(|token| match token {
            Ok(token) => format!(
                "token {:?} is suspended, since it may have been removed after the backup: if it is still wanted, run \
                 `twinlaw token resume`",
                token.caller.name
            ),
            Err(error) => {
                format!("a token was damaged before the backup, so remove its file and add it again: {error}")
            }
        }));
        self.target.format.print(&json!(manifest), |manifest| describe("restored and verified", manifest))
    }
}

fn describe(done: &str, manifest: &Value) -> Vec<String> {
    let (name, hash) = (words(&manifest["name"]), words(&manifest["history_hash"]));
    vec![format!("{done} {name}: {}, history hash {hash}", entries(&manifest["entries"]))]
}
