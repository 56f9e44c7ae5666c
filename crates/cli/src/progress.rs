//! Shows on standard error that a long command is getting somewhere.

use crate::client::Client;
use crate::output;
use std::io::{self, IsTerminal, Write};
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use twinlaw_node::Progress;

/// A terminal gets one line that is redrawn. A log gets a new line, far less often.
const TERMINAL_INTERVAL: Duration = Duration::from_millis(300);
const LOG_INTERVAL: Duration = Duration::from_secs(5);
const CLEAR_LINE: &str = "\r\x1b[K";

/// Runs `work`, and meanwhile shows what `describe` says. Quick work shows nothing.
fn showing<T>(describe: impl Fn() -> Option<String> + Sync, work: impl FnOnce() -> T) -> T {
    let (terminal, started) = (io::stderr().is_terminal(), Instant::now());
    let (working, finished) = mpsc::channel::<()>();
    let (interval, before, after) =
        if terminal { (TERMINAL_INTERVAL, CLEAR_LINE, "") } else { (LOG_INTERVAL, "", "\n") };
    std::thread::scope(|scope| {
        let describe = &describe;
        scope.spawn(move || {
            while finished.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                let text = output::safe(&describe().unwrap_or_else(|| "working".into()));
                let _ = write!(io::stderr(), "{before}{text} ({} s){after}", started.elapsed().as_secs());
            }
            let _ = write!(io::stderr(), "{before}");
        });
        let _working = working;
        work()
    })
}

/// Call it before printing anything while progress is shown.
pub fn clear_line() {
    if io::stderr().is_terminal() {
        let _ = write!(io::stderr(), "{CLEAR_LINE}");
    }
}

fn describe(Progress { stage, done, total }: &Progress) -> String {
    (done * 100).checked_div(*total).map_or_else(|| stage.clone(), |percent| format!("{stage}: {percent}%"))
}

/// For work in this process, which reports its stage, how much is done, and of what total.
pub fn here<T>(work: impl FnOnce(&dyn Fn(&str, u64, u64)) -> T) -> T {
    let latest = Mutex::new(None);
    let report = |stage: &str, done, total| {
        *latest.lock().expect("nothing panics under it") = Some(Progress { stage: stage.into(), done, total });
    };
    showing(|| latest.lock().ok()?.as_ref().map(describe), || work(&report))
}

/// For work that cannot tell how far it has come.
pub fn of_step<T>(step: &str, work: impl FnOnce() -> T) -> T {
    showing(|| Some(step.to_owned()), work)
}

/// For a call that makes the node read its whole history.
pub fn of_job<T>(node: &Client, work: impl FnOnce() -> T) -> T {
    let job = || serde_json::from_value(node.get("/v1/progress").ok()?.json().ok()?["job"].take()).ok();
    showing(|| job().as_ref().map(describe), work)
}

/// For a call that makes the node talk to a peer.
pub fn of_traffic<T>(node: &Client, work: impl FnOnce() -> T) -> T {
    let totals = || {
        let progress = node.get("/v1/progress").ok()?.json().ok()?;
        progress["bytes_sent"].as_u64().zip(progress["bytes_received"].as_u64())
    };
    let first = totals();
    let moved = || {
        let (now, first) = (totals()?, first?);
        Some(format!("sent {}, received {}", output::size(now.0 - first.0), output::size(now.1 - first.1)))
    };
    showing(moved, work)
}
