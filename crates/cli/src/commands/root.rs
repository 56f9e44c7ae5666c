//! Decrees: what the root says in its own chain, and a node spreads.

use super::Target;
use crate::client::Client;
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use std::path::{Path, PathBuf};
use twinlaw_history::{Decree, Enrolment, NotAnId, SCHEMA, SealId, Tip, WriterId};
use twinlaw_runtime::folder::{DataFolder, FleetFolder};

/// A fleet's folder, and a running node of that fleet.
struct Herald {
    fleet: FleetFolder,
    node: Client,
}

impl Herald {
    fn find(fleet: &Path, target: &Target) -> Result<Herald> {
        let (fleet, node) = (FleetFolder::open(fleet)?, target.connect()?);
        let theirs = DataFolder::open(&target.data)?.identity()?.fleet();
        ensure!(theirs == fleet.id(), "the node at {} belongs to another fleet", target.data.display());
        Ok(Herald { fleet, node })
    }

    /// Hands over the whole chain, so that it does not matter which decrees the node has heard of.
    fn proclaim(&self, decree: Decree) -> Result<()> {
        self.fleet.decree(decree)?;
        let mut suffix = Vec::new();
        self.fleet.chain()?.iter().for_each(|pack| pack.append_to(&mut suffix));
        let handed = self.node.post("/v1/receive", twinlaw_runtime::folder::suffix_file::holding(&suffix));
        handed.map(drop).context("the decree is sealed, but the node did not take it: run this command again")
    }
}

/// Shut a node out of the fleet, and say how much of its history is trusted
#[derive(clap::Args)]
pub struct Revoke {
    /// The fleet's folder
    fleet: PathBuf,
    /// The node to revoke
    #[arg(long)]
    name: String,
    /// Which writer, if the name was enrolled more than once
    #[arg(long, value_name = "WRITER")]
    id: Option<WriterId>,
    /// Its last trusted seal, or `none` [default: the last that the node at DIR holds]
    #[arg(long, value_name = "ID", value_parser = last_seal)]
    last_seal: Option<LastSeal>,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy)]
struct LastSeal(Option<SealId>);

fn last_seal(text: &str) -> Result<LastSeal, NotAnId> {
    (text != "none").then(|| text.parse()).transpose().map(LastSeal)
}

#[derive(serde::Deserialize)]
struct Chain {
    tips: Vec<Tip>,
}

impl Revoke {
    pub fn run(self) -> Result<()> {
        let herald = Herald::find(&self.fleet, &self.target)?;
        let writer = self.writer(&herald.fleet)?;
        let earlier = herald.fleet.decrees()?.into_iter().rev().find_map(|decree| match decree {
            Decree::Revoke { writer: revoked, last } if revoked == writer => Some(last),
            _ => None,
        });
        let tips = |query: &str| {
            let chain = herald.node.get(&format!("/v1/chain?writer={writer}{query}"))?.json()?;
            anyhow::Ok(serde_json::from_value::<Chain>(chain)?.tips)
        };
        let last = match (self.last_seal, earlier) {
            (Some(LastSeal(None)), _) => None,
            (Some(LastSeal(Some(seal))), _) => {
                Some(tips(&format!("&seal={seal}"))?.pop().context("the node holds no such seal of that writer")?)
            }
            // Repeating the command must not come to trust what the writer sealed since.
            (None, Some(last)) => last,
            (None, None) => only_tip(tips("")?)?,
        };
        herald.proclaim(Decree::Revoke { writer, last })?;
        let trusted = last.map_or("none of its seals".into(), |tip| format!("its seals through number {}", tip.number));
        let described = |_: &_| vec![format!("revoked {}, and trusted {trusted}", self.name)];
        self.target.format.print(&json!({ "name": self.name, "writer": writer, "last_seal": last }), described)
    }

    fn writer(&self, fleet: &FleetFolder) -> Result<WriterId> {
        let mut writers: Vec<_> = fleet.enrolled(&self.name)?.iter().map(Enrolment::id).collect();
        writers.retain(|writer| self.id.is_none_or(|id| id == *writer));
        match writers[..] {
            [writer] => Ok(writer),
            [] => bail!("no such node was enrolled as {:?}", self.name),
            _ => {
                let ids: Vec<_> = writers.iter().map(WriterId::to_string).collect();
                bail!("{:?} was enrolled more than once, so give --id with one of: {}", self.name, ids.join(", "))
            }
        }
    }
}

fn only_tip(mut tips: Vec<Tip>) -> Result<Option<Tip>> {
    let ids: Vec<_> = tips.iter().map(|tip| tip.id.to_string()).collect();
    ensure!(tips.len() <= 1, "its chain has forked, so give --last-seal; the tips are {}", ids.join(", "));
    Ok(tips.pop())
}

/// Let writers use a new schema. Upgrade every plant first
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
        let herald = Herald::find(&self.fleet, &self.target)?;
        ensure!(
            self.number <= SCHEMA || self.force,
            "this build reads only schema {SCHEMA}, so its plants would stop releasing parts, and that cannot be undone: \
             upgrade every plant and this command, or give --force"
        );
        herald.proclaim(Decree::Schema(self.number))?;
        let described = |_: &_| vec![format!("switched on schema {}", self.number)];
        self.target.format.print(&json!({ "schema": self.number }), described)
    }
}
