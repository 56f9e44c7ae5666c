//! Named tokens for the API.

use super::Target;
use crate::output::{items, table, words};
use anyhow::{Context, Result};
use clap::builder::PossibleValuesParser;
use serde_json::{Value, json};
use twinlaw_node::tokens::{Access, Caller, Tokens};
use twinlaw_runtime::folder::DataFolder;

/// Add, list, remove or resume named API tokens. A running node follows at once
#[derive(clap::Args)]
pub struct Token {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token, and print it this one time
    Add {
        #[command(flatten)]
        target: Target,
        /// The name that receipts record
        name: String,
        /// It can read, and change nothing
        #[arg(long)]
        read_only: bool,
        /// It can read /metrics, and nothing else
        #[arg(long, conflicts_with_all = ["read_only", "may"])]
        metrics_only: bool,
        /// It can read, and submit orders with only these kinds of step
        #[arg(long, value_name = "KINDS", value_delimiter = ',', conflicts_with = "read_only")]
        #[arg(value_parser = PossibleValuesParser::new(twinlaw_laws::Order::step_kinds()))]
        may: Vec<String>,
    },
    /// Show the names, and what each may do
    List {
        #[command(flatten)]
        target: Target,
    },
    /// End a token
    Remove {
        #[command(flatten)]
        target: Target,
        /// The token's name
        name: String,
    },
    /// Let a token work again that a restore has suspended
    Resume {
        #[command(flatten)]
        target: Target,
        /// The token's name
        name: String,
    },
}

impl Token {
    pub fn run(self) -> Result<()> {
        let (Action::Add { target, .. }
        | Action::List { target }
        | Action::Remove { target, .. }
        | Action::Resume { target, .. }) = &self.action;
        let tokens = Tokens::open(&DataFolder::open(&target.data)?)?;
        match &self.action {
            Action::Add { name, read_only, metrics_only, may, .. } => {
                let writes = if may.is_empty() { Access::ReadWrite } else { Access::SomeSteps };
                let access = match (metrics_only, read_only) {
                    (true, _) => Access::MetricsOnly,
                    (_, true) => Access::ReadOnly,
                    _ => writes,
                };
                let token = tokens.add(&Caller { name: name.clone(), access, may: may.clone() })?;
                target.format.print(&json!({ "name": name, "token": token }), |_| vec![token.clone()])
            }
            Action::List { .. } => {
                let row = |token: &Value| {
                    let [name, access, may] = ["name", "access", "may"].map(|field| words(&token[field]));
                    [name, access + if token["suspended"] == true { ", suspended" } else { "" }, may]
                };
                let each = tokens.each()?;
                let sound = json!(Vec::from_iter(each.iter().flatten()));
                target.format.print(&sound, |callers| table(items(callers).iter().map(row)))?;
                let unread = each.into_iter().try_for_each(|token| token.map(drop));
                unread.context("a token's file cannot be read, so it grants nothing. If it is damaged, remove it")
            }
            Action::Remove { name, .. } => {
                tokens.remove(name)?;
                target.format.print(&json!({ "name": name }), |_| vec![format!("removed token {name}")])
            }
            Action::Resume { name, .. } => {
                tokens.resume(name)?;
                target.format.print(&json!({ "name": name }), |_| vec![format!("resumed token {name}")])
            }
        }
    }
}
