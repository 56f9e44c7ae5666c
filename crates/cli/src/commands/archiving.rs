//! Working on an archive with no node running.

use super::places;
use super::{Format, No};
use crate::{output, progress};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::time::SystemTime;
use twinlaw_archive::{Manifest, Place};
use twinlaw_history::{Basis, FleetId, Hash};
use twinlaw_runtime::folder::{Archived, DataFolder, StrayLine};
use twinlaw_runtime::{At, ExportRequest};

/// How many of the latest eras are listed, unless others are asked for.
const LISTED_ERAS: u32 = 20;
/// So many eras are listed or mended at once, which mostly waits for the places.
const COPIERS: usize = 16;
/// To verify an era takes a core, and up to half a gigabyte.
const CHECKERS_MAX: usize = 4;

/// List, verify or mend an archive, or export a part from it. No node need be running
#[derive(clap::Args)]
pub struct Archive {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the latest eras, and the plants that have attested them
    List(Slice),
    /// Check every copy, hash and signature, and change nothing. It exits with 3 if anything is wrong
    Verify(Slice),
    /// Copy to each place what it lacks and another has. An empty folder becomes a whole copy
    Mend {
        #[command(flatten)]
        slice: Slice,
        /// Make a place a copy even though some objects are sound in no place
        #[arg(long)]
        accept_loss: bool,
    },
    /// Say that a place is new, or that the archive which was there is lost, so that a rebuilt plant does not wait for it
    Accept(Accept),
    /// Write all that the archive has of a part as one file that `twinlaw replay` can check anywhere
    Export(Export),
    /// Write a line of eras that has no certificate as a file, with which `twinlaw receive` brings its history back to a plant
    Rescue(Rescue),
}

#[derive(clap::Args)]
struct Places {
    /// A folder or s3://BUCKET/PREFIX. Give it once for each
    #[arg(long = "archive", value_name = "PLACE", required = true)]
    all: Vec<String>,
}

impl Places {
    fn open(&self) -> Result<Vec<Arc<dyn Place>>> {
        places::open(&self.all, places::COMMANDS_PATIENCE)
    }
}

#[derive(clap::Args)]
struct Slice {
    #[command(flatten)]
    places: Places,
    /// The fleet's id, which `twinlaw init` printed
    #[arg(long, value_name = "ID")]
    fleet: FleetId,
    /// The oldest era to take [default: the first, or for a list the latest 20]
    #[arg(long, value_name = "ERA")]
    from: Option<u32>,
    /// The newest era to take [default: the latest]
    #[arg(long, value_name = "ERA")]
    to: Option<u32>,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
struct Accept {
    #[command(flatten)]
    places: Places,
    /// The fleet's id, which `twinlaw init` printed
    #[arg(long, value_name = "ID")]
    fleet: FleetId,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
struct Export {
    #[command(flatten)]
    places: Places,
    /// The part's exact name
    part: String,
    /// The folder of any enrolled plant or tablet. Only its key is used, to sign the export
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The basis at which the file is to be read
    #[arg(long, value_name = "B")]
    basis: Option<Basis>,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Include the attachments' bytes
    #[arg(long)]
    photos: bool,
    /// Export even if the archive has a recall, a revocation or a struck value that no plant has yet applied to the part
    #[arg(long)]
    as_held: bool,
    /// Export from an earlier era if the latest ones are in no place
    #[arg(long)]
    accept_loss: bool,
    /// Also take the history of the line of eras that ends with this manifest, and has no certificate. Give it once for each
    #[arg(long = "line", value_name = "MANIFEST")]
    lines: Vec<Hash>,
    /// Do not search the objects for such lines, as after `archive verify` has passed. The search reads one byte of every object
    #[arg(long)]
    no_search: bool,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
struct Rescue {
    #[command(flatten)]
    places: Places,
    /// The fleet's id, which `twinlaw init` printed
    #[arg(long, value_name = "ID")]
    fleet: FleetId,
    /// The manifest with which the line ends, as `archive verify` names it
    #[arg(long, value_name = "MANIFEST")]
    line: Hash,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    format: Format,
}

impl Archive {
    pub fn run(self) -> Result<()> {
        match self.command {
            Command::List(slice) => slice.list(),
            Command::Verify(slice) => slice.verify(),
            Command::Mend { slice, accept_loss } => slice.mend(accept_loss),
            Command::Accept(accept) => accept.run(),
            Command::Export(export) => export.run(),
            Command::Rescue(rescue) => rescue.run(),
        }
    }
}

fn attesters(archived: &Archived) -> Vec<&str> {
    archived.attesters().map(|plant| plant.name()).collect()
}

fn describe_latest(archived: &Archived) -> String {
    format!("the latest era is {}, attested by {}", archived.latest().era(), attesters(archived).join(", "))
}

fn require_known(archived: &Archived) -> Result<()> {
    archived.loss().iter().for_each(|loss| output::tell(loss));
    Ok(archived.require_known()?)
}

impl Slice {
    /// With no `--from`, the slice has at most `count` eras.
    fn open(&self, count: u32) -> Result<(Archived, RangeInclusive<u32>)> {
        let archived = Archived::open(self.places.open()?, self.fleet)?;
        let latest = archived.latest().era();
        let to = self.to.unwrap_or(latest).min(latest);
        let from = self.from.unwrap_or(to.saturating_sub(count) + 1);
        ensure!((1..=to).contains(&from), "that slice has no era: the archive has eras 1 to {latest}");
        Ok((archived, from..=to))
    }

