//! Choosing whom to revoke, and how much of its history stays trusted.

use super::holdings::{Holdings, census, may_lack_eras, why_stale};
use super::{Audience, Herald};
use crate::commands::reading::read_frontier;
use crate::commands::{Format, instant, short_ids};
use crate::output::{self, counted, items};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::SystemTime;
use twinlaw_history::entry::Time;
use twinlaw_history::{Decree, Enrolment, NotAnId, Pack, Role, SealId, Trusted, WriterId};
use twinlaw_laws::time_text;
use twinlaw_runtime::folder::FleetFolder;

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
    /// Its last trusted seal, once for each branch to trust, or `none` [default: all that the plant at DIR holds, or
    /// that the frontier names]
    #[arg(long, value_name = "ID", value_parser = last_seal)]
    last_seal: Vec<LastSeal>,
    /// Trust only what a plant had witnessed before this time, such as that of a theft. A day alone is its start in UTC
    #[arg(long, value_name = "TIME", value_parser = past_time, conflicts_with_all = ["last_seal", "output"])]
    since: Option<Time>,
    /// Trust only what this plant holds, although it may lack shifts that others have. Those are voided for good
    #[arg(long, conflicts_with = "last_seal")]
    allow_stale: bool,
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

/// A mistyped year would otherwise trust all that the thief wrote.
fn past_time(typed: &str) -> Result<Time> {
    let time = twinlaw_laws::instant(&instant(typed)?).map_err(anyhow::Error::msg)?;
    ensure!(
        i128::from(time.unix_ms()) <= SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i128,
        "that time is in the future"
    );
    Ok(time)
}

#[derive(serde::Deserialize)]
struct Known {
    name: String,
    role: Role,
    writer: WriterId,
    revoked: bool,
}

impl Revoke {
    pub fn run(self) -> Result<()> {
        let herald = match &self.output {
            Some(file) => Herald { fleet: FleetFolder::open(&self.fleet)?, to: Audience::File(file.clone()) },
            None => Herald::find(&self.fleet, self.data.as_ref().expect("clap requires it without --output"))?,
        };
        let (holdings, known) = self.holdings(&herald)?;
        let (writer, role) = self.writer(&herald.fleet, &holdings, &known)?;
        let mut earlier = holdings.revocations(writer)?;
        let decreed = herald.fleet.decrees()?;
        earlier.extend(decreed.iter().filter_map(Decree::revocation).filter(|it| it.0 == writer).map(|it| it.1));
        let strictest = earlier.iter().min_by_key(|it| (it.seals().map(|tip| tip.number).max(), it.seals().count()));
        let trusted = match (self.since, strictest) {
            _ if !self.last_seal.is_empty() => self.named(&holdings, writer, &self.last_seal, &earlier)?,
            // Repeating the command must not come to trust what the writer sealed since.
            (None, Some(strictest)) => strictest.clone(),
            (since, _) => {
                self.check_current(&holdings, writer, role)?;
                // Catching up may have shown a later device of this name.
                self.writer(&herald.fleet, &holdings, &self.holdings(&herald)?.1)?;
                match since {
                    Some(since) => {
                        self.named(&holdings, writer, &self.seals_before(&holdings, writer, since)?, &earlier)?
                    }
                    None => holdings.of(writer, None)?,
                }
            }
        };
        herald.proclaim(Decree::revoking(writer, trusted.clone()), &holdings)?;
        let (name, which) = (&self.name, describe(&trusted));
        let again = if earlier.is_empty() { "" } else { " again" };
        let described = |_: &_| match &self.output {
            Some(file) => {
                let line =
                    format!("{} revokes {name}{again} once a plant receives it, and trusts {which}", file.display());
                vec![line, format!("this cannot be withdrawn: if {name} turns up, enrol it anew before it is used")]
            }
            None => vec![format!("revoked {name}{again}, and trusted {which}")],
        };
        let last = trusted.seals().max();
        self.format.print(&json!({ "name": name, "writer": writer, "last_seal": last, "trusted": trusted }), described)
    }

