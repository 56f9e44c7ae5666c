//! Finding parts, and files of parts.

use super::{Target, read_input};
use crate::client::Client;
use crate::output::{self, counted, items, table, words};
use crate::progress;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use twinlaw_history::Hash;
use twinlaw_history::entry::STAMP_FIELD;

const PAGE_PARTS: &str = "10000";

#[derive(clap::Args)]
struct Destination {
    #[command(flatten)]
    target: Target,
    /// Also save the answer as JSON, which `--parts` of `uses` and `order` reads
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl Destination {
    fn give(&self, list: &Value, answer: &Value) -> Result<()> {
        let describe = |answer: &Value| {
            let row = |part: &Value| {
                let above = Some(words(&part["installed_in"])).filter(|above| !above.is_empty());
                [
                    words(&part["part"]),
                    describe_status(part),
                    above.map(|above| format!("in {above}")).unwrap_or_default(),
                ]
            };
            let (parts, frontier) = (items(&answer["parts"]), words(&answer["frontier"]));
            let total = format!("{} at frontier {frontier}", counted(parts.len() as u64, "part", "parts"));
            table(parts.iter().map(row)).into_iter().chain([total]).collect()
        };
        let listed =
            || Ok(items(&answer["parts"]).iter().filter_map(|it| it["part"].as_str().map(String::from)).collect());
        output::warn(staleness(list, listed)?);
        let set_of = |names: &Value| BTreeSet::from_iter(items(names).iter().map(words));
        let (followed, unsynced) = (set_of(&list["parts"]), set_of(&list["unsynced"]));
        let mut stale = items(&answer["parts"]).iter().filter(|it| it["stale"] == true).map(|it| words(&it["part"]));
        // Only a void or a hold that it is owed makes a part stale that is followed and synced.
        let recalled = stale.find(|it| (!list["parts"].is_array() || followed.contains(it)) && !unsynced.contains(it));
        output::warn(recalled.map(|first| {
            format!("some of these parts, such as {first:?}, are owed a void or a hold for a recall or a struck value: they are worse than listed")
        }));
        // A tablet lists no recalls.
        let recalls = self.target.connect()?.get("/v1/recalls").and_then(|answer| answer.json()).unwrap_or_default();
        if items(&recalls["recalls"]).iter().any(|recall| recall["applied"] == false) {
            output::warn(["a recall has not reached all of its parts yet, so some may be worse than listed"]);
        }
        let Some(path) = &self.output else { return self.target.format.print(answer, describe) };
        output::save(path, format!("{answer}\n").as_bytes())?;
        self.target.format.print_saved(path, answer, describe)
    }
}

/// Of a part in a listing.
pub fn describe_status(part: &Value) -> String {
    let standing = |part: &Value| part["status"].as_str().unwrap_or("not held").to_owned();
    let inside = part.get("unreleased_component");
    let inside = inside.map(|it| format!(", but component {} is {}", words(&it["part"]), standing(it)));
    let finding = part["unreleased_component"]["open_finding_in"].as_str();
    let inside = inside.map(|it| it + &finding.map(super::grounds::finding_in).unwrap_or_default());
    let grounds = items(&part["grounds"]).iter().map(|ground| match ground.as_str() {
        Some("open-finding") => ", with an open finding".to_owned(),
        Some("recalled-lot") => ", of a recalled lot".to_owned(),
        Some("voided-values") => ", with voided values".to_owned(),
        Some("withdrawn-stamp") => ", with a withdrawn stamp".to_owned(),
        _ => format!(", {}", words(ground)),
    });
    standing(part) + &String::from_iter(grounds) + &inside.unwrap_or_default()
}

/// Take it before reading any part, since a sync may end meanwhile.
pub fn work_list(node: &Client) -> Result<Value> {
    node.get("/v1/worklist")?.json()
}

/// Warnings of the parts that are stale by this [`work_list`]. `parts` is called only if any may be.
pub fn staleness(list: &Value, parts: impl FnOnce() -> Result<BTreeSet<String>>) -> Result<Vec<String>> {
    let (followed, unsynced) = (list["parts"].as_array(), items(&list["unsynced"]));
    if followed.is_none() && unsynced.is_empty() {
        return Ok(Vec::new());
    }
    let mut parts = parts()?;
    let mut warnings = Vec::from_iter(unsynced.iter().filter_map(Value::as_str).find(|part| parts.contains(*part)).map(|first| {
        format!(
            "{first:?} has joined the work list since this tablet last synced with a plant, so its history may be old"
        )
    }));
    let Some(followed) = followed else { return Ok(warnings) };
    followed.iter().filter_map(Value::as_str).for_each(|part| _ = parts.remove(part));
    let others = if parts.len() > 1 { format!(" and {} more of these parts", parts.len() - 1) } else { String::new() };
    warnings.extend(parts.first().map(|first| {
        format!("this tablet does not follow {first:?}{others}, so no sync brings what others have written")
    }));
    Ok(warnings)
}

/// List the parts that meet every filter given
#[derive(clap::Args)]
pub struct Parts {
    #[command(flatten)]
    to: Destination,
    /// With any of these statuses, separated by commas
    #[arg(long = "status", value_name = "STATUS")]
    statuses: Vec<String>,
    /// Whose name starts with this
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// That have this tag
    #[arg(long)]
    tag: Option<String>,
    /// That were ever measured with this gauge
    #[arg(long)]
    gauge: Option<String>,
    /// That have an entry by the tablet or plant with this name or id
    #[arg(long, value_name = "NAME")]
    writer: Option<String>,
    /// That have this field on a patch or from an order, such as heat=H-9. Repeat it for several
    #[arg(long = "field", value_name = "NAME=TEXT")]
    fields: Vec<String>,
    /// That have a stamp by this key, or by anyone whom it warranted. `twinlaw people` lists the keys
    #[arg(long, value_name = "KEY")]
    stamp: Option<Hash>,
    /// That rest on a value from a file which may be a voided, withdrawn or corrected one again
    #[arg(long)]
    in_question: bool,
}

impl Parts {
    /// It prints nothing until it has every page, so a list is never cut short unnoticed.
    pub fn run(self) -> Result<()> {
        let list = work_list(&self.to.target.connect()?)?;
        let Parts { to, statuses, prefix, tag, gauge, writer, mut fields, stamp, in_question } = self;
        fields.extend(stamp.map(|key| format!("{STAMP_FIELD}={key}")));
        let (node, status) = (to.target.connect()?, (!statuses.is_empty()).then(|| statuses.join(",")));
        let filters = [("status", status), ("prefix", prefix), ("tag", tag), ("gauge", gauge), ("writer", writer)];
        let filters = filters.into_iter().chain([("in_question", in_question.then(|| "true".to_owned()))]);
        let filters = Vec::from_iter(filters.chain(fields.into_iter().map(|it| ("field", Some(it)))));
        let answer = progress::here(|report| {
            let (mut parts, mut after) = (Vec::new(), None);
            loop {
                let fields = filters.iter().cloned().chain([("after", after), ("limit", Some(PAGE_PARTS.into()))]);
                let given = fields.filter_map(|(name, value)| Some((name, value?)));
                let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish();
                let mut page = to.target.format.checked(node.get(&format!("/v1/parts?{query}")))?.json()?;
                parts.append(page["parts"].as_array_mut().context("the node's answer has no parts")?);
                report(&format!("found {}", parts.len()), 0, 0);
                after = page["next"].as_str().map(String::from);
                if after.is_none() {
                    page["parts"] = parts.into();
                    return anyhow::Ok(page);
                }
            }
        })?;
        let withheld = items(&answer["withheld"]);
        output::warn(withheld.first().map(|first| {
            let parts = counted(withheld.len() as u64, "part", "parts");
            format!("this leaves out {parts}, such as {first}, whose status this tablet knows only after a sync")
        }));
        to.give(&list, &answer)
    }
}

/// Show where parts are used: every assembly above them
#[derive(clap::Args)]
pub struct Uses {
    #[command(flatten)]
    to: Destination,
    /// A part's exact name
    #[arg(value_name = "PART", required_unless_present = "parts")]
    names: Vec<String>,
    /// A file of parts: one a line, or what `parts` or `uses` saved
    #[arg(long, value_name = "FILE")]
    parts: Option<PathBuf>,
}

impl Uses {
    pub fn run(self) -> Result<()> {
        let list = work_list(&self.to.target.connect()?)?;
        let mut parts = self.parts.as_deref().map(read_parts).transpose()?.unwrap_or_default();
        parts.extend(self.names);
        let node = self.to.target.connect()?;
        let answer = progress::here(|_| node.post_json("/v1/uses", &json!({ "parts": parts })));
        self.to.give(&list, &self.to.target.format.checked(answer)?.json()?)
    }
}

pub fn text_of(bytes: &[u8]) -> Result<&str> {
    let text = str::from_utf8(bytes).context("it is not UTF-8")?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(text))
}

/// Each once and by name, so that the same parts always make the same order.
pub fn read_parts(path: &Path) -> Result<BTreeSet<String>> {
    #[derive(serde::Deserialize)]
    struct Saved {
        parts: Vec<Row>,
        next: Option<String>,
    }
    #[derive(serde::Deserialize)]
    struct Row {
        part: String,
    }
    let bytes = read_input(path)?;
    let parsing = || {
        let text = text_of(&bytes)?;
        if !text.trim_start().starts_with('{') {
            return Ok(text.lines().filter(|line| !line.trim().is_empty()).map(String::from).collect());
        }
        let saved: Saved = serde_json::from_str(text)?;
        ensure!(saved.next.is_none(), "it is only one page of a longer listing");
        anyhow::Ok(saved.parts.into_iter().map(|row| row.part).collect())
    };
    parsing().with_context(|| format!("{} is not a file of parts", path.display()))
}