    fn list(self) -> Result<()> {
        let (archived, numbers) = self.open(LISTED_ERAS)?;
        require_known(&archived)?;
        let (mut eras, mut rows) = (Vec::new(), vec![["era", "entries so far", "size", "manifest"].map(String::from)]);
        let summary =
            |era: Manifest| (era.era(), era.standing().entries, era.objects().map(|(_, bytes)| bytes).sum(), era.id());
        for era in each(&numbers, "reading eras", COPIERS, |number| archived.era(number).map(summary)) {
            let (number, entries, bytes, id) = era?;
            eras.push(json!({"era": number, "entries": entries, "bytes": bytes, "manifest": id}));
            rows.push([number.to_string(), entries.to_string(), output::size(bytes), id.to_string()]);
        }
        let answer = json!({"latest": archived.latest().era(), "attesters": attesters(&archived), "eras": eras});
        self.format.print(&answer, |_| [vec![describe_latest(&archived)], output::table(rows)].concat())
    }

    fn verify(self) -> Result<()> {
        let (archived, numbers) = self.open(u32::MAX)?;
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(CHECKERS_MAX);
        let found =
            each(&numbers, "verifying eras", threads, |it| problems_of(&archived, it, |era| archived.verify(era)));
        let of_rivals = problems_of_rivals(&archived, &numbers, |era| archived.verify_rival(era));
        let is_whole = numbers == (1..=archived.latest().era());
        let strays = if is_whole { problems_of_strays(&archived) } else { Vec::new() };
        let has_latest = numbers.contains(&archived.latest().era());
        let (of_photos, absent) = if has_latest { archived.verify_latest_photos() } else { Default::default() };
        if absent > 0 {
            let photos = output::counted(absent as u64, "cited photo is", "cited photos are");
            output::tell(&format!("{photos} in no archive yet, and only at plants or tablets"));
        }
        let problems =
            [archived.verify_places(), archived.verify_lines(), strays, of_photos, found.concat(), of_rivals].concat();
        self.conclude(&numbers, json!({}), describe_latest(&archived), problems)
    }

