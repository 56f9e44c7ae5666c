//! Running a node.

use super::places;
use crate::log::Log;
use anyhow::Result;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, prelude::*};
use twinlaw_archive::Archive;
use twinlaw_history::Role;
use twinlaw_node::{ApiSecurity, Settings, address};
use twinlaw_runtime::folder::DataFolder;
use twinlaw_runtime::{Archiving, Config, DISK_BUDGET_BYTES, DISK_BUDGET_BYTES_MIN, TABLET_BUDGET_BYTES_MIN};

/// Run a node, until SIGTERM or Ctrl-C
#[derive(clap::Args)]
// The later of two values counts, so that a service's options can override its unit's.
#[command(args_override_self = true)]
pub struct Serve {
    /// The node's data folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where to serve the API. Port 0 takes a free one, and DIR/node.json tells which
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0", value_parser = address)]
    api: String,
    /// Where to listen for peers [default: 0.0.0.0:7420 for a plant, nowhere for a tablet]
    #[arg(long, value_name = "ADDR", value_parser = address)]
    listen: Option<String>,
    /// Where other plants reach this one, if not at the --listen address
    #[arg(long, value_name = "ADDR", value_parser = address)]
    advertise: Option<String>,
    /// A node to keep in sync with. Give it once for each
    #[arg(long = "peer", value_name = "ADDR", value_parser = address)]
    peers: Vec<String>,
    /// A plant that holds this plant's ticks before they are acknowledged [default: the nearest]
    #[arg(long = "keeper", value_name = "NAME")]
    keepers: Vec<String>,
    /// The plant's site: a name for the plants that one fire or power cut could take [default: found from round trips]
    #[arg(long, value_name = "NAME", value_parser = site)]
    site: Option<String>,
    /// Take orders without first catching up. A last resort: with an old disk, the plant may miss its own orders
    #[arg(long)]
    start_alone: bool,
    /// A folder or s3://BUCKET/PREFIX that all plants share, to which old history moves. Give it once for each, and keep them at different sites
    #[arg(long = "archive", value_name = "PLACE")]
    archives: Vec<String>,
    /// The disk that a tablet, or a plant with an archive, stays within [default: 256MiB for a tablet, 8GiB for a plant]
    #[arg(long, value_name = "SIZE", value_parser = budget)]
    disk_budget: Option<u64>,
    /// How many different archives must have some history before this plant drops it
    #[arg(long, value_name = "N", default_value = "2")]
    min_archives: NonZeroUsize,
    /// The API's certificate chain, in PEM [default: a self-signed one, if the API is not on loopback]
    #[arg(long, value_name = "FILE", requires = "api_key")]
    api_cert: Option<PathBuf>,
    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE", requires = "api_cert")]
    api_key: Option<PathBuf>,
    /// Take plain HTTP from other machines too, such as a proxy that does TLS
    #[arg(long, conflicts_with = "api_cert")]
    api_plain: bool,
    /// After SIGTERM, how long /health fails while calls are still answered, such as 10s [default: four times the gap between its checks]
    #[arg(long, value_name = "TIME", value_parser = drain)]
    drain: Option<Duration>,
    /// The least that is logged: off, error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log: LevelFilter,
    /// Log one JSON object a line
    #[arg(long)]
    json: bool,
}

impl Serve {
    pub fn run(self) -> Result<()> {
        let places = places::open(&self.archives, places::PLANTS_PATIENCE)?;
        let log = Log::start(std::io::stderr())?;
        let lines = tracing_subscriber::fmt().with_writer(log.clone()).log_internal_errors(false);
        let lines = lines.with_max_level(self.log).with_target(false);
        // The libraries' finer lines quote addresses with their passwords.
        let own = Targets::new().with_default(LevelFilter::INFO).with_target("twinlaw", LevelFilter::TRACE);
        if self.json {
            lines.json().flatten_event(true).finish().with(own).init()
        } else {
            lines.finish().with(own).init()
        }
        let last_words = log.clone();
        // A broken invariant ends the whole node. Going on without one thread could give a wrong answer, or none.
        std::panic::set_hook(Box::new(move |panic| {
            tracing::error!(%panic, backtrace = %std::backtrace::Backtrace::capture(), "stopping at once");
            last_words.finish();
            std::process::abort();
        }));
        let api_security = match self.api_cert.zip(self.api_key) {
            Some((chain, key)) => ApiSecurity::Certificate { chain, key },
            None if self.api_plain => ApiSecurity::Plain,
            None => ApiSecurity::SelfSigned,
        };
        let Serve { data, api, listen, advertise, peers, keepers, site, start_alone, .. } = self;
        if DataFolder::open(&data).and_then(|folder| folder.identity()).is_ok_and(|own| own.role() == Role::Plant) {
            #[cfg(target_os = "linux")]
            crate::allocator::keep_freed_pages_longer();
            let is_enough = self.disk_budget.is_none_or(|bytes| bytes >= DISK_BUDGET_BYTES_MIN);
            anyhow::ensure!(is_enough, "give a plant a --disk-budget of at least {}MiB", DISK_BUDGET_BYTES_MIN >> 20);
        } else if !self.archives.is_empty() {
            DataFolder::open(&data)?.identity()?;
            anyhow::bail!("a tablet takes no --archive: its plants keep the fleet's history");
        }
        if let Ok(folder) = DataFolder::open(&data) {
            crate::bad_sector::forget_indexes_on_bus_error(&folder.store_path())?;
        }
        let archive = (!places.is_empty()).then(|| Archive::new(places));
        let (disk_budget_bytes, budget_bytes) = (self.disk_budget, self.disk_budget.unwrap_or(DISK_BUDGET_BYTES));
        let archiving = Archiving { budget_bytes, copies_min: self.min_archives.get(), ..Archiving::default() };
        let runtime =
            Config { peers, keepers, site, start_alone, advertise, archiving, disk_budget_bytes, ..Config::default() };
        let served =
            twinlaw_node::serve(Settings { data, api, api_security, listen, archive, drain: self.drain, runtime });
        if !log.finish() {
            // Printing an error would hang too.
            std::process::exit(served.is_err().into());
        }
        Ok(served?)
    }
}

fn budget(text: &str) -> Result<u64, String> {
    match text.parse::<bytesize::ByteSize>() {
        Ok(size) if size.0 >= TABLET_BUDGET_BYTES_MIN => Ok(size.0),
        _ => Err(format!(
            "give a size of at least {}MiB, or {}MiB for a tablet, such as 8GiB",
            DISK_BUDGET_BYTES_MIN >> 20,
            TABLET_BUDGET_BYTES_MIN >> 20
        )),
    }
}

fn drain(text: &str) -> Result<Duration, String> {
    let time = text.parse::<jiff::SignedDuration>().ok().and_then(|time| Duration::try_from(time).ok());
    time.filter(|time| time.as_secs() <= 3_600).ok_or_else(|| "give a time from 0s to 1h, such as 10s".to_owned())
}

fn site(name: &str) -> Result<String, String> {
    const BYTES_MAX: usize = twinlaw_history::limits::NAME_BYTES;
    // Two spellings of one site would pass for two sites.
    let name = twinlaw_runtime::fold_site_name(name);
    match (1..=BYTES_MAX).contains(&name.len()) && !name.chars().any(char::is_control) {
        true => Ok(name),
        false => Err(format!("a site's name has 1 to {BYTES_MAX} bytes, and no control characters")),
    }
}
