//! Runs many seeds on many cores, and prints those that fail.

use clap::Parser;
use std::cell::RefCell;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Instant;
use twinlaw_sim::{Tally, Theme};

#[derive(Parser)]
#[command(about = "Runs seeded simulations of a twinlaw fleet, and checks every promise in each")]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// Draws these faults far more often. A seed is another run with each theme.
    #[arg(long)]
    theme: Option<Theme>,
    /// One for each core, unless given.
    #[arg(long)]
    threads: Option<usize>,
    /// Starts no more seeds once one of these checkers has failed.
    #[arg(long, value_name = "CHECKER", value_delimiter = '|')]
    stop_at: Vec<String>,
    /// Runs this seed alone, and prints all that happens in it.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["first", "seeds", "threads"])]
    trace: Option<u64>,
}

thread_local! {
    static PANIC: RefCell<String> = RefCell::default();
}

fn main() -> ExitCode {
    let Arguments { first, seeds, theme, threads, stop_at, trace } = Arguments::parse();
    if let Some(seed) = trace {
        twinlaw_sim::trace();
        println!("{:#?}", twinlaw_sim::run(seed, theme));
        return ExitCode::SUCCESS;
    }
    std::panic::set_hook(Box::new(|panic| PANIC.set(panic.to_string().replacen('\n', " ", 1))));
    let (started, taken, failed, tally) =
        (Instant::now(), AtomicU64::new(0), AtomicU64::new(0), Mutex::new(Tally::default()));
    let is_stopped = AtomicBool::new(false);
    let work = || {
        let next = |taken| (taken < seeds && !is_stopped.load(Ordering::Relaxed)).then_some(taken + 1);
        let indexes = std::iter::from_fn(|| taken.fetch_update(Ordering::Relaxed, Ordering::Relaxed, next).ok());
        for seed in indexes.map(|index| first.wrapping_add(index)) {
            match std::panic::catch_unwind(|| twinlaw_sim::run(seed, theme)) {
                Ok(report) => tally.lock().expect("merging does not panic").merge(&report.tally),
                Err(_) => {
                    let panic = PANIC.take();
                    println!("seed {seed} {panic}");
                    let is_awaited = stop_at.iter().any(|checker| panic.contains(&format!(": {checker}: ")));
                    is_stopped.fetch_or(is_awaited, Ordering::Relaxed);
                    failed.fetch_add(1, Ordering::Relaxed);
                }
            }
        }
    };
    let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from)).max(1);
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    for (what, count) in tally.into_inner().expect("merging does not panic").iter() {
        println!("{count:>12}  {what}");
    }
    let (failed, seeds) = (failed.into_inner(), taken.into_inner());
    println!("{failed} of {seeds} seeds failed, in {:.1} s on {threads} threads", started.elapsed().as_secs_f64());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
