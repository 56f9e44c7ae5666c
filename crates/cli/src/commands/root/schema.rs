//! Finalising a fleet, after which no node can go back to the earlier release.

use super::{Audience, Herald, Holdings};
use crate::commands::builds::{Readiness, ask_for_roll_call};
use crate::commands::tablets::enrolled_besides;
use crate::commands::{Format, read_input};
use crate::output;
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use std::path::PathBuf;
use twinlaw_history::{Decree, Formats, NEWEST_SCHEMA};
use twinlaw_runtime::folder::FleetFolder;
use twinlaw_runtime::{RollCall, wall_ms};

/// A plant may have been rolled back since an older roll call.
const ROLL_CALL_MS_MAX: u64 = 24 * 3_600_000;

/// Finalise an upgrade by switching on its schema, which is 6 for this release. That cannot be undone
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
    /// Do it although tablets with an old build are in use. They can then miss holds until they are upgraded
    #[arg(long)]
    despite_old_tablets: bool,
    /// The data folder of a running plant, which asks the others for their builds and spreads the decree
    #[arg(long, value_name = "DIR", required_unless_present = "output", conflicts_with_all = ["output", "builds"])]
    data: Option<PathBuf>,
    /// Use no node, and write the decree to this file for `twinlaw receive`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// With --output: what `twinlaw builds --output` wrote at a plant, within the last day
    #[arg(long, value_name = "FILE")]
    builds: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

impl Schema {
    pub fn run(self) -> Result<()> {
        let herald = match &self.output {
            Some(file) => Herald { fleet: FleetFolder::open(&self.fleet)?, to: Audience::File(file.clone()) },
            None => Herald::find(&self.fleet, self.data.as_ref().expect("clap requires it without --output"))?,
        };
        let (number, decree) = (self.number, Decree::Schema(self.number));
        ensure!(
            number <= NEWEST_SCHEMA || self.force,
            "this build reads only schema {NEWEST_SCHEMA}, so its plants would stop releasing parts, and that cannot be undone: \
             upgrade every plant and this command, or give --force"
        );
        let finalises = Formats::allowed_by([&decree]).is_finalised();
        let old_tablets = if finalises { self.check(&herald)? } else { Vec::new() };
        let holdings = if let Audience::Node(node) = &herald.to { Holdings::Node(node) } else { Holdings::Unknown };
        herald.proclaim(decree, &holdings)?;
        let described = |_: &_| match &self.output {
            Some(file) => vec![
                format!("{} switches on schema {number} once a plant receives it", file.display()),
                "this cannot be withdrawn, and goes with any later revocation".to_owned(),
            ],
            None if finalises => vec![format!("switched on schema {number}, so the fleet is finalised")],
            None => vec![format!("switched on schema {number}")],
        };
        self.format.print(&json!({ "schema": number, "old_tablets": old_tablets }), described)
    }

    /// Fails unless the fleet may be finalised, or has been. Returns the tablets that it is finalised in spite of.
    fn check(&self, herald: &Herald) -> Result<Vec<String>> {
        let mut roll_call = match (&herald.to, &self.builds) {
            (Audience::Node(node), _) if node.get("/v1/status")?.json()?["finalised"] == true => return Ok(Vec::new()),
            (Audience::Node(node), _) => ask_for_roll_call(node)?,
            (Audience::File(_), Some(path)) => {
                let why = || format!("{} is not what `twinlaw builds --output` writes", path.display());
                let saved: RollCall = serde_json::from_slice(&read_input(path)?).with_context(why)?;
                ensure!(saved.fleet == herald.fleet.id(), "{} is of another fleet", path.display());
                ensure!(
                    saved.now_ms.abs_diff(wall_ms()) <= ROLL_CALL_MS_MAX,
                    "{} was not written within a day of this machine's time: run `twinlaw builds --output` again",
                    path.display()
                );
                saved
            }
            (Audience::File(_), None) => {
                bail!("give --builds FILE, which `twinlaw builds --data PLANT --output FILE` writes at any plant")
            }
        };
        if roll_call.finalised {
            return Ok(Vec::new());
        }
        // A tablet that has only fetched from old plants may be in no history.
        let listed = roll_call.tablets.iter().map(|tablet| tablet.writer).collect();
        roll_call.tablets.extend(enrolled_besides(&herald.fleet, listed)?);
        let readiness = Readiness::of(&roll_call);
        let obstacles = readiness.obstacles(self.despite_old_tablets);
        ensure!(obstacles.is_empty(), "the fleet is not finalised. {}", obstacles.join(". "));
        output::warn(readiness.what_old_tablets_lose());
        Ok(readiness.old_tablets())
    }
}
