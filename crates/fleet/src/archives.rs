//! The archives that a run gives its plants.

use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::days::working;

#[derive(clap::Args, Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[command(next_help_heading = "Archives")]
#[serde(deny_unknown_fields)]
pub struct Archives {
    /// Give the plants two archives, and each this `serve --disk-budget`
    #[arg(long, value_name = "SIZE", default_value_ifs(working(None, "2GiB", "256MiB")))]
    pub disk_budget: Option<String>,
    /// Give them only one, to save room
    #[arg(long)]
    pub one_archive: bool,
    /// An empty bucket or shared folder, as `serve --archive` takes it, once for each archive [default: folders in --data]
    #[arg(long = "archive", value_name = "PLACE")]
    pub places: Vec<String>,
    /// The site at which each --archive stands, in their order. Without it, an archived photo counts at no site
    #[arg(id = "archive_sites", long = "archive-site", value_name = "SITE", requires = "places")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<String>,
}

impl Archives {
    pub fn check(&self, is_one_host: bool) -> Result<()> {
        let is_unused = *self == Archives::default();
        ensure!(is_unused || self.disk_budget.is_some(), "--archive and --one-archive need --disk-budget");
        let has_places = self.places.len() == self.count() || (self.places.is_empty() && is_one_host);
        ensure!(is_unused || has_places, "give --archive once for each of the {} archives", self.count());
        let has_sites = self.sites.is_empty() || self.sites.len() == self.places.len();
        ensure!(has_sites, "give --archive-site once for each --archive");
        Ok(())
    }

    /// A copy of a prepared folder needs a copy of its archives, and only those inside that folder get one. Whoever
    /// gives `prepare` and `run` as separate commands can put other archives back between them.
    pub fn check_copyable(&self, prepared: Option<&Path>) -> Result<()> {
        ensure!(prepared.is_none() || self.places.is_empty(), "--prepared does not go with --archive");
        Ok(())
    }

    pub fn count(&self) -> usize {
        if self.one_archive { 1 } else { 2 }
    }

    pub fn note(&self) -> Option<String> {
        let archives = if self.one_archive { "one archive" } else { "two archives" };
        self.disk_budget.as_ref().map(|size| format!("Each plant had {archives}, and a budget of {size}."))
    }
}
