//! Reading a part.

use super::auditing::{When, dossier_to_explain, tell_dating};
use super::short_ids::{self, Kind, Names};
use super::stamping::describe_needs;
use super::{Target, entries, grounds, number, read_input, recalls};
use crate::client::Answer;
use crate::output::{self, fields, items, section, short, table, words};
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use twinlaw_files::Assembly;
use twinlaw_history::PhotoId;
use twinlaw_history::entry::Time;
use twinlaw_laws::{Laws, Status};
use ureq::http::Method;

/// Entries of a trail that are printed at a time.
const TRAIL_PAGE: usize = 1000;

/// A part, as it stands or as it stood.
#[derive(clap::Args)]
pub struct PartAt {
    #[command(flatten)]
    pub target: Target,
    /// The part's exact name
    part: String,
    /// As it stood at this basis, which an earlier reading gave
    #[arg(long, value_name = "B")]
    basis: Option<String>,
    /// As it stood at this frontier, which `twinlaw frontier` wrote
    #[arg(long, value_name = "FILE", conflicts_with = "basis")]
    frontier: Option<PathBuf>,
    /// Only the commands that can say what is undated set this.
    #[arg(skip)]
    pub known_at: Option<Time>,
    /// An answer has said that a recall or a struck value will make it worse.
    #[arg(skip)]
    is_recalled: AtomicBool,
}

impl PartAt {
    pub fn latest(target: Target, part: String) -> PartAt {
        PartAt { target, part, basis: None, frontier: None, known_at: None, is_recalled: AtomicBool::default() }
    }

    /// The reading, and for an assembly the deep reading that it is from. Otherwise that is null.
    fn read_with_components(&self, laws: Option<Laws>) -> Result<(Value, Value)> {
        let read =
            |deep: bool| self.post("/v1/reading", json!({ "deep": deep, "laws": laws.map(Laws::number) }))?.json();
        let reading = read(false)?;
        if items(&reading["components"]).is_empty() {
            return Ok((reading, Value::Null));
        }
        if self.basis.is_some() {
            output::warn(["components are shown as this basis saw them: leave out --basis for what is known now"]);
        }
        Ok(match read(true) {
            Ok(mut deep) => (deep["reading"].take(), deep),
            Err(error) => {
                output::warn([format!("its components cannot be read here: {error:#}")]);
                (reading, Value::Null)
            }
        })
    }

    /// For every command that shows a part. At a basis or a frontier, what it shows does not claim to be current.
    pub fn staleness(&self) -> Result<Vec<String>> {
        let PartAt { target, part, basis: None, frontier: None, .. } = self else { return Ok(Vec::new()) };
        let node = target.connect()?;
        recalls::staleness(&recalls::work_list(&node)?, || {
            // Where the components cannot be read, no view has shown them as sound.
            let deep = node.post_json("/v1/reading", &json!({ "part": part, "deep": true })).and_then(Answer::json);
            let deep = deep.unwrap_or_default();
            Ok(deep["parts"].as_object().into_iter().flat_map(|parts| parts.keys()).chain([part]).cloned().collect())
        })
    }

    /// For a command that asks for no reading, since only a reading comes with that warning.
    pub fn warn_of_recalls(&self) {
        if self.known_at.is_some() {
            return;
        }
        _ = self.post("/v1/reading", json!({ "deep": true })).or_else(|_| self.post("/v1/reading", json!({})));
    }

    /// Posts the part and its basis or frontier, with the other fields in `asked`.
    pub fn post(&self, path: &str, mut asked: Value) -> Result<Answer> {
        let frontier = self.frontier.as_deref().map(read_frontier).transpose()?;
        asked["part"] = json!(self.part);
        asked["basis"] = json!(self.basis);
        asked["frontier"] = json!(frontier);
        // A node of an earlier release refuses the field.
        if let Some(at) = self.known_at {
            asked["known_at"] = twinlaw_laws::time_text(at).into();
        }
        let node = self.target.connect()?;
        let request = node.request(Method::POST, path).header("Content-Type", "application/json");
        // `--json` prints the bytes that any other client gets.
        let request = if self.target.format.json { request } else { request.header("Twinlaw-Findings", "all") };
        let answer = self.target.format.checked(node.run(request, asked.to_string()))?;
        if answer.headers.contains_key("twinlaw-recalled") {
            self.warn_that_it_is_worse();
        }
        Ok(answer)
    }

