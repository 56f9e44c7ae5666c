//! Patches and plans, from files.

use super::{Format, read_input};
use crate::client::{Answer, Client, Problem};
use crate::output::{self, counted, items, words};
use crate::progress;
use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use twinlaw_files::{
    Beside, BlankCell, BlankTolerance, Column, DateOrder, DecimalMark, GaugeList, LowerTolerance, Options, Patches,
    UtcOffset,
};
use twinlaw_laws::{State, Warning};
use twinlaw_runtime::{Load, Mode};
use ureq::http::Method;

/// A file, and what it may leave open about its own layout.
#[derive(clap::Args)]
struct Source {
    /// The file to read, or - for standard input
    file: PathBuf,
    /// A saved file of the options that say how to read such files, as on a command line. A refusal prints one
    #[arg(long, value_name = "FILE")]
    options: Option<PathBuf>,
    /// The heading that holds a field, in a CSV file of another layout. Give it once for each
    #[arg(long = "column", value_name = "FIELD=HEADING")]
    columns: Vec<Column>,
    /// The decimal mark, where the file leaves it in doubt
    #[arg(long, value_name = "point|comma")]
    decimal: Option<DecimalMark>,
    /// Whether a lower tolerance carries its sign, where the file leaves it in doubt
    #[arg(long, value_name = "signed|unsigned")]
    lower_tolerance: Option<LowerTolerance>,
    /// What an empty tolerance beside a filled one means: the nominal is the limit, or there is none
    #[arg(long, value_name = "zero|open")]
    blank_tolerance: Option<BlankTolerance>,
    /// What an empty operation, part number or revision below a filled one means: the same, as in a merged cell, or none
    #[arg(long, value_name = "above|none")]
    blank_field: Option<BlankCell>,
    /// A column, label, QIF element or K-field that does not matter. Give it once for each
    #[arg(long, value_name = "NAME", allow_hyphen_values = true)]
    ignore: Vec<String>,
    /// The file's text encoding, if it is not UTF-8
    #[arg(long, value_name = "LABEL")]
    encoding: Option<String>,
}

/// A file as it is on disk, with all the options for reading it.
struct Opened {
    path: PathBuf,
    name: String,
    bytes: Vec<u8>,
    options: Options,
}

impl Source {
    fn open(self, of_part: Options) -> Result<Opened> {
        let Source { columns, decimal, lower_tolerance, blank_tolerance, blank_field, ignore, encoding, .. } = self;
        let mut options =
            Options { columns, decimal, lower_tolerance, blank_tolerance, blank_field, ignore, encoding, ..of_part };
        if let Some(saved) = &self.options {
            ensure!(*saved != *"-" || self.file != *"-", "the file and its options cannot both be standard input");
            options = options.with_saved(&saved.to_string_lossy(), &read_input(saved)?)?;
        }
        let path = self.file;
        let name = if path == *"-" { "stdin".into() } else { path.file_name().unwrap_or_default().to_string_lossy() };
        Ok(Opened { name: name.into_owned(), bytes: read_input(&path)?, path, options })
    }
}

impl Opened {
    fn read<T>(&self, read: fn(&str, &[u8], &Options, Beside) -> T) -> T {
        let beside = |name: &str| read_input(&self.path.with_file_name(name)).map_err(std::io::Error::other);
        progress::of_step("reading the file", || read(&self.name, &self.bytes, &self.options, &beside))
    }

    /// Ends a refusal with all the options that the file needs.
    fn advise(
        &self,
        refusal: anyhow::Error,
        needed: fn(&str, &[u8], &Options, Beside) -> Option<String>,
    ) -> anyhow::Error {
        match self.read(needed) {
            Some(needed) => anyhow!("{refusal:#}\n{needed}"),
            None => refusal,
        }
    }
}

