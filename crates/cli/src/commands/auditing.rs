//! Exporting a part, replaying an export with no node, and explaining either.

use super::reading::PartAt;
use super::{No, Target, instant, read_input};
use crate::client::Problem;
use crate::{output, progress};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::json;
use std::io::Read;
use std::mem::ManuallyDrop;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use twinlaw_audit::{Dossier, KnownAt, View, limits};
use twinlaw_history::entry::Time;
use twinlaw_history::{Basis, FleetId};
use twinlaw_laws::Laws;

/// Bytes of a trail that are printed at a time.
const TRAIL_PAGE_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct When {
    /// As plants knew it at this time: RFC 3339, or the start of a day in UTC such as 2027-03-01. It exits with 3 if an entry has no date
    #[arg(long, value_name = "TIME", value_parser = time, conflicts_with_all = ["basis", "frontier"])]
    pub known_at: Option<Time>,
}

fn time(typed: &str) -> Result<Time, &'static str> {
    let Ok(text) = instant(typed);
    twinlaw_laws::instant(&text)
}

const UNSURE: &str = "the history does not show for sure what plants knew at that time";

/// Says what was learnt later. That goes to standard error if standard output `is_exact`.
pub fn tell_dating(known: &KnownAt<'_>, is_exact: bool) -> Result<()> {
    let report = known.report();
    match is_exact {
        true => report.lines().for_each(output::tell),
        false => output::lines([""].into_iter().chain(report.lines()))?,
    }
    ensure!(known.is_sure(), No(UNSURE.into()));
    Ok(())
}

/// Write a part's history as one file that `twinlaw replay` can check anywhere
#[derive(clap::Args)]
pub struct Export {
    #[command(flatten)]
    at: PartAt,
    #[command(flatten)]
    when: When,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Include the attachments' bytes, as far as the node holds them
    #[arg(long)]
    photos: bool,
    /// Do without any void or hold that the part is owed. The export may then read better than the part is
    #[arg(long)]
    as_held: bool,
}

impl Export {
    pub fn run(mut self) -> Result<()> {
        self.at.known_at = self.when.known_at;
        let staleness = self.at.staleness()?;
        self.at.warn_of_recalls();
        let mut asked = json!({ "photos": self.photos });
        // A node of an earlier release refuses the field.
        if self.as_held {
            asked["as_held"] = true.into();
        }
        let answer = progress::here(|_| self.at.post("/v1/export", asked))?;
        let is_sure = answer.headers.get("twinlaw-undated").is_none_or(|count| count == "0");
        self.at.target.format.save(&self.output, answer)?;
        output::warn(staleness);
        ensure!(is_sure, No(format!("{UNSURE}: `twinlaw replay --known-at` lists the undated entries")));
        Ok(())
    }
}

/// Check an export with no node, and print its reading's exact bytes
#[derive(clap::Args)]
pub struct Replay {
    /// What `twinlaw export` wrote
    file: PathBuf,
    /// The fleet's id, which `twinlaw init` printed. Without it, the file's own word is taken
    #[arg(long, value_name = "ID")]
    fleet: Option<FleetId>,
    /// Read another lane in the file, such as a component's, as the exporter held it
    #[arg(long, value_name = "P")]
    part: Option<String>,
    /// Read at this basis
    #[arg(long, value_name = "B")]
    basis: Option<Basis>,
    /// Read all that the exporter held, whatever basis it was asked for
    #[arg(long, conflicts_with = "basis")]
    latest: bool,
    /// Read what plants knew at this time: RFC 3339, or the start of a day in UTC. It exits with 3 if an entry has no date
    #[arg(long, value_name = "TIME", value_parser = time, conflicts_with_all = ["basis", "latest"])]
    known_at: Option<Time>,
    /// Read by these laws [default: those that the export was made under]
    #[arg(long, value_name = "N")]
    laws: Option<Laws>,
    /// Print the trail in place of the reading
    #[arg(long, group = "shown")]
    trail: bool,
    /// Say why the part has its status, and what the plant knew at its release
    #[arg(long, group = "shown")]
    why: bool,
    /// Say what changed since this basis
    #[arg(long, value_name = "B", group = "shown")]
    since: Option<Basis>,
    /// Say what this export or another of the part leaves out. It exits with 3 if either leaves out anything. Repeat it for several
    #[arg(long, value_name = "OTHER", group = "shown", conflicts_with_all = ["part", "basis", "latest", "known_at"])]
    compare: Vec<PathBuf>,
    /// Exit with 3 unless all the exports agree on the part and its components, and this many unrevoked plants signed them. The reading is printed too
    #[arg(long, value_name = "N", conflicts_with_all = ["part", "basis", "latest", "known_at", "trail", "why", "since", "original"])]
    min_plants: Option<NonZeroUsize>,
    /// Say whether the part's values were loaded from this very file. It exits with 3 if not
    #[arg(long, value_name = "FILE", group = "shown")]
    original: Option<PathBuf>,
    /// Save the photos in the file to this folder, each under its id
    #[arg(long, value_name = "DIR")]
    photos: Option<PathBuf>,
    /// Readings and trails are JSON already
    #[arg(long, hide = true, conflicts_with_all = ["why", "since", "compare", "original"])]
    json: bool,
}

