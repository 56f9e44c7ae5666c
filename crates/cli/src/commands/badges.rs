//! Making a person's badge, warranting it, and listing the warrants.

use super::ordering::describe_receipt;
use super::{Format, No, Target, instant, read_input};
use crate::output::{self, items, table, words};
use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use twinlaw_history::entry::{Credential, REGISTRAR, Time, Warrant};
use twinlaw_history::{Domain, Hash, cbor::Codec};
use twinlaw_laws::{CLOCK_TOLERANCE_MS, as_text, check_role, time_text};
use twinlaw_runtime::folder::FleetFolder;
use twinlaw_runtime::wall_ms;

/// No option takes the passphrase itself, since other users of the machine can see a command's arguments.
#[derive(clap::Args)]
pub struct Passphrase {
    /// Read the passphrase from this file's first line, or from standard input for -. By default it is asked for at the terminal
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

impl Passphrase {
    pub fn read(&self, prompt: &str) -> Result<String> {
        let Some(path) = &self.passphrase_file else {
            return rpassword::prompt_password(output::safe(prompt))
                .context("cannot ask for the passphrase: give --passphrase-file");
        };
        let bytes = read_input(path)?;
        let text = super::recalls::text_of(&bytes).context("cannot read the passphrase")?;
        Ok(text.lines().next().unwrap_or_default().to_owned())
    }
}

pub fn read_badge(path: &Path) -> Result<twinlaw_badge::Badge> {
    let bytes = read_input(path)?;
    let parse = || anyhow::Ok(twinlaw_badge::Badge::parse(super::recalls::text_of(&bytes)?)?);
    parse().with_context(|| format!("cannot read {}", path.display()))
}

/// Make a person's badge, which is a key under a passphrase, and print the key's public half
#[derive(clap::Args)]
pub struct Badge {
    /// The file to make. It is never replaced
    file: PathBuf,
    #[command(flatten)]
    passphrase: Passphrase,
    #[command(flatten)]
    format: Format,
}

impl Badge {
    pub fn run(self) -> Result<()> {
        let passphrase = self.passphrase.read("Choose a passphrase: ")?;
        let is_typed = self.passphrase.passphrase_file.is_none();
        ensure!(!is_typed || self.passphrase.read("Type it again: ")? == passphrase, "the two passphrases differ");
        let badge = twinlaw_badge::Badge::new(&passphrase)?;
        let saving = || {
            let mut file = std::fs::File::options().write(true).create_new(true).mode(0o600).open(&self.file)?;
            let saved = file.write_all(badge.to_string().as_bytes()).and_then(|()| file.sync_all());
            saved.inspect_err(|_| _ = std::fs::remove_file(&self.file))?;
            let folder = std::path::absolute(&self.file)?.with_file_name("");
            anyhow::Ok(twinlaw_runtime::folder::sync_folder(&folder)?)
        };
        saving().with_context(|| format!("cannot make {}", self.file.display()))?;
        let key = hex::encode(badge.key());
        self.format.print(&json!({ "key": key }), |_| vec![key.clone()])
    }
}

fn time(typed: &str) -> Result<Time, &'static str> {
    let Ok(text) = instant(typed);
    twinlaw_laws::instant(&text)
}

fn role(typed: &str) -> Result<String, String> {
    check_role(typed).map(|()| typed.to_owned())
}

/// Warrant a person's badge for some roles. A plant records the warrant, and it is then written into the badge
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("issuer").required(true).args(["fleet", "registrar"]))]
pub struct Grant {
    #[command(flatten)]
    target: Target,
    /// The person's badge. Its passphrase is not needed
    badge: PathBuf,
    /// Their name. Two badges with one name are one person
    #[arg(long)]
    person: String,
    /// Such as inspector. The role registrar lets them warrant others. Repeat it for several
    #[arg(long = "role", value_name = "ROLE", required = true, value_parser = role)]
    roles: Vec<String>,
    /// When the warrant runs out: RFC 3339, or the start of a day in UTC such as 2028-03-01
    #[arg(long, value_name = "TIME", value_parser = time)]
    until: Time,
    /// When it begins [default: now]
    #[arg(long, value_name = "TIME", value_parser = time)]
    from: Option<Time>,
    /// Sign with the root key in this fleet's folder
    #[arg(long, value_name = "DIR")]
    fleet: Option<PathBuf>,
    /// Sign with this registrar's badge
    #[arg(long, value_name = "FILE")]
    registrar: Option<PathBuf>,
    #[command(flatten)]
    passphrase: Passphrase,
}

