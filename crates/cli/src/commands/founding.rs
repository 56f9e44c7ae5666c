//! Saying which plants are the fleet.

use super::Target;
use crate::output::words;
use anyhow::Result;
use serde_json::{Value, json};

/// Found a new fleet at a running plant, once. Until then no plant releases a part. Never put this in a start script
#[derive(clap::Args)]
pub struct Found {
    #[command(flatten)]
    target: Target,
    /// After half of the plants are gone or have lost their disks: make the plants that are linked to this one the whole
    /// fleet. Releases may then miss the holds of any other plant
    #[arg(long)]
    force: bool,
}

impl Found {
    pub fn run(self) -> Result<()> {
        let answer = self.target.connect()?.post_json("/v1/found", &json!({ "force": self.force }));
        let described = |answer: &Value| {
            let outcome = match answer["founded"] == true {
                true => "founded the fleet",
                false => "nothing has changed, since this plant has a fleet already",
            };
            vec![format!("{outcome}. These plants count: {}", words(&answer["plants"]))]
        };
        self.target.format.print_answer(answer, described).map(drop)
    }
}