/// Record a file of patches on a tablet: JSON Lines, CSV, QIF or DFQ
#[derive(clap::Args)]
pub struct Record {
    /// The tablet's data folder
    #[arg(long, value_name = "DIR", required_unless_present = "dry_run")]
    data: Option<PathBuf>,
    /// The part's name. {serial} and {number} stand for the file's serial number and part number
    #[arg(long)]
    part: Option<String>,
    /// Record under --part although the file gives another serial number or part number
    #[arg(long, requires = "part")]
    rename: bool,
    /// Results with the same serial number, or with none, are of one piece, where the file leaves it in doubt
    #[arg(long)]
    same_piece: bool,
    /// The serial number of the one QIF component that has none
    #[arg(long, value_name = "SERIAL")]
    missing_serial: Option<String>,
    /// Take a serial such as 2026-0012 for one part and not a range, although the tablet does not know that part
    #[arg(long)]
    one_serial: bool,
    /// Which field of a date such as 03/04/2026 comes first, where the file leaves it in doubt
    #[arg(long, value_name = "day-first|month-first|year-first")]
    date_order: Option<DateOrder>,
    /// The offset of times that have none, such as +01:00, or of a zone's name, as in EST=-05:00,EDT=-04:00 [default: this machine's]
    #[arg(long, value_name = "OFFSET", allow_hyphen_values = true)]
    utc_offset: Option<UtcOffset>,
    /// Whether a text such as "1042, 1077" names one gauge or several
    #[arg(long, value_name = "one|several")]
    gauge_list: Option<GaugeList>,
    /// Whether an empty gauge repeats the one above it
    #[arg(long, value_name = "above|none")]
    blank_gauge: Option<BlankCell>,
    /// Save the file's bytes too, up to 32 MiB, so that `twinlaw original` gives them back at any plant
    #[arg(long)]
    keep: bool,
    /// Check the patches and print them as JSON Lines, and record nothing
    #[arg(long)]
    dry_run: bool,
    /// Leave out the rows that equal recorded ones, and save the rest
    #[arg(long, group = "mode")]
    only_new: bool,
    /// Save every row, since all were measured again
    #[arg(long, group = "mode")]
    again: bool,
    /// The file corrects an earlier one: save the new rows, and withdraw the earlier values that this file lacks
    #[arg(long, group = "mode")]
    replace: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    source: Source,
}

/// As many as a node lists.
const DRY_RUN_FAILURES_MAX: usize = 100;
const ALREADY_RECORDED: &str = "this file is already recorded, so nothing changed; --again records it once more";

/// None for a pipe, whose times say nothing of its text.
fn written_at_ns(file: &Path) -> Option<i64> {
    let metadata = file.metadata().ok().filter(|metadata| metadata.is_file() && file != "-")?;
    metadata.modified().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
}

fn print_dry_run(Patches { json_lines, outline, .. }: &Patches) -> Result<()> {
    let checked = twinlaw_laws::parse_patches(json_lines.as_bytes());
    let drafts = checked.map_err(|bad| anyhow!(outline.locate(bad.to_string())))?;
    // With no tablet there is no plan, so only the file's own limits and verdicts can fail a value.
    let no_history = State::default();
    let mut failures = drafts.iter().filter_map(|draft| match draft.check(&no_history) {
        Ok(Some(failure @ Warning::Fails { .. })) => Some(format!("line {}: {failure}", draft.line)),
        _ => None,
    });
    output::warn(failures.by_ref().take(DRY_RUN_FAILURES_MAX).map(|failure| outline.locate(failure)));
    output::warn(Some(failures.count()).filter(|&rest| rest > 0).map(|rest| format!("and {rest} more values fail")));
    output::exact(json_lines)
}

fn describe(loaded: &Value) -> Vec<String> {
    let count = |field: &str, one, many| counted(items(&loaded[field]).len() as u64, one, many);
    let is_kept = loaded["kept"] == true;
    let saved = match (loaded["repeated"] == true, items(&loaded["withdrawn"]).is_empty()) {
        (true, _) if is_kept => "its rows are already recorded".into(),
        (true, _) => ALREADY_RECORDED.into(),
        (false, true) => format!("saved {}", count("ids", "patch", "patches")),
        (false, false) => {
            format!(
                "saved {}, and withdrew {}",
                count("ids", "patch", "patches"),
                count("withdrawn", "value", "values")
            )
        }
    };
    vec![if is_kept { saved + "; the file is now kept" } else { saved }]
}