    /// Only the first call prints.
    pub fn warn_that_it_is_worse(&self) {
        output::warn((!self.is_recalled.swap(true, Relaxed)).then_some(
            "a recall covers this part or a component, or one of them rests on a file's value that may be a struck one again. \
             The void or hold for that is not yet in the history, so the part is worse than shown",
        ));
    }
}

pub fn read_frontier(path: &std::path::Path) -> Result<twinlaw_runtime::FrontierFile> {
    serde_json::from_slice(&read_input(path)?).with_context(|| format!("{} is not a frontier", path.display()))
}

/// Show a part's reading: its status, measurements, findings and holds
#[derive(clap::Args)]
pub struct Read {
    #[command(flatten)]
    at: PartAt,
    #[command(flatten)]
    when: When,
    /// Also show the worst status among its components, at any depth
    #[arg(long)]
    deep: bool,
    /// Read by these laws. 1 gives the bytes that version 0.1.0 gave [default: the newest]
    #[arg(long, value_name = "N")]
    laws: Option<Laws>,
}

impl Read {
    pub fn run(mut self) -> Result<()> {
        self.at.known_at = self.when.known_at;
        self.print()?;
        let Some(at) = self.when.known_at else { return Ok(()) };
        let dossier = dossier_to_explain(&self.at)?;
        tell_dating(&dossier.known_at(&self.at.part, at)?, self.at.target.format.json)
    }

    fn print(&self) -> Result<()> {
        let staleness = self.at.staleness()?;
        let asked = json!({ "deep": self.deep, "laws": self.laws.map(Laws::number) });
        if self.at.target.format.json {
            output::exact(&self.at.post("/v1/reading", asked)?.text()?)?;
            output::warn(staleness);
            return Ok(());
        }
        let (lines, reading) = if self.deep {
            let mut deep = self.at.post("/v1/reading", asked)?.json()?;
            (describe_deep(&deep), deep["reading"].take())
        } else {
            let (reading, deep) = self.at.read_with_components(self.laws)?;
            (describe_reading(&reading, &deep), reading)
        };
        let has_needs = has_needs(&reading) || reading["stamps"].is_array();
        let needs = if has_needs { self.at.post("/v1/needs", json!({}))?.json()? } else { Value::Null };
        output::lines([lines, section("stamps", describe_needs(items(&needs["needs"])))].concat())?;
        output::warn(staleness);
        Ok(())
    }
}

fn has_needs(reading: &Value) -> bool {
    items(&reading["revisions"]).iter().any(|revision| revision["needs"].is_object())
}

fn describe_deep(deep: &Value) -> Vec<String> {
    let part = |(name, _): (&String, _)| [name.clone(), grounds::standing_in(deep, name)];
    let parts = table(deep["parts"].as_object().into_iter().flatten().map(part));
    [
        describe_reading(&deep["reading"], deep),
        section(&format!("with all components: {}", words(&deep["status"])), parts),
        section("orders held in only one of their parts", items(&deep["one_sided"]).iter().map(words)),
        section("frontier", deep["frontier"].as_str().map(String::from)),
    ]
    .concat()
}

fn describe_reading(reading: &Value, deep: &Value) -> Vec<String> {
    let components = grounds::components(reading, deep);
    let unreleased = components.iter().filter(|(status, _)| *status != Some(Status::Released));
    let text = |name: &str| words(&reading[name]);
    let revisions = items(&reading["revisions"]).iter().map(|revision| revision["revision"].clone()).collect();
    let summary = [
        ("part", text("part")),
        ("status", grounds::status(reading, deep, &components)),
        ("revision", words(&revisions)),
        (
            "stamps",
            if number(&reading["laws"]) >= Laws::Six.number() && !has_needs(reading) {
                "none required".into()
            } else {
                String::new()
            },
        ),
        ("installed in", text("installed_in")),
        ("components", text("components")),
        ("fields", text("fields")),
        ("tags", text("tags")),
        ("counters", text("counters")),
        ("history", format!("{}, hash {}", entries(&reading["entries"]), short(&reading["history_hash"]))),
        ("basis", text("basis")),
    ];
    // Ids are whole here, since orders name findings and holds by them.
    let listed = |name: &str, except: &'static [&str]| {
        table(items(&reading[name]).iter().map(|item| [words(&item["id"]), fields(item, except)]))
    };
    [
        output::facts(summary),
        section("why", grounds::why(reading, deep)),
        section(
            "components that are not released, at any depth",
            table(unreleased.map(|(_, part)| [part.clone(), grounds::standing_in(deep, part)])),
        ),
        section("measurements", measurements(reading)),
        section("open findings", listed("open_findings", &["id", "height", "breaks"])),
        section("holds", listed("holds", &["id"])),
        section("contests", items(&reading["contests"]).iter().map(words)),
        section("releases", listed("releases", &["id", "revisions"])),
    ]
    .concat()
}