    fn mend(self, accepts_loss: bool) -> Result<()> {
        ensure!(self.places.all.len() > 1, "give --archive for the place to mend, and for another to copy from");
        let ((mut archived, numbers), copied, lost) = (self.open(u32::MAX)?, AtomicU64::new(0), AtomicU64::new(0));
        archived.accepts_loss = accepts_loss;
        let advice = if accepts_loss { "" } else { ". If no other archive has one, run this again with --accept-loss" };
        let mend = |era: &Manifest| {
            let (secured, photos) = (archived.mend(era)?, archived.mend_photos(era)?);
            copied.fetch_add(secured.mended + photos.copied, Relaxed);
            lost.fetch_add((secured.lost.len() + photos.lost.len()) as u64, Relaxed);
            let objects = secured.lost.iter().map(|it| format!("object {it}"));
            let names = objects.chain(photos.lost.iter().map(|it| format!("photo {it}")));
            Ok(names.map(|name| format!("no archive here has a sound copy of {name}{advice}")).collect())
        };
        let found = each(&numbers, "mending eras", COPIERS, |number| match archived.is_manifest_lost(number) {
            true => {
                (Some(number), vec![format!("era {number}: no archive here has a sound copy of its manifest{advice}")])
            }
            false => (None, problems_of(&archived, number, mend)),
        });
        let unlisted = BTreeSet::from_iter(found.iter().filter_map(|(number, _)| *number));
        let mut problems = Vec::from_iter(found.into_iter().flat_map(|(_, problems)| problems));
        let are_rivals_unlisted = archived.are_rivals_unlisted(&numbers);
        problems.extend(match are_rivals_unlisted {
            true => {
                vec![format!("no archive here has a sound copy of an object that lists a rival line of eras{advice}")]
            }
            false => problems_of_rivals(&archived, &numbers, mend),
        });
        let mut copied = copied.into_inner();
        if problems.is_empty() && numbers == (1..=archived.latest().era()) {
            copied += archived.mend_latest_photos().unwrap_or_else(|error| {
                problems.push(error.to_string());
                0
            });
        }
        let lost_lists = unlisted.len() + usize::from(are_rivals_unlisted);
        let accepted = if accepts_loss { lost.into_inner() as usize + lost_lists } else { 0 };
        let has_unlisted = lost_lists > 0 || archived.why_last_eras_are_unlisted().is_some();
        if problems.len() == accepted && accepts_loss && has_unlisted {
            problems.extend(archived.mend_unlisted().err().map(|error| error.to_string()));
        }
        if problems.len() == accepted {
            problems.extend(archived.declare_whole(&numbers).err().map(|error| error.to_string()));
        }
        let whole = archived.whole_places();
        let mend = |era: &Manifest| archived.mend_certificate(&whole, era).map(|()| Vec::new());
        if problems.len() == accepted {
            let mend = |it| if unlisted.contains(&it) { Vec::new() } else { problems_of(&archived, it, mend) };
            problems.extend(each(&numbers, "mending certificates", COPIERS, mend).concat());
        }
        problems.extend(archived.verify_places());
        let obstacle = archived.obstacle_to_copies().filter(|_| whole.len() < self.places.all.len());
        let remedy = "Add an archive that has the last eras, or run this again with --accept-loss";
        problems.extend(obstacle.map(|why| format!("no new archive becomes a copy, since {why}. {remedy}")));
        archived.stand_ins().iter().for_each(|it| output::tell(it));
        let summary = format!("copied {}", output::counted(copied, "object", "objects"));
        self.conclude(&numbers, json!({"copied": copied}), summary, problems)
    }

    fn conclude(
        &self,
        numbers: &RangeInclusive<u32>,
        mut answer: Value,
        summary: String,
        problems: Vec<String>,
    ) -> Result<()> {
        let (from, to) = (*numbers.start(), *numbers.end());
        (answer["from"], answer["to"], answer["problems"]) = (from.into(), to.into(), json!(problems));
        let verdict = problems.is_empty().then(|| format!("eras {from} to {to} are whole in each place"));
        self.format.print(&answer, |_| [summary].into_iter().chain(problems.clone()).chain(verdict).collect())?;
        ensure!(problems.is_empty(), No("the archive is not whole in each place".into()));
        Ok(())
    }
}

fn problems_of(
    archived: &Archived,
    number: u32,
    look: impl Fn(&Manifest) -> twinlaw_runtime::Result<Vec<String>>,
) -> Vec<String> {
    let problems = archived.era(number).and_then(|era| look(&era)).unwrap_or_else(|error| vec![error.to_string()]);
    problems.into_iter().map(|problem| format!("era {number}: {problem}")).collect()
}

fn problems_of_rivals(
    archived: &Archived,
    numbers: &RangeInclusive<u32>,
    look: impl Fn(&Manifest) -> twinlaw_runtime::Result<Vec<String>>,
) -> Vec<String> {
    let problems = |era: Manifest| {
        let problems = look(&era).unwrap_or_else(|error| vec![error.to_string()]);
        problems.into_iter().map(move |problem| format!("era {} of a rival line: {problem}", era.era()))
    };
    match archived.rival_eras(numbers) {
        Ok(eras) => eras.into_iter().flat_map(problems).collect(),
        Err(error) => vec![format!("the eras of a rival line cannot be listed: {error}")],
    }
}

fn problems_of_strays(archived: &Archived) -> Vec<String> {
    let strays = match progress::here(|report| archived.stray_lines(report)) {
        Ok(strays) => strays,
        Err(error) => return vec![format!("the objects cannot be searched for eras with no certificate: {error}")],
    };
    let remedy = "`twinlaw archive rescue` brings that history back";
    let (forks, later): (Vec<_>, Vec<_>) = strays.iter().partition(|line| line.is_fork && !line.is_covered);
    later.iter().for_each(|line| output::tell(&format!("{line}. If no plant is left that has it, {remedy}")));
    forks.iter().map(|line| format!("{line}. Unless a running plant has it, {remedy}")).collect()
}

/// Works on several eras at once. The newest one's result comes first.
fn each<T: Send>(numbers: &RangeInclusive<u32>, step: &str, threads: usize, work: impl Fn(u32) -> T + Sync) -> Vec<T> {
    let (waiting, (sender, results)) = (&Mutex::new(numbers.clone().rev()), mpsc::channel());
    let (next, work) = (|| waiting.lock().expect("counting does not panic").next(), &work);
    std::thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, threads) {
            scope.spawn(move || std::iter::from_fn(next).try_for_each(|it| sender.send((Reverse(it), work(it))).ok()));
        }
        progress::here(|report| {
            let total = u64::from(numbers.end() - numbers.start()) + 1;
            let counted = results.iter().zip(1..).inspect(|(_, done)| report(step, *done, total));
            BTreeMap::from_iter(counted.map(|(result, _)| result)).into_values().collect()
        })
    })
}