impl Replay {
    pub fn run(self) -> Result<()> {
        // Freeing a million runs one by one takes a tenth of a replay, and the process is about to end.
        let dossier = ManuallyDrop::new(open(&self.file, self.fleet)?.read_by(self.laws));
        let claim = dossier.claim();
        let part = self.part.as_ref().unwrap_or(&claim.part);
        let is_own_basis = *part == claim.part && !self.latest;
        let Some(at) = self.known_at else {
            return self
                .show(&dossier, &dossier.view(part, self.basis.as_ref().or(is_own_basis.then_some(&claim.basis)))?);
        };
        let known = dossier.known_at(part, at)?;
        let shown = known.view.as_ref().map_or(Ok(()), |view| self.show(&dossier, view));
        shown.and_then(|()| tell_dating(&known, !self.why))
    }

    fn show(&self, dossier: &Dossier, view: &View<'_>) -> Result<()> {
        view.summary().lines().for_each(output::tell);
        if let Some(folder) = &self.photos {
            save_photos(dossier, folder)?;
        }
        let fleet = Some(dossier.exporter().fleet());
        let others = || self.compare.iter().map(|path| open(path, fleet)).collect::<Result<Vec<_>>>();
        match self {
            Replay { trail: true, .. } => print_trail(view),
            Replay { why: true, .. } => output::lines(view.why().lines()),
            Replay { since: Some(since), part, .. } => {
                let earlier = dossier.view(part.as_ref().unwrap_or(&dossier.claim().part), Some(since))?;
                output::lines(view.difference_from(&earlier).lines())
            }
            Replay { min_plants: Some(least), .. } => confirm(dossier, view, &others()?, least.get()),
            Replay { compare: paths, .. } if !paths.is_empty() => compare(dossier, &others()?),
            Replay { original: Some(file), .. } => {
                let (is_original, report) = view.check_original(&read_input(file)?);
                output::lines(report.lines())?;
                ensure!(is_original, No(format!("{} is not an original of this part", file.display())));
                Ok(())
            }
            _ => output::exact(str::from_utf8(&view.reading())?),
        }
    }
}

fn open(path: &Path, fleet: Option<FleetId>) -> Result<Dossier> {
    let file = std::fs::File::open(path).map_err(Into::into).and_then(read_whole);
    let file = file.with_context(|| format!("cannot read {}", path.display()))?;
    progress::here(|_| Dossier::open(file, fleet).with_context(|| format!("{} is refused", path.display())))
}

fn read_whole(source: impl Read) -> Result<Bytes> {
    let mut bytes = Vec::new();
    source.take(limits::FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= limits::FILE_BYTES, "it is past the limit of {} MiB", limits::FILE_BYTES >> 20);
    Ok(bytes.into())
}

/// An attachment's name is its writer's text, so it never becomes a path.
fn save_photos(dossier: &Dossier, folder: &Path) -> Result<()> {
    std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    dossier.photos().iter().try_for_each(|(id, bytes)| output::save(&folder.join(id.to_string()), &bytes[..]).map(drop))
}

