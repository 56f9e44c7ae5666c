//! Moving history: work lists, peers and files.

use super::reading::read_frontier;
use super::{Target, entries, number};
use crate::output::{counted, items, size, words};
use crate::progress;
use anyhow::{Context, Result};
use serde_json::{Value, json};
use std::fs::File;
use std::path::PathBuf;
use ureq::http::Method;

/// Add parts to a tablet's work list, or show the list
#[derive(clap::Args)]
pub struct Follow {
    #[command(flatten)]
    target: Target,
    /// The parts' exact names
    #[arg(value_name = "PART")]
    parts: Vec<String>,
    /// Follow everything, as a plant does
    #[arg(long, conflicts_with_all = ["parts", "replace", "drop"])]
    all: bool,
    /// Follow only these parts
    #[arg(long, conflicts_with = "drop")]
    replace: bool,
    /// Stop following these parts
    #[arg(long, requires = "parts")]
    drop: bool,
}

impl Follow {
    pub fn run(self) -> Result<()> {
        let (node, Follow { target, parts, all, replace, drop }) = (self.target.connect()?, self);
        let (method, body) = match () {
            () if all => (Method::PUT, json!({ "all": true })),
            () if replace => (Method::PUT, json!({ "parts": parts })),
            () if drop => (Method::PATCH, json!({ "drop": parts })),
            () if !parts.is_empty() => (Method::PATCH, json!({ "add": parts })),
            () => return target.format.print_answer(node.get("/v1/worklist"), describe_list).map(|_| ()),
        };
        target.format.print_answer(node.send_json(method, "/v1/worklist", &body), describe_list).map(|_| ())
    }
}

fn describe_list(list: &Value) -> Vec<String> {
    match list["count"].as_u64() {
        _ if list["all"] == true => vec!["following everything".into()],
        Some(count) => vec![format!("following {}", counted(count, "part", "parts"))],
        None => items(&list["parts"]).iter().map(words).collect(),
    }
}

/// Exchange history with a plant or a tablet, until neither lacks anything
#[derive(clap::Args)]
pub struct Sync {
    #[command(flatten)]
    target: Target,
    /// The peer's address [default: one that the node was started with, or else the nearest plant that it knows]
    #[arg(value_parser = twinlaw_node::address)]
    peer: Option<String>,
}

impl Sync {
    pub fn run(self) -> Result<()> {
        let node = self.target.connect()?;
        let answer = progress::of_traffic(&node, || node.post_json("/v1/sync", &json!({ "peer": self.peer })));
        let describe = |synced: &Value| {
            let moved = |way: &str| {
                format!("{way} {} ({})", entries(&synced[way]), size(number(&synced[format!("bytes_{way}")])))
            };
            vec![format!("level with {}: {}, {}", words(&synced["peer"]), moved("sent"), moved("received"))]
        };
        self.target.format.print_answer(answer, describe).map(drop)
    }
}

/// Write history to a file, for a node that has no link to this one
#[derive(clap::Args)]
pub struct Send {
    #[command(flatten)]
    target: Target,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Leave out what the receiver has, by the file that `twinlaw frontier` wrote there
    #[arg(long, value_name = "FRONTIER")]
    after: Option<PathBuf>,
    /// Write the lanes that this tablet's patches build on, for `twinlaw adopt`
    #[arg(long, conflicts_with = "after")]
    causes: bool,
}

impl Send {
    pub fn run(self) -> Result<()> {
        let (node, after) = (self.target.connect()?, self.after.as_deref().map(read_frontier).transpose()?);
        let wanted = json!({ "after": after, "causes": self.causes });
        let answer = self.target.format.checked(progress::of_job(&node, || node.post_json("/v1/send", &wanted)))?;
        self.target.format.save(&self.output, answer)
    }
}

/// Take in a file that `twinlaw send` wrote. Whatever builds on missing history is saved, and waits
#[derive(clap::Args)]
pub struct Receive {
    #[command(flatten)]
    target: Target,
    /// What `twinlaw send` wrote
    file: PathBuf,
}

impl Receive {
    pub fn run(self) -> Result<()> {
        let node = self.target.connect()?;
        let mut file = File::open(&self.file).with_context(|| format!("cannot read {}", self.file.display()))?;
        let answer = progress::here(|_| node.post("/v1/receive", ureq::SendBody::from_reader(&mut file)));
        self.target.format.print_answer(answer, describe_import).map(drop)
    }
}

fn describe_import(imported: &Value) -> Vec<String> {
    vec![match imported["outcome"].as_str() {
        Some("known") => "the node already holds all of it".into(),
        Some("carried") => "saved, to be carried to a plant".into(),
        _ if imported["entries"] == 0 => "admitted the file, with no new entry for any part".into(),
        _ => format!("admitted {}", entries(&imported["entries"])),
    }]
}

/// Have a plant show what survives of a shift or an order that is lost for good
#[derive(clap::Args)]
pub struct Adopt {
    #[command(flatten)]
    target: Target,
    /// Lanes with their proofs: an export, or what `twinlaw send --causes` wrote
    #[arg(required_unless_present = "name")]
    file: Option<PathBuf>,
    /// Say that what this node has lost is gone for good, and adopt whatever of its history can be read without it
    #[arg(long)]
    name: Option<String>,
}

impl Adopt {
    pub fn run(self) -> Result<()> {
        let node = self.target.connect()?;
        let read = |file: &PathBuf| std::fs::read(file).with_context(|| format!("cannot read {}", file.display()));
        let file = bytes::Bytes::from(self.file.as_ref().map(read).transpose()?.unwrap_or_default());
        let lanes = match twinlaw_audit::suffix_of(file.clone()) {
            Err(twinlaw_audit::Fault::NotAnExport) => file,
            lanes => twinlaw_runtime::folder::suffix_file::holding(&lanes?).into(),
        };
        let name = self.name.iter().map(|name| ("name", name));
        let path = format!("/v1/adopt?{}", form_urlencoded::Serializer::new(String::new()).extend_pairs(name).finish());
        self.target.format.print_answer(progress::here(|_| node.post(&path, &lanes[..])), describe_import).map(drop)
    }
}