/// A tablet of an earlier release refuses the file's hash, and takes the file without.
fn save(node: &Client, patches: &Patches, load: &Load) -> Result<Answer> {
    let (outline, json) = (serde_json::to_string(&patches.outline)?, serde_json::to_string(load)?);
    let body = ["{\"outline\":", &outline, ",\"load\":", &json, "}\n", &patches.json_lines].concat();
    let request = node.request(Method::POST, "/v1/converted-files").header("Content-Type", "application/jsonl");
    let is_too_old =
        |problem: &Problem| problem.code == "bad-input" && problem.detail.contains("unknown field `original`");
    match node.run(request, body) {
        Err(error) if load.original.is_some() && !load.keep && error.downcast_ref().is_some_and(is_too_old) => {
            output::warn(["this tablet runs an earlier release, so it does not record the file's hash"]);
            save(node, patches, &Load { original: None, ..load.clone() })
        }
        answer => answer,
    }
}

/// Has the tablet stop the failing parts of a file that could not be converted, and adds its answer to the refusal.
fn stop_parts(refusal: anyhow::Error, file: &Path, mode: Mode, tablet: Option<&Path>) -> anyhow::Error {
    let skimmed = refusal.downcast_ref().and_then(|it: &twinlaw_files::Error| it.skimmed.as_ref());
    let Some((skimmed, data)) = skimmed.filter(|it| !it.results.is_empty()).zip(tablet) else { return refusal };
    // A script's events are no file, and no later load would answer for them.
    if file == "-" && skimmed.text.trim_start().starts_with('{') {
        return refusal;
    }
    let answer = || {
        Client::connect(data)?
            .post_json("/v1/refused-files", &serde_json::json!({"file": skimmed, "mode": mode}))?
            .json()
    };
    let said = match answer() {
        Ok(answer) => items(&answer["warnings"]).iter().map(words).collect(),
        Err(error) if skimmed.results.iter().any(|it| it.fails) => vec![format!("No part is stopped: {error:#}")],
        Err(_) => Vec::new(),
    };
    anyhow!([vec![refusal.to_string()], said].concat().join(". "))
}

impl Record {
    pub fn run(self) -> Result<()> {
        let (file, written_before) = (self.source.file.clone(), written_at_ns(&self.source.file));
        let Record {
            part,
            rename,
            same_piece,
            missing_serial,
            one_serial,
            date_order,
            utc_offset,
            gauge_list,
            blank_gauge,
            ..
        } = self;
        let loading = Some(twinlaw_files::Loading::here_and_now());
        let of_part = Options {
            part,
            loading,
            rename,
            same_piece,
            missing_serial,
            one_serial,
            date_order,
            utc_offset,
            gauge_list,
            blank_gauge,
            ..Options::default()
        };
        let opened = self.source.open(of_part)?;
        let tablet = self.data.as_deref().filter(|_| !self.dry_run);
        let modes = [(self.only_new, Mode::OnlyNew), (self.again, Mode::Again), (self.replace, Mode::Replace)];
        let mode = modes.into_iter().find(|(is_given, _)| *is_given).map_or(Mode::Plain, |(_, mode)| mode);
        let refused = |refusal| stop_parts(refusal, &file, mode, tablet);
        let converted = opened.read(twinlaw_files::patches);
        let mut patches =
            converted.map_err(|it| opened.advise(refused(it.into()), twinlaw_files::options_for_patches))?;
        super::serials::check(&patches, self.data.as_deref()).map_err(refused)?;
        output::warn(&patches.warnings);
        let connect = || Client::connect(self.data.as_deref().context("a short id needs --data")?);
        patches.json_lines = super::short_ids::in_patches(connect, std::mem::take(&mut patches.json_lines))?;
        let load = Load {
            mode,
            // A file that changes while it is read has no one time of writing.
            written_at_ns: written_before.filter(|before| written_at_ns(&file) == Some(*before)),
            // Only a file is the same when it comes twice. Two equal JSON lines from a script are two events.
            are_events: file == *"-" && patches.outline.text.is_none() && matches!(mode, Mode::Plain | Mode::Again),
            keep: self.keep,
            ..Load::default()
        };
        let load = load.of_file(&patches.outline, &opened.bytes, &opened.options);
        drop(opened);
        let Some(data) = self.data.filter(|_| !self.dry_run) else {
            load.check_keeping(&patches.outline.name)?;
            return print_dry_run(&patches);
        };
        let node = Client::connect(&data)?;
        let loaded =
            self.format.print_answer(progress::of_step("saving", || save(&node, &patches, &load)), describe)?;
        output::warn(items(&loaded["warnings"]).iter().map(words));
        let left_out = loaded["left_out"].as_u64().filter(|count| *count > 0 && loaded["repeated"] != true);
        output::warn(
            left_out.map(|count| format!("left out {} as already recorded", counted(count, "patch", "patches"))),
        );
        Ok(())
    }
}