fn print_trail(view: &View<'_>) -> Result<()> {
    let mut page = Vec::new();
    for line in view.trail() {
        page.extend(line);
        if page.len() >= TRAIL_PAGE_BYTES {
            output::exact(str::from_utf8(&std::mem::take(&mut page))?)?;
        }
    }
    output::exact(str::from_utf8(&page)?)
}

fn compare(first: &Dossier, others: &[Dossier]) -> Result<()> {
    let mut are_equal = true;
    for (index, other) in others.iter().enumerate() {
        let comparison = first.compare(other)?;
        output::lines((index > 0).then_some("").into_iter().chain(comparison.report.lines()))?;
        are_equal &= comparison.left_out == [0; 2];
    }
    ensure!(are_equal, No(if others.len() == 1 { "the two exports differ" } else { "the exports differ" }.into()));
    Ok(())
}

fn confirm(first: &Dossier, view: &View<'_>, others: &[Dossier], plants_min: usize) -> Result<()> {
    let confirmation = first.confirm(others, plants_min)?;
    confirmation.report.lines().for_each(output::tell);
    // An export of another part has been named as such, and may have nothing to compare.
    for comparison in confirmation.differing.iter().filter_map(|index| first.compare(&others[*index]).ok()) {
        [""].into_iter().chain(comparison.report.lines()).for_each(output::tell);
    }
    output::exact(str::from_utf8(&view.reading())?)?;
    ensure!(confirmation.is_confirmed, No("the part is not confirmed".into()));
    Ok(())
}

/// A node's own export, checked as any other. If the node cannot write what the part is owed, the history that it holds will do,
/// with a warning.
pub fn dossier_to_explain(at: &PartAt) -> Result<Dossier> {
    let answer = match at.post("/v1/export", json!({})) {
        Err(error) if error.downcast_ref().is_some_and(|problem: &Problem| problem.code == "deferred") => {
            let answer = at.post("/v1/export", json!({ "as_held": true })).map_err(|_| error)?;
            at.warn_that_it_is_worse();
            answer
        }
        answer => answer?,
    };
    Dossier::open(read_whole(answer.reader())?, None).context("the node's history of this part is not sound")
}

/// Say why a part has its status, and what the plant knew at its release
#[derive(clap::Args)]
#[command(mut_arg("json", |json| json.hide(true).conflicts_with("part")))]
pub struct Why {
    #[command(flatten)]
    at: PartAt,
    #[command(flatten)]
    when: When,
}

impl Why {
    pub fn run(mut self) -> Result<()> {
        self.at.known_at = self.when.known_at;
        let staleness = self.at.staleness()?;
        self.at.warn_of_recalls();
        let dossier = progress::here(|_| dossier_to_explain(&self.at))?;
        let known = self.when.known_at.map(|at| dossier.known_at(&dossier.claim().part, at)).transpose()?;
        let why = known.as_ref().and_then(|it| it.view.as_ref()).map_or_else(|| dossier.as_exported().why(), View::why);
        output::lines(why.lines())?;
        output::warn(staleness);
        known.map_or(Ok(()), |known| tell_dating(&known, false))
    }
}

/// Say how a part differs between two bases
#[derive(clap::Args)]
#[command(mut_arg("json", |json| json.hide(true).conflicts_with("part")))]
pub struct Diff {
    #[command(flatten)]
    target: Target,
    /// The part's exact name
    part: String,
    /// A basis, which an earlier reading gave
    first: Basis,
    /// Another [default: the part as it stands]
    second: Option<Basis>,
}

impl Diff {
    pub fn run(self) -> Result<()> {
        let at = PartAt::latest(self.target, self.part.clone());
        let staleness = if self.second.is_none() { at.staleness()? } else { Vec::new() };
        let dossier = progress::here(|_| dossier_to_explain(&at))?;
        let [first, second] = [Some(&self.first), self.second.as_ref()].map(|basis| dossier.view(&self.part, basis));
        output::lines(second?.difference_from(&first?).lines())?;
        output::warn(staleness);
        Ok(())
    }
}
