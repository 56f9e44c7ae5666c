//! Saving a table for analysis.

use super::reading::read_frontier;
use super::{Target, instant};
use crate::{output, progress};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::collections::BTreeMap;
use std::io::BufReader;
use std::path::PathBuf;
use twinlaw_history::entry::Fields;

/// Save all measurements, findings, dispositions, releases or stamps that meet the filters, as Parquet or CSV
#[derive(clap::Args)]
pub struct Table {
    #[command(flatten)]
    target: Target,
    #[arg(value_parser = ["measurements", "findings", "dispositions", "releases", "stamps"])]
    table: String,
    /// The file to write, or - for standard output
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Without this, it is CSV if the file's name ends in .csv or is -, and otherwise Parquet
    #[arg(long, value_parser = ["parquet", "csv"])]
    format: Option<String>,
    /// Of the parts whose names start with this
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// Of this characteristic
    #[arg(long, value_name = "NAME")]
    characteristic: Option<String>,
    /// By this gauge
    #[arg(long)]
    gauge: Option<String>,
    /// With this field, such as heat=H-9, alone or in a list. A row that has no heat goes by its part's. Repeat it for several
    #[arg(long = "field", value_name = "NAME=TEXT")]
    fields: Vec<String>,
    /// From this time on: RFC 3339, or a day in UTC such as 2027-03-01
    #[arg(long, value_name = "TIME", value_parser = instant)]
    since: Option<String>,
    /// From before this time
    #[arg(long, value_name = "TIME", value_parser = instant)]
    until: Option<String>,
    /// Only open findings, or their dispositions
    #[arg(long)]
    open: bool,
    /// As things stood at this frontier, which `twinlaw frontier` wrote
    #[arg(long, value_name = "FILE")]
    frontier: Option<PathBuf>,
}

impl Table {
    pub fn run(self) -> Result<()> {
        let Table {
            target,
            table,
            output,
            format,
            prefix,
            characteristic,
            gauge,
            fields,
            since,
            until,
            open,
            frontier,
        } = self;
        let ends_in = |ending| output.extension().is_some_and(|extension| extension.eq_ignore_ascii_case(ending));
        let is_other = ["xlsx", "xls", "ods", "json", "jsonl", "tsv", "txt", "gz"].into_iter().any(ends_in);
        ensure!(
            format.is_some() || !is_other,
            "a table is Parquet or CSV: end its name in .parquet or .csv, or give --format"
        );
        let is_csv = ends_in("csv") || output == *"-";
        let (fields, frontier) = (Fields::parse_sought(&fields)?, frontier.as_deref().map(read_frontier).transpose()?);
        let list = super::recalls::work_list(&target.connect()?)?;
        output::warn((frontier.is_none() && (list["parts"].is_array() || list["unsynced"].is_array())).then_some(
            "a tablet's rows may be old for each part that it does not follow, or has followed only since it last synced \
             with a plant: `twinlaw parts --json` marks those as stale",
        ));
        let asked = json!({
            "table": table, "format": format.as_deref().or(is_csv.then_some("csv")), "frontier": frontier,
            "prefix": prefix, "characteristic": characteristic, "gauge": gauge,
            "fields": BTreeMap::from_iter(fields.iter()), "since": since, "until": until, "open": open,
        });
        let node = target.connect()?;
        let (frontier, bytes) = progress::of_step("making the table", || {
            let answer = target.format.checked(node.post_json("/v1/table", &asked))?;
            let frontier = answer.headers.get("twinlaw-frontier").context("the node's answer names no frontier")?;
            let frontier = frontier.to_str()?.to_owned();
            let saved = output::save(&output, BufReader::with_capacity(1 << 20, answer));
            anyhow::Ok((frontier, saved.context("the table is not whole; if the node broke it off, its log says why")?))
        })?;
        let described =
            |_: &_| vec![format!("wrote {} to {}, at frontier {frontier}", output::size(bytes), output.display())];
        target.format.print_saved(&output, &json!({ "bytes": bytes, "frontier": frontier }), described)
    }
}