    /// With the writers that the node knows.
    fn holdings<'a>(&self, herald: &'a Herald) -> Result<(Holdings<'a>, Vec<Known>)> {
        match (&herald.to, &self.frontier) {
            (Audience::Node(node), _) => {
                let known = serde_json::from_value(node.get("/v1/writers?witnesses=false")?.json()?["writers"].take())?;
                Ok((Holdings::Node(node), known))
            }
            (_, Some(path)) => {
                let frontier = read_frontier(path)?;
                ensure!(frontier.fleet == herald.fleet.id(), "that frontier is of another fleet");
                let is_empty = frontier.chains.is_empty() && frontier.beyond_tips.is_empty();
                ensure!(!is_empty, "that frontier names no chain: write one at a plant");
                Ok((Holdings::Frontier(Box::new(frontier)), Vec::new()))
            }
            (_, None) => Ok((Holdings::Unknown, Vec::new())),
        }
    }

    /// The folder may be an old copy, which knows only an earlier node of that name.
    fn writer(&self, fleet: &FleetFolder, holdings: &Holdings<'_>, known: &[Known]) -> Result<(WriterId, Role)> {
        let is_named = |id: &str, writer: WriterId| {
            id.parse().map_or_else(|_| short_ids::is_short(id) && writer.to_string().starts_with(id), |id| writer == id)
        };
        let mut writers: BTreeMap<_, _> = fleet.enrolled(&self.name)?.iter().map(|it| (it.id(), it.role())).collect();
        writers.extend(known.iter().filter(|it| it.name == self.name).map(|it| (it.writer, it.role)));
        writers.retain(|writer, _| self.id.as_ref().is_none_or(|id| is_named(id, *writer)));
        let is_revoked = |writer: &WriterId| known.iter().any(|it| it.writer == *writer && it.revoked);
        let ids = writers.keys().map(|id| format!("{id}{}", if is_revoked(id) { " (revoked)" } else { "" }));
        let (name, ids) = (&self.name, ids.collect::<Vec<_>>().join(", "));
        ensure!(writers.len() <= 1, "{name:?} was enrolled more than once, so give --id with one of: {ids}");
        let (writer, role) = writers.pop_first().with_context(|| format!("no such node was enrolled as {name:?}"))?;
        let is_behind = || match holdings {
            Holdings::Frontier(frontier) => {
                let mut writers: BTreeSet<_> = fleet.all_enrolled()?.iter().map(Enrolment::id).collect();
                let chain = fleet.chain()?;
                let seals: BTreeSet<_> = chain.iter().filter_map(Pack::seal).map(|it| (it.writer, it.tip())).collect();
                writers.extend(seals.iter().map(|(root, _)| *root));
                let is_root = |id| seals.iter().any(|(root, _)| *root == id);
                let mut tips = frontier.chains.iter().flat_map(|(id, tips)| tips.iter().map(move |tip| (*id, *tip)));
                let lacks_writer =
                    frontier.chains.keys().chain(frontier.beyond_tips.keys()).any(|id| !writers.contains(id));
                anyhow::Ok(lacks_writer || tips.any(|tip| is_root(tip.0) && !seals.contains(&tip)))
            }
            _ => Ok(is_revoked(&writer) && !fleet.decrees()?.iter().any(|it| it.revoked() == Some(writer))),
        };
        ensure!(
            self.id.is_some() || !is_behind()?,
            "this folder lacks later enrolments or decrees of its fleet, so {name:?} may have been replaced: use the \
             newest folder, or give --id if you mean {ids}"
        );
        Ok((writer, role))
    }

    /// What `--since` stands for. A void is for good, so it refuses where the witnesses do not settle that.
    fn seals_before(&self, holdings: &Holdings<'_>, writer: WriterId, since: Time) -> Result<Vec<LastSeal>> {
        let (name, time, witnessed) = (&self.name, time_text(since), holdings.witnessed_before(writer, since)?);
        let options = witnessed.iter().map(|tip| format!("--last-seal {}", tip.id)).reduce(|a, b| format!("{a} {b}"));
        let options = options.unwrap_or_else(|| "--last-seal none".to_owned());
        let loose = Trusted { tips: Vec::new(), ..holdings.of(writer, None)? };
        ensure!(
            loose == Trusted::default(),
            "no witness dates some history of {name}: {}. To trust only what was witnessed before {time}, give {options} in place \
             of --since. To trust a deferred or adopted seal too, add its id from `GET /v1/chain?writer={writer}`",
            describe(&loose)
        );
        ensure!(
            !witnessed.is_empty(),
            "no plant witnessed a seal of {name} before {time}. Check that time, or give {options} to trust nothing"
        );
        Ok(witnessed.iter().map(|tip| LastSeal(Some(tip.id))).collect())
    }

    /// What these seals cover. Plants act on every decree, so a later one can only trust less.
    fn named(
        &self,
        holdings: &Holdings<'_>,
        writer: WriterId,
        seals: &[LastSeal],
        earlier: &[Trusted],
    ) -> Result<Trusted> {
        let seals: BTreeSet<_> = seals.iter().map(|last| last.0).collect();
        ensure!(seals.len() == 1 || !seals.contains(&None), "--last-seal none goes with no other --last-seal");
        let mut trusted = Trusted::default();
        for seal in seals.into_iter().flatten() {
            let mut held = holdings.of(writer, Some(seal))?;
            let tip = held.seals().next().with_context(|| match holdings {
                Holdings::Node(_) => format!("the node holds no such seal of that writer: {seal}"),
                _ => format!("seal {seal} is not a tip of that writer in the frontier"),
            })?;
            for before in earlier {
                ensure!(
                    holdings.shows_trusted(writer, tip, before)?,
                    "{} is revoked already, with trust in {}. Nothing here shows that seal {seal} is among those, \
                     and a later revocation cannot trust more",
                    self.name,
                    describe(before)
                );
            }
            trusted.tips.append(&mut held.tips);
            trusted.loose_seals.append(&mut held.loose_seals);
        }
        if trusted.tips.is_empty() {
            // Plants must wait for it, since nothing else says which of the admitted seals are trusted.
            trusted.tips = std::mem::take(&mut trusted.loose_seals);
        }
        Ok(trusted)
    }

    /// What only another plant holds would lose its trust for good. A plant that waits or is out of touch may revoke
    /// the one plant that it cannot hear, since that may be what ends the wait.
    fn check_current(&self, holdings: &Holdings<'_>, writer: WriterId, role: Role) -> Result<()> {
        let (who, stale, mut unheard) = match holdings {
            Holdings::Node(node) => {
                // The witnesses are in the other plants' chains.
                let of = self.since.is_none().then_some(writer);
                let (status, unheard) = census(node, node.get("/v1/status")?.json()?, of)?;
                let has_others = items(&status["peers"]).iter().any(|peer| peer["name"] != self.name);
                let may_be_emptied = status["entries"] == 0 && status["ready"] != true && has_others;
                let matters =
                    role != Role::Plant || status["role"] != "plant" || may_be_emptied || may_lack_eras(&status);
                ("that node", why_stale(&status).filter(|_| matters), unheard)
            }
            Holdings::Frontier(frontier) => {
                let unasked =
                    "may not have asked the other plants and the archives, as this release's `twinlaw frontier` does";
                let stale = frontier.stale.clone().or_else(|| frontier.unheard.is_none().then(|| unasked.to_owned()));
                ("the node that wrote that frontier", stale, frontier.unheard.clone().unwrap_or_default())
            }
            Holdings::Unknown => return Ok(()),
        };
        unheard.remove(&writer);
        let names = Vec::from_iter(BTreeSet::from_iter(unheard.into_values())).join(", ");
        let behind = (!names.is_empty()).then(|| format!("is not known to hold all that {names} held"));
        if let Some(why) = stale.or(behind) {
            let name = &self.name;
            ensure!(
                self.allow_stale,
                "{who} {why}, so it may lack history that {name} has delivered, which would lose its trust for good. \
                 Ask a plant that has caught up with every other and with any archives, after `twinlaw retire` for any \
                 that is gone. To shut {name} out at once, give --last-seal or --allow-stale"
            );
            output::warn(Some(format!("{who} {why}, and anything of {name} that it lacks is not trusted")));
        }
        Ok(())
    }
}

fn describe(trusted: &Trusted) -> String {
    let numbers: Vec<_> = trusted.tips.iter().map(|tip| tip.number.to_string()).collect();
    let chain = match &numbers[..] {
        [] => None,
        [number] => Some(format!("its seals through number {number}")),
        _ => Some(format!("its seals through numbers {}, on {} branches", numbers.join(", "), numbers.len())),
    };
    let loose = [(trusted.loose_seals.len(), "seal", "seals"), (trusted.loose_runs.len(), "run", "runs")];
    let loose = loose.into_iter().filter(|(count, ..)| *count > 0);
    let loose =
        loose.map(|(count, one, many)| format!("{} of deferred or adopted history", counted(count as u64, one, many)));
    let all: Vec<_> = chain.into_iter().chain(loose).collect();
    if all.is_empty() { "none of its seals".to_owned() } else { all.join(", and ") }
}
