//! Decrees: what the root says in its own chain, and a node spreads.

use super::reading::read_frontier;
use super::{Format, Target, short_ids};
use crate::client::Client;
use crate::output;
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use std::path::{Path, PathBuf};
use twinlaw_history::{Decree, Enrolment, NotAnId, SCHEMA, SealId, Tip, WriterId};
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

    /// Hands over the whole chain, so that it does not matter which decrees the node has heard of.
    fn proclaim(&self, decree: Decree) -> Result<()> {
        self.fleet.decree(decree)?;
        let mut suffix = Vec::new();
        self.fleet.chain()?.iter().for_each(|pack| pack.append_to(&mut suffix));
        let file = twinlaw_runtime::folder::suffix_file::holding(&suffix);
        let handed = match &self.to {
            Audience::Node(node) => node.post("/v1/receive", file).map(drop),
            Audience::File(path) => output::save(path, &file[..]).map(drop),
        };
        handed.context("the decree is sealed, but could not be handed on: run this command again")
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
    id: Option<String>,
    /// Its last trusted seal, or `none` [default: the last that the node at DIR holds, or that the frontier names]
    #[arg(long, value_name = "ID", value_parser = last_seal)]
    last_seal: Option<LastSeal>,
    /// The data folder of a running plant, which spreads the revocation
    #[arg(long, value_name = "DIR", required_unless_present = "output", conflicts_with_all = ["output", "frontier"])]
    data: Option<PathBuf>,
    /// Use no node, and write the revocation to this file for `twinlaw receive`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// With --output: what `twinlaw frontier` wrote at a plant
    #[arg(long, value_name = "FILE")]
    frontier: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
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
        let herald = match &self.output {
            Some(file) => Herald { fleet: FleetFolder::open(&self.fleet)?, to: Audience::File(file.clone()) },
            None => Herald::find(&self.fleet, self.data.as_ref().expect("clap requires it without --output"))?,
        };
        let writer = self.writer(&herald.fleet)?;
        let earlier = herald.fleet.decrees()?.into_iter().rev().find_map(|decree| match decree {
            Decree::Revoke { writer: revoked, last } if revoked == writer => Some(last),
            _ => None,
        });
        let tips = |seal| self.tips(&herald, writer, seal);
        let last = match (self.last_seal, earlier) {
            (Some(LastSeal(None)), _) => None,
            (Some(LastSeal(Some(seal))), _) => {
                Some(tips(Some(seal))?.pop().context("the node holds no such seal of that writer")?)
            }
            // Repeating the command must not come to trust what the writer sealed since.
            (None, Some(last)) => last,
            (None, None) => only_tip(tips(None)?)?,
        };
        herald.proclaim(Decree::Revoke { writer, last })?;
        let trusted = last.map_or("none of its seals".into(), |tip| format!("its seals through number {}", tip.number));
        let described = |_: &_| match &self.output {
            Some(file) => {
                vec![format!("{} revokes {} once a plant receives it, and trusts {trusted}", file.display(), self.name)]
            }
            None => vec![format!("revoked {}, and trusted {trusted}", self.name)],
        };
        self.format.print(&json!({ "name": self.name, "writer": writer, "last_seal": last }), described)
    }

    /// The tips of a writer's chain, or only this seal of it.
    fn tips(&self, herald: &Herald, writer: WriterId, seal: Option<SealId>) -> Result<Vec<Tip>> {
        if let Audience::Node(node) = &herald.to {
            let query = seal.map(|seal| format!("&seal={seal}")).unwrap_or_default();
            let chain = node.get(&format!("/v1/chain?writer={writer}{query}"))?.json()?;
            return Ok(serde_json::from_value::<Chain>(chain)?.tips);
        }
        let path = self.frontier.as_deref().context("give --frontier, to say which of its seals are trusted")?;
        let mut frontier = read_frontier(path)?;
        ensure!(frontier.fleet == herald.fleet.id(), "that frontier is of another fleet");
        ensure!(!frontier.chains.is_empty(), "that frontier names no chain: write one at a plant");
        let mut tips = frontier.chains.remove(&writer).unwrap_or_default();
        tips.retain(|tip| seal.is_none_or(|seal| seal == tip.id));
        ensure!(seal.is_none() || !tips.is_empty(), "that seal is not a tip of that writer in the frontier");
        Ok(tips)
    }

    fn writer(&self, fleet: &FleetFolder) -> Result<WriterId> {
        let is_named = |id: &str, writer: WriterId| {
            id.parse().map_or_else(|_| short_ids::is_short(id) && writer.to_string().starts_with(id), |id| writer == id)
        };
        let mut writers: Vec<_> = fleet.enrolled(&self.name)?.iter().map(Enrolment::id).collect();
        writers.retain(|writer| self.id.as_ref().is_none_or(|id| is_named(id, *writer)));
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
        let herald = Herald::find(&self.fleet, &self.target.data)?;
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
