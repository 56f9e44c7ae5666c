//! Taking a plant out of those that the others wait for.

use super::Target;
use crate::output::words;
use anyhow::Result;
use serde_json::json;

/// Stop counting plants that have left the fleet, so that no start or release waits for them
#[derive(clap::Args)]
pub struct Retire {
    #[command(flatten)]
    target: Target,
    /// The plants. Their history stays trusted, and one that is linked again joins again
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    /// Retire them though this plant is not linked to over half of the plants that count. Releases may then miss the holds of
    /// any that are still running
    #[arg(long)]
    force: bool,
}

impl Retire {
    pub fn run(self) -> Result<()> {
        let answer =
            self.target.connect()?.post_json("/v1/retire", &json!({ "names": self.names, "force": self.force }));
        let described =
            |answer: &serde_json::Value| vec![format!("these plants count now: {}", words(&answer["plants"]))];
        self.target.format.print_answer(answer, described).map(drop)
    }
}