impl Grant {
    /// With the name of whoever signed it.
    fn issue(&self, warrant: Warrant) -> Result<(Credential, String)> {
        let past_a_limit = |_| anyhow!("a person's name has 1 to 128 bytes, and a warrant has at most 16 roles");
        let Some(path) = &self.registrar else {
            let fleet = FleetFolder::open(self.fleet.as_deref().expect("clap requires it without a registrar"))?;
            return Ok((fleet.warrant(warrant).map_err(past_a_limit)?, "root".to_owned()));
        };
        let badge = read_badge(path)?;
        let (credential, now) = (badge.credential()?, Time::saturating_from_unix_ms(wall_ms()));
        let Warrant { person, until, .. } = credential.holder();
        credential
            .allows(credential.fleet(), REGISTRAR, now)
            .map_err(|why| anyhow!("{} cannot grant: {why}", path.display()))?;
        ensure!(
            credential.warrants().count() == 1 && !warrant.has_role(REGISTRAR),
            "only a root warrants a registrar: give --fleet"
        );
        ensure!(
            warrant.until <= *until,
            "the warrant cannot outlast that of {person:?}, which runs out at {}",
            time_text(*until)
        );
        let key = badge.unlock(&self.passphrase.read(&format!("Passphrase of {person}: "))?)?;
        Ok((credential.grant(&key, warrant).map_err(past_a_limit)?, person.clone()))
    }

    pub fn run(self) -> Result<()> {
        let (node, badge) = (self.target.connect()?, read_badge(&self.badge)?);
        // A tablet whose clock is a little slow must take the person's first stamp.
        let from = self.from.unwrap_or(Time::saturating_from_unix_ms((wall_ms() - CLOCK_TOLERANCE_MS) / 1000 * 1000));
        ensure!(from < self.until, "the warrant would run out at {}, before it begins", time_text(self.until));
        let (person, roles) =
            (self.person.trim().to_owned(), Vec::from_iter(BTreeSet::from_iter(self.roles.iter().cloned())));
        let (credential, by) = self.issue(Warrant { key: badge.key(), person, roles, from, until: self.until })?;
        let key = format!("grant-{}", Hash(Domain::Key.hash(&credential.to_cbor())));
        let order = json!({ "key": key, "by": by, "steps": [{ "kind": "grant", "credential": as_text(&credential) }] });
        let answer = self.target.format.print_answer(node.post_json("/v1/orders", &order), describe_receipt)?;
        ensure!(answer["verdict"] == "accepted", No("the order was rejected".into()));
        let mode = std::fs::metadata(&self.badge)?.permissions();
        output::save(&self.badge, badge.with(credential)?.to_string().as_bytes())?;
        Ok(std::fs::set_permissions(&self.badge, mode)?)
    }
}

/// List the people who have a warrant to stamp
#[derive(clap::Args)]
pub struct People {
    #[command(flatten)]
    target: Target,
}

impl People {
    pub fn run(self) -> Result<()> {
        let now = Time::saturating_from_unix_ms(wall_ms());
        let row = |it: &Value| {
            let [from, until] = ["from", "until"].map(|end| words(&it[end]));
            let standing = match (it["withdrawn"] == true, time(&from), time(&until)) {
                (true, ..) => "withdrawn",
                (_, _, Ok(until)) if until < now => "expired",
                (_, Ok(from), _) if now < from => "not yet",
                _ => "current",
            };
            let by = it["registrar"].as_str().unwrap_or("root").to_owned();
            [words(&it["person"]), words(&it["roles"]), standing.to_owned(), until, by, words(&it["key"])]
        };
        let describe = |answer: &Value| match items(&answer["people"]) {
            [] => vec!["nobody has a warrant".into()],
            all => table(
                [["person", "roles", "warrant", "until", "by", "key"].map(String::from)]
                    .into_iter()
                    .chain(all.iter().map(row)),
            ),
        };
        self.target.format.print_answer(self.target.connect()?.get("/v1/people"), describe).map(drop)
    }
}