/// The last value of each characteristic, beside its own limits, and the plan's where one revision is in force.
fn measurements(reading: &Value) -> Vec<String> {
    let plan = if let [revision] = items(&reading["revisions"]) { items(&revision["characteristics"]) } else { &[] };
    let mut rows = BTreeMap::<_, (&Value, &Value)>::new();
    rows.extend(plan.iter().filter_map(|line| Some((line["characteristic"].as_str()?, (line, &Value::Null)))));
    for (name, measured) in reading["measurements"].as_object().into_iter().flatten() {
        rows.entry(name.as_str()).or_insert((&Value::Null, &Value::Null)).1 = measured;
    }
    let heading =
        ["characteristic", "result", "value", "unit", "verdict", "count", "min", "max", "lower", "upper", "own limits"];
    let row = |(name, (line, measured)): (&&str, &(&Value, &Value))| {
        heading.map(|column| match column {
            "characteristic" => name.to_string(),
            "count" if measured.is_null() => "0".into(),
            "lower" | "upper" => words(&line[column]),
            "own limits" => match [&measured["lower"], &measured["upper"]].map(Value::as_str) {
                [Some(lower), Some(upper)] => format!("{lower} to {upper}"),
                [Some(lower), None] => format!("at least {lower}"),
                [None, upper] => upper.map(|upper| format!("at most {upper}")).unwrap_or_default(),
            },
            "result" if measured.is_null() => if line["required"] == true { "missing" } else { "optional" }.into(),
            "result" if measured[column] == "mismatched" => "mismatched".into(),
            "result" if measured[column] != "fail" && measured["incomplete"] == true => "incomplete".into(),
            "result" if measured[column] != "fail" && number(&measured["failing"]) > 0 => {
                format!("{}, {} failed earlier", words(&measured[column]), measured["failing"])
            }
            _ => words(&measured[column]),
        })
    };
    table((!rows.is_empty()).then(|| heading.map(String::from)).into_iter().chain(rows.iter().map(row)))
}

/// Show every entry of a part, causes first
#[derive(clap::Args)]
pub struct Trail {
    #[command(flatten)]
    at: PartAt,
}

impl Trail {
    pub fn run(self) -> Result<()> {
        let staleness = self.at.staleness()?;
        let names = if self.at.target.format.json { BTreeMap::new() } else { writers_names(&self.at.target)? };
        let mut lines = BufReader::new(self.at.post("/v1/trail", json!({}))?.reader()).lines().peekable();
        while lines.peek().is_some() {
            let page: Vec<_> = lines.by_ref().take(TRAIL_PAGE).collect::<Result<_, _>>()?;
            if self.at.target.format.json {
                output::exact(&(page.join("\n") + "\n"))?;
            } else {
                let entries =
                    page.iter().map(|line| serde_json::from_str(line).map(|entry| describe_entry(&entry, &names)));
                output::lines(entries.collect::<Result<Vec<_>, _>>()?)?;
            }
        }
        output::warn(staleness);
        Ok(())
    }
}

/// By id. A name that several writers have is left out, since it would not tell them apart.
pub fn writers_names(target: &Target) -> Result<BTreeMap<String, String>> {
    let mut named = BTreeMap::<_, Vec<_>>::new();
    for writer in items(&target.connect()?.get("/v1/writers")?.json()?["writers"]) {
        named.entry(words(&writer["name"])).or_default().push(words(&writer["writer"]));
    }
    Ok(named.into_iter().filter(|(_, ids)| ids.len() == 1).map(|(name, mut ids)| (ids.remove(0), name)).collect())
}

