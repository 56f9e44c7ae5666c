//! Patches and plans, from files.

use super::{Format, read_input};
use crate::client::{Client, Problem};
use crate::output::{self, counted, items, words};
use crate::progress;
use anyhow::{Context, Result, anyhow, bail};
use serde_json::json;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use twinlaw_files::{
    Beside, BlankGauge, BlankTolerance, Column, Comparison, DateOrder, DecimalMark, GaugeList, LowerTolerance, Options,
    UtcOffset,
};
use twinlaw_laws::{State, Warning};
use ureq::http::Method;

/// A file, and what it may leave open about its own layout.
#[derive(clap::Args)]
struct Source {
    /// The file to read, or - for standard input
    file: PathBuf,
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
    /// A column, label, QIF element or K-field that does not matter. Give it once for each
    #[arg(long, value_name = "NAME", allow_hyphen_values = true)]
    ignore: Vec<String>,
    /// The file's text encoding, if it is not UTF-8
    #[arg(long, value_name = "LABEL")]
    encoding: Option<String>,
    /// The offset of times that have none, such as +01:00 [default: this machine's]
    #[arg(long, value_name = "OFFSET", allow_hyphen_values = true)]
    utc_offset: Option<UtcOffset>,
}

impl Source {
    fn convert<T>(
        self,
        of_part: Options,
        convert: fn(&str, &[u8], &Options, Beside) -> Result<T, twinlaw_files::Error>,
    ) -> Result<T> {
        let Source { file, columns, decimal, lower_tolerance, blank_tolerance, ignore, encoding, utc_offset } = self;
        let options =
            Options { columns, decimal, lower_tolerance, blank_tolerance, ignore, encoding, utc_offset, ..of_part };
        let name = if file == *"-" { "stdin".into() } else { file.file_name().unwrap_or_default().to_string_lossy() };
        let beside = |name: &str| read_input(&file.with_file_name(name)).map_err(std::io::Error::other);
        let bytes = read_input(&file)?;
        Ok(progress::of_step("reading the file", || convert(&name, &bytes, &options, &beside))?)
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
    /// Which field of a date such as 03/04/2026 comes first, where the file leaves it in doubt
    #[arg(long, value_name = "day-first|month-first|year-first")]
    date_order: Option<DateOrder>,
    /// Whether a text such as "1042, 1077" names one gauge or several
    #[arg(long, value_name = "one|several")]
    gauge_list: Option<GaugeList>,
    /// Which gauge a value has that names none, below a value that does
    #[arg(long, value_name = "above|none")]
    blank_gauge: Option<BlankGauge>,
    /// Check the patches and print them as JSON Lines, and record nothing
    #[arg(long)]
    dry_run: bool,
    /// Record the file even if it has been recorded before
    #[arg(long)]
    again: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    source: Source,
}

/// As many as a node lists.
const DRY_RUN_FAILURES_MAX: usize = 100;
const ALREADY_RECORDED: &str = "this file is already recorded, so nothing changed; --again records it once more";

impl Record {
    pub fn run(self) -> Result<()> {
        let is_piped = self.source.file == *"-";
        let Record { part, rename, same_piece, date_order, gauge_list, blank_gauge, .. } = self;
        let loading = Some(twinlaw_files::Loading::here_and_now());
        let of_part =
            Options { part, loading, rename, same_piece, date_order, gauge_list, blank_gauge, ..Options::default() };
        let mut patches = self.source.convert(of_part, twinlaw_files::patches)?;
        // Only a file is the same when it comes twice. Two equal JSON lines from a script are two events.
        let once = !self.again && (patches.is_converted || !is_piped);
        if !is_piped {
            patches.mark_undated();
        }
        output::warn(&patches.warnings);
        let connect = || Client::connect(self.data.as_deref().context("a short id needs --data")?);
        patches.json_lines = super::short_ids::in_patches(connect, std::mem::take(&mut patches.json_lines))?;
        let Some(data) = self.data.filter(|_| !self.dry_run) else {
            let checked = twinlaw_laws::parse_patches(patches.json_lines.as_bytes());
            let drafts = checked.map_err(|bad| anyhow!(patches.locate(bad.to_string())))?;
            // With no tablet there is no plan, so only the file's own limits and verdicts can fail a value.
            let no_history = State::default();
            let mut failures = drafts.iter().filter_map(|draft| match draft.check(&no_history) {
                Ok(Some(failure @ Warning::Fails { .. })) => Some(format!("line {}: {failure}", draft.line)),
                _ => None,
            });
            output::warn(failures.by_ref().take(DRY_RUN_FAILURES_MAX).map(|failure| patches.locate(failure)));
            output::warn(
                Some(failures.count()).filter(|&rest| rest > 0).map(|rest| format!("and {rest} more values fail")),
            );
            return output::exact(&patches.json_lines);
        };
        let node = Client::connect(&data)?;
        let save = |key: Option<&str>, json_lines: &str| {
            let request = node.request(Method::POST, "/v1/patches").header("Content-Type", "application/jsonl");
            node.run(key.into_iter().fold(request, |request, key| request.header("Idempotency-Key", key)), json_lines)
        };
        let is_reused =
            |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &Problem| it.code == "key-reused");
        // An empty body saves no patch, and is refused if its key was ever used for any.
        let try_key = |key: &String| save(Some(key), "")?.text().map(drop);
        let mut compared = Comparison::default();
        let save_once = || {
            if once {
                let writer = words(&node.get("/v1/status")?.json()?["writer"]);
                compared = patches.compare(&writer, |part| trail(&node, part))?;
                patches.former_keys.iter().try_for_each(try_key)?;
                if let Some(source) = &compared.earlier {
                    match try_key(&patches.key) {
                        Ok(()) => bail!(
                            "these values seem to be already recorded, from {source}, by an earlier release or from a \
                             file that has been edited since; nothing changed, and --again records them once more"
                        ),
                        Err(error) if is_reused(&error) => {}
                        Err(error) => return Err(error),
                    }
                }
            }
            save(once.then_some(&patches.key), &patches.json_lines)
        };
        let answer = match progress::of_step("saving", save_once) {
            // This is the same file, but another release or other options may have read it in another way.
            Err(error) if is_reused(&error) => {
                if let Some(source) = compared.missing {
                    bail!(
                        "this file is already recorded, but its part does not have {source} as it is read now; nothing \
                         changed; --dry-run shows what is read, and --again records it beside what is there"
                    );
                }
                output::warn(compared.redated.map(|source| format!("{source} is recorded with another time")));
                let nothing_new = json!({ "ids": [], "warnings": [], "repeated": true });
                return self.format.print(&nothing_new, |_| vec![ALREADY_RECORDED.into()]);
            }
            answer => self.format.print_answer(answer, |answer| match answer["repeated"].as_bool() {
                Some(true) => vec![ALREADY_RECORDED.into()],
                _ => vec![format!("saved {}", counted(items(&answer["ids"]).len() as u64, "patch", "patches"))],
            })?,
        };
        output::warn(items(&answer["warnings"]).iter().map(|warning| patches.locate(words(warning))));
        Ok(())
    }
}

