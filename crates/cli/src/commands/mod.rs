//! The commands, one file for each group, and what they share.

pub mod archiving;
pub mod auditing;
pub mod backup;
pub mod badges;
pub mod builds;
mod dry_run;
pub mod enrolling;
pub mod exchange;
pub mod founding;
mod grounds;
mod order_lines;
pub mod ordering;
pub mod originals;
mod places;
pub mod reading;
pub mod recalling;
pub mod recalls;
pub mod recording;
pub mod resolving;
pub mod retiring;
pub mod root;
mod serials;
pub mod serve;
mod short_ids;
pub mod stamping;
pub mod status;
pub mod tables;
mod tablets;
pub mod tokens;
pub mod work;

use crate::client::{Answer, Client, Problem};
use crate::output;
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::io::Read;
use std::path::{Path, PathBuf};
use twinlaw_files::MAX_JSON_LINES_BYTES;

/// The command ran, and its answer is no: an order was rejected, or a history is not sound.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct No(pub String);

#[derive(clap::Args)]
pub struct Format {
    /// Print JSON: the API's answer, where the command has one
    #[arg(long)]
    json: bool,
}

/// Which node a command is for, and how it prints.
#[derive(clap::Args)]
pub struct Target {
    /// The node's data folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    #[command(flatten)]
    format: Format,
}

impl Target {
    fn connect(&self) -> Result<Client> {
        Client::connect(&self.data)
    }
}

impl Format {
    /// Prints a value as JSON, or as the lines that `describe` makes of it.
    fn print(&self, value: &Value, describe: impl FnOnce(&Value) -> Vec<String>) -> Result<()> {
        if self.json { output::exact(&format!("{value}\n")) } else { output::lines(describe(value)) }
    }

    /// The same for the node's answer, which it returns.
    fn print_answer(&self, answer: Result<Answer>, describe: impl FnOnce(&Value) -> Vec<String>) -> Result<Value> {
        let text = self.checked(answer)?.text()?;
        let value = twinlaw_laws::json_value(text.as_bytes())?;
        if self.json { output::exact(&(text + "\n")) } else { output::lines(describe(&value)) }?;
        Ok(value)
    }

    /// Saves an answer to a file, and prints its size.
    fn save(&self, path: &Path, answer: Answer) -> Result<()> {
        let bytes = output::save(path, answer.reader())?;
        let described = |_: &_| vec![format!("wrote {} to {}", output::size(bytes), path.display())];
        self.print_saved(path, &serde_json::json!({ "bytes": bytes }), described)
    }

    /// Tells of a file that was saved. One that may have gone to standard output must be all that is there.
    fn print_saved(&self, path: &Path, value: &Value, describe: impl FnOnce(&Value) -> Vec<String>) -> Result<()> {
        if output::is_standard_output(path) || (output::is_stream(path) && path.starts_with("/dev")) {
            describe(value).iter().for_each(|line| output::tell(line));
            return Ok(());
        }
        self.print(value, describe)
    }

    /// With `--json`, an error that the node answered is printed as JSON too.
    fn checked(&self, answer: Result<Answer>) -> Result<Answer> {
        if let Some(problem) = answer.as_ref().err().and_then(|error| error.downcast_ref::<Problem>())
            && self.json
        {
            output::exact(&format!("{}\n", problem.text))?;
        }
        answer
    }
}

/// A file, or standard input for `-`.
fn open_input(path: &Path) -> std::io::Result<Box<dyn Read>> {
    Ok(if path == "-" { Box::new(std::io::stdin()) } else { Box::new(std::fs::File::open(path)?) })
}

/// A whole file, or standard input for `-`.
fn read_input(path: &Path) -> Result<Vec<u8>> {
    let reading = || {
        let size_bytes = path.metadata().map_or(0, |it| it.len().min(MAX_JSON_LINES_BYTES as u64));
        let mut bytes = Vec::with_capacity(size_bytes as usize);
        open_input(path)?.take(MAX_JSON_LINES_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        ensure!(bytes.len() <= MAX_JSON_LINES_BYTES, "it is past the limit of {} MiB", MAX_JSON_LINES_BYTES >> 20);
        Ok(bytes)
    };
    reading().with_context(|| format!("cannot read {}", path.display()))
}

/// A count in an answer.
fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or_default()
}

fn entries(count: &Value) -> String {
    output::counted(number(count), "entry", "entries")
}

/// A time for the node to read. A day alone stands for its start in UTC.
fn instant(typed: &str) -> Result<String, std::convert::Infallible> {
    Ok(if typed.len() == "2027-03-01".len() { format!("{typed}T00:00:00Z") } else { typed.to_owned() })
}