fn describe_entry(entry: &Value, names: &BTreeMap<String, String>) -> String {
    const ELSEWHERE: [&str; 12] =
        ["height", "id", "writer", "kind", "part", "parents", "seen", "schema", "named", "outcomes", "order", "steps"];
    let step = |step: &Value| format!(" [{} {}]", words(&step["kind"]), fields(step, &["kind", "id", "index", "plan"]));
    let rest = fields(entry, &ELSEWHERE) + &items(&entry["steps"]).iter().map(step).collect::<String>();
    let (height, kind) = (words(&entry["height"]), words(&entry["kind"]));
    let writer = names.get(&words(&entry["writer"])).cloned().unwrap_or_else(|| short(&entry["writer"]));
    format!("{height:>5}  {}  {writer:12}  {kind:10}  {rest}", short(&entry["id"]))
}

/// Write a file that names the whole history as it stands
#[derive(clap::Args)]
pub struct Frontier {
    #[command(flatten)]
    target: Target,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl Frontier {
    pub fn run(self) -> Result<()> {
        let node = self.target.connect()?;
        let status = self.target.format.checked(node.get("/v1/status"))?.json()?;
        let (status, unheard) = super::root::census(&node, status, None)?;
        let stale = super::root::why_stale(&status);
        let text = self.target.format.checked(node.get("/v1/frontier"))?.text()?;
        let frontier: twinlaw_runtime::FrontierFile = serde_json::from_str(&text)?;
        output::warn(frontier.only.is_some().then_some(
            "this tablet withholds parts, so only those of its earlier work list can be read at this frontier. For the \
             others, name one after a sync that succeeds",
        ));
        let (stale, unheard) = (stale.or(frontier.stale), Some(unheard));
        let text = serde_json::to_string(&twinlaw_runtime::FrontierFile { stale, unheard, ..frontier })?;
        output::save(&self.output, text.as_bytes())?;
        let described = |frontier: &Value| vec![format!("history hash {}", words(&frontier["history_hash"]))];
        self.target.format.print_saved(&self.output, &serde_json::from_str(&text)?, described)
    }
}

/// Save an attachment's bytes
#[derive(clap::Args)]
pub struct Photo {
    #[command(flatten)]
    target: Target,
    /// The attachment's `photo`, from the trail
    id: String,
    /// The part that has the attachment. With it, a short id will do
    #[arg(long)]
    part: Option<String>,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl Photo {
    pub fn run(self) -> Result<()> {
        let node = self.target.connect()?;
        let id: PhotoId = match short_ids::is_short(&self.id) {
            true => Names::of(&node, self.part.as_deref().context("a short id needs --part")?)?
                .complete(Kind::Photo, &self.id)?
                .context("that part has no such photo")?
                .parse()?,
            false => self.id.parse()?,
        };
        let answer = self.target.format.checked(node.get(&format!("/v1/photo?id={id}")))?;
        self.target.format.save(&self.output, answer)
    }
}

/// Print a part's results as CSV, with the columns of AS9102 Form 3
#[derive(clap::Args)]
#[command(mut_arg("json", |json| json.hide(true).conflicts_with("part")))]
pub struct Form3 {
    #[command(flatten)]
    at: PartAt,
}

impl Form3 {
    pub fn run(self) -> Result<()> {
        let staleness = self.at.staleness()?;
        let (reading, deep) = self.at.read_with_components(None)?;
        let (basis, components) = (Some(words(&reading["basis"])), grounds::components(&reading, &deep));
        let mut status = grounds::status(&reading, &deep, &components);
        // The form travels without the command's warnings.
        if self.at.is_recalled.load(Relaxed) {
            status += ", BUT RECALLED OR IN QUESTION";
        } else if !staleness.is_empty() && reading["status"] == "released" {
            status += ", BUT STALE AT THIS TABLET";
        }
        let standings = Vec::from_iter(components.iter().map(|(_, part)| (&**part, grounds::standing_in(&deep, part))));
        let components = Vec::from_iter(standings.iter().map(|(part, standing)| (*part, &**standing)));
        output::warn(staleness);
        let is_past = self.at.basis.is_some();
        let at = PartAt { basis, frontier: None, ..self.at };
        let [trail, values] = ["/v1/trail", "/v1/values"].map(|path| at.post(path, json!({}))?.text());
        output::exact(&twinlaw_files::form3(
            &reading.to_string(),
            &trail?,
            &values?,
            Some(&Assembly { status: &status, components: &components, is_past }),
        )?)
    }
}
