//! Decrees: what the root says in its own chain, and a node spreads.

mod holdings;
mod revoke;
mod schema;
mod unheard;

pub(super) use holdings::{census, why_stale};
pub use revoke::Revoke;
pub use schema::Schema;

use crate::client::Client;
use crate::output;
use anyhow::{Context, Result, ensure};
use holdings::Holdings;
use std::path::{Path, PathBuf};
use twinlaw_history::Decree;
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
