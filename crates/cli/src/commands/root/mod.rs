//! Decrees: what the root says in its own chain, and a node spreads.

mod holdings;
mod revoke;
mod unheard;

pub(super) use holdings::{census, why_stale};
pub use revoke::Revoke;

use super::Target;
use crate::client::Client;
use crate::output;
use anyhow::{Context, Result, ensure};
use holdings::Holdings;
use serde_json::json;
use std::path::{Path, PathBuf};
use twinlaw_history::{Decree, NEWEST_SCHEMA};
use twinlaw_runtime::folder::{DataFolder, FleetFolder};

/// A fleet's folder, and where its decrees go.
struct Herald {
    fleet: FleetFolder,
    to: Audience,
}

enum Audience {
    /// A running node of that fleet.
    Node(Client),
    /// A suffix file, to be carried to one.
    File(PathBuf),
}

impl Herald {
    fn find(fleet: &Path, data: &Path) -> Result<Herald> {
        let (fleet, node) = (FleetFolder::open(fleet)?, Client::connect(data)?);
        let theirs = DataFolder::open(data)?.identity()?.fleet();
        ensure!(theirs == fleet.id(), "the node at {} belongs to another fleet", data.display());
        Ok(Herald { fleet, to: Audience::Node(node) })
    }

    /// Hands over the chain up to this decree, so that it does not matter which decrees the node has heard of.
    fn proclaim(&self, decree: Decree, holdings: &Holdings<'_>) -> Result<()> {
        unheard::check(&self.fleet, holdings, &decree)?;
        self.fleet.decree(decree.clone())?;
        let mut suffix = Vec::new();
        self.fleet.chain_through(&decree)?.iter().for_each(|pack| pack.append_to(&mut suffix));
        let file = twinlaw_runtime::folder::suffix_file::holding(&suffix);
        let handed = match &self.to {
            Audience::Node(node) => node.post("/v1/receive", file).map(drop),
            Audience::File(path) => output::save(path, &file[..]).map(drop),
        };
        handed.context("the decree is sealed, but could not be handed on: run this command again")
    }
}

/// Switch on a new schema. A plant that cannot read it stops releasing parts
#[derive(clap::Args)]
pub struct Schema {
    /// The fleet's folder
    fleet: PathBuf,
    /// The schema's number
    #[arg(value_parser = clap::value_parser!(u64).range(2..))]
    number: u64,
    /// Do it although this build cannot read that schema. Plants with this build then stop releasing parts
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    target: Target,
}

impl Schema {
    pub fn run(self) -> Result<()> {
        let herald = Herald::find(&self.fleet, &self.target.data)?;
        ensure!(
            self.number <= NEWEST_SCHEMA || self.force,
            "this build reads only schema {NEWEST_SCHEMA}, so its plants would stop releasing parts, and that cannot be undone: \
             upgrade every plant and this command, or give --force"
        );
        herald.proclaim(Decree::Schema(self.number), &Holdings::Node(&Client::connect(&self.target.data)?))?;
        let described = |_: &_| vec![format!("switched on schema {}", self.number)];
        self.target.format.print(&json!({ "schema": self.number }), described)
    }
}
