//! Founding a fleet, and giving a node its key and enrolment.

use super::{Format, Target, read_input};
use crate::output;
use anyhow::{Context, Result};
use serde_json::json;
use std::path::PathBuf;
use twinlaw_history::{Enrolment, FleetId, PublicKey, Role, SecretKey};
use twinlaw_runtime::folder::{DataFolder, EnrolmentFile, FleetFolder, random_bytes};

fn new_key() -> SecretKey {
    SecretKey::from_seed(random_bytes())
}

/// Make a fleet's root key, and print the fleet's id
#[derive(clap::Args)]
pub struct Init {
    /// The folder to keep the root key in
    fleet: PathBuf,
    /// Make a successor root for the fleet in this folder, and not a new fleet
    #[arg(long, value_name = "OLD_FLEET")]
    succeed: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let fleet = match &self.succeed {
            Some(old) => FleetFolder::open(old)?.create_successor(&self.fleet, new_key())?,
            None => FleetFolder::create(&self.fleet, new_key())?,
        };
        self.format.print(&json!({ "fleet": fleet.id() }), |_| vec![fleet.id().to_string()])
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum NodeRole {
    Plant,
    Tablet,
}

/// Enrol a plant or a tablet, and make its data folder
#[derive(clap::Args)]
pub struct Enrol {
    /// The fleet's folder
    fleet: PathBuf,
    /// A plant decides orders, and a tablet records patches
    #[arg(long)]
    role: NodeRole,
    /// The node's name. A replacement may take the name of the node that it replaces
    #[arg(long)]
    name: String,
    /// The data folder to make
    #[arg(long, value_name = "DIR", required_unless_present = "key", conflicts_with_all = ["key", "output"])]
    data: Option<PathBuf>,
    /// Enrol the public key that `twinlaw keygen` printed on the device, and make no folder
    #[arg(long, requires = "output", value_parser = public_key)]
    key: Option<PublicKey>,
    /// Where to write that key's enrolment, for `twinlaw accept`
    #[arg(long, value_name = "FILE", requires = "key")]
    output: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

fn public_key(text: &str) -> Result<PublicKey, &'static str> {
    hex::FromHex::from_hex(text).map_err(|_| "a public key is 64 hexadecimal digits")
}

impl Enrol {
    pub fn run(self) -> Result<()> {
        let fleet = FleetFolder::open(&self.fleet)?;
        let role = match self.role {
            NodeRole::Plant => Role::Plant,
            NodeRole::Tablet => Role::Tablet,
        };
        let enrolment = if let Some((key, output)) = self.key.zip(self.output) {
            let file = fleet.enrolment_file(key, &self.name, role)?;
            output::save(&output, file.to_string().as_bytes())?;
            file.enrolment
        } else {
            let data = self.data.expect("clap requires it without a key");
            fleet.enrol_node(&data, new_key(), &self.name, role)?.identity()?.enrolment().clone()
        };
        if !fleet.is_first(&self.name)? {
            let name = self.name;
            output::warn([format!(
                "another node was enrolled as {name:?}, and this one replaces it: stop and revoke that one"
            )]);
        }
        print(&self.format, &enrolment)
    }
}

fn print(format: &Format, enrolment: &Enrolment) -> Result<()> {
    let (name, role, id, fleet) = (enrolment.name(), enrolment.role(), enrolment.id(), enrolment.fleet());
    let described = |_: &_| vec![format!("enrolled {role} {name} in fleet {fleet:.12}, as writer {id}")];
    format.print(&json!({ "name": name, "role": role, "id": id, "fleet": fleet }), described)
}

/// Make a key that never leaves this device, and print its public half for `enrol --key`
#[derive(clap::Args)]
pub struct Keygen {
    #[command(flatten)]
    target: Target,
}

impl Keygen {
    pub fn run(self) -> Result<()> {
        let key = DataFolder::make_key(&self.target.data)?;
        self.target.format.print(&json!({ "key": hex::encode(key) }), |_| vec![hex::encode(key)])
    }
}

/// Finish a folder that `keygen` began, with the enrolment that `enrol --key` wrote
#[derive(clap::Args)]
pub struct Accept {
    #[command(flatten)]
    target: Target,
    /// The enrolment
    file: PathBuf,
    /// Refuse an enrolment in any other fleet
    #[arg(long, value_name = "ID")]
    fleet: Option<FleetId>,
}

impl Accept {
    pub fn run(self) -> Result<()> {
        let file = EnrolmentFile::parse(&read_input(&self.file)?);
        let file = file.with_context(|| format!("{} is not an enrolment", self.file.display()))?;
        let enrolment = &file.enrolment;
        enrolment.check(self.fleet.unwrap_or(enrolment.fleet())).context("the enrolment is refused")?;
        DataFolder::finish(&self.target.data, &file)?;
        print(&self.target.format, enrolment)
    }
}