/// The lines of a part's trail. A part with no history has none.
fn trail(node: &Client, part: &str) -> Result<impl Iterator<Item = Result<String>> + use<>> {
    let answer = match node.post_json("/v1/trail", &json!({ "part": part })) {
        Err(error) if error.downcast_ref().is_some_and(|problem: &Problem| problem.code == "no-such-part") => None,
        answer => Some(answer.context("cannot tell whether the file is recorded already; --again records it anyway")?),
    };
    Ok(answer.into_iter().flat_map(|answer| BufReader::new(answer.reader()).lines()).map(|line| Ok(line?)))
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
    /// The order's key. Submitting it twice takes effect once
    #[arg(long)]
    key: String,
    /// Who gives the order
    #[arg(long, value_name = "PERSON")]
    by: String,
    #[command(flatten)]
    source: Source,
}

impl Plan {
    pub fn run(self) -> Result<()> {
        let plan = self.source.convert(Options::default(), twinlaw_files::plan)?;
        self.parts.iter().filter(|_| !self.rename).try_for_each(|part| plan.check_part(part))?;
        output::warn(&plan.warnings);
        let (revision, characteristics) = (self.revision, plan.characteristics);
        let step =
            |part| json!({ "kind": "revise", "part": part, "revision": revision, "characteristics": characteristics });
        let steps: Vec<_> = self.parts.into_iter().map(step).collect();
        output::exact(&format!("{}\n", json!({ "key": self.key, "by": self.by, "steps": steps })))
    }
}