impl Accept {
    fn run(self) -> Result<()> {
        Archived::accept(self.places.open()?, self.fleet)?;
        let described = |_: &_| self.places.all.iter().map(|place| format!("accepted {place} as it is")).collect();
        self.format.print(&json!({"accepted": self.places.all}), described)
    }
}

impl Export {
    fn run(self) -> Result<()> {
        let exporter = DataFolder::open(&self.data)?.identity()?;
        let archived = Archived::open(self.places.open()?, exporter.fleet())?;
        if let Some(loss) = archived.loss().filter(|_| !self.accept_loss) {
            anyhow::bail!(
                "{loss}, so the export may lack history. Add an archive that has them, or give --accept-loss"
            );
        }
        require_known(&archived)?;
        let strays = if self.no_search { Vec::new() } else { self.lines_left_out(&archived)? };
        let (at, now_ms) =
            (self.basis.map_or(At::Latest, At::Basis), SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64);
        let request =
            ExportRequest { part: self.part, at, photos: self.photos, as_held: self.as_held, known_at: None, now_ms };
        output::tell(&format!("{}; the plants may hold later history", describe_latest(&archived)));
        let file = Bytes::from(progress::here(|_| archived.export(exporter, &request, &self.lines))?);
        let claim = twinlaw_audit::claim_of(file.clone())?;
        let (lanes, mut options) = (Vec::from_iter(claim.lanes.iter().map(|(part, _)| part.as_str())), String::new());
        for line in &strays {
            options.extend(archived.is_needed_for(line, &lanes)?.then(|| line_option(line)));
        }
        ensure!(options.is_empty(), "the export could lack a hold or a finding that the archive has: add{options}");
        let bytes = output::save(&self.output, &file[..])?;
        let described = |_: &_| vec![format!("wrote {} to {}", output::size(bytes), self.output.display())];
        self.format.print_saved(&self.output, &json!({"bytes": bytes, "era": archived.latest().era()}), described)
    }

    fn lines_left_out(&self, archived: &Archived) -> Result<Vec<StrayLine>> {
        let mut strays = progress::here(|report| archived.stray_lines(report))
            .context("the objects cannot be searched for eras with no certificate, which --no-search goes without")?;
        strays.retain(|line| !self.lines.contains(&line.tip.manifest));
        strays
            .iter()
            .for_each(|line| output::tell(&format!("{line}. To include that history, add{}", line_option(line))));
        Ok(strays)
    }
}

fn line_option(line: &StrayLine) -> String {
    format!(" --line {}", line.tip.manifest)
}

impl Rescue {
    fn run(self) -> Result<()> {
        let (archived, mut file) = (Archived::open(self.places.open()?, self.fleet)?, tempfile::tempfile()?);
        progress::of_step("reading eras", || archived.rescue(self.line, &mut file))?;
        let bytes = output::save(&self.output, file)?;
        let (size, path) = (output::size(bytes), self.output.display());
        let described = |_: &_| vec![format!("wrote {size} to {path}: give that file to `twinlaw receive` at a plant")];
        self.format.print_saved(&self.output, &json!({"bytes": bytes}), described)
    }
}