/// Print an order that gives parts the inspection plan in a CSV or QIF file
#[derive(clap::Args)]
pub struct Plan {
    /// A part to revise. Give it once for each
    #[arg(long = "part", value_name = "PART", required = true)]
    parts: Vec<String>,
    /// Revise the parts although the file gives another part number
    #[arg(long)]
    rename: bool,
    /// The revision's name
    #[arg(long)]
    revision: String,
    /// A field of each part, such as heat=H-9, by which a recall then finds it. Give it once for each
    #[arg(long = "field", value_name = "NAME=TEXT", value_parser = field)]
    fields: Vec<(String, String)>,
    /// The roles that must stamp a step, such as release=inspector,engineer. Give it for each of release, dispose and revise
    #[arg(long = "needs", value_name = "STEP=ROLES", value_parser = needs)]
    needs: Vec<(String, Vec<String>)>,
    /// The order's key. Submitting it twice takes effect once
    #[arg(long)]
    key: String,
    /// Who gives the order
    #[arg(long, value_name = "PERSON")]
    by: String,
    #[command(flatten)]
    source: Source,
}

fn field(text: &str) -> Result<(String, String)> {
    let sought = twinlaw_history::entry::Fields::parse_sought(&[text.to_owned()])?;
    let (name, text) = sought.iter().next().context("expected NAME=TEXT")?;
    Ok((name.to_owned(), text.to_owned()))
}

fn needs(text: &str) -> Result<(String, Vec<String>)> {
    let (step, roles) = text.split_once('=').context("expected STEP=ROLES, such as release=inspector,engineer")?;
    Ok((step.to_owned(), roles.split(',').map(str::trim).filter(|role| !role.is_empty()).map(String::from).collect()))
}

impl Plan {
    pub fn run(self) -> Result<()> {
        let opened = self.source.open(Options::default())?;
        let plan =
            opened.read(twinlaw_files::plan).map_err(|it| opened.advise(it.into(), twinlaw_files::options_for_plan))?;
        let given = Vec::from_iter(self.fields.iter().map(|(name, text)| (&**name, &**text)));
        let steps = self.parts.iter().map(|part| plan.steps(part, &self.revision, self.rename, &given));
        let mut steps = Vec::from_iter(steps.collect::<Result<Vec<_>, _>>()?.into_iter().flatten());
        let mut needs = std::collections::BTreeMap::<_, Vec<_>>::new();
        self.needs.into_iter().for_each(|(step, roles)| needs.entry(step).or_default().extend(roles));
        for step in steps.iter_mut().filter(|step| step["kind"] == "revise" && !needs.is_empty()) {
            step["needs"] = json!(needs);
        }
        output::warn(&plan.warnings);
        output::exact(&format!("{}\n", json!({ "key": self.key, "by": self.by, "steps": steps })))
    }
}
