//! The `twinlaw` command. `docs/concepts.md` describes it; each group of commands has a file in `commands/`.

#[cfg(target_os = "linux")]
mod allocator;
mod bad_sector;
mod client;
mod commands;
mod log;
mod output;
mod progress;

use clap::Parser;
use commands::{
    archiving, auditing, backup, badges, builds, enrolling, exchange, founding, ordering, originals, reading,
    recalling, recalls, recording, resolving, retiring, root, serve, stamping, status, tables, tokens, work,
};
use std::process::ExitCode;

/// The exit code when the command ran and its answer is no. Bad usage exits with 2, and any other failure with 1.
const EXIT_NO: u8 = 3;
/// What a shell reports for a program that a closed pipe ended.
const EXIT_PIPE_CLOSED: u8 = 141;

/// One auditable history for plants that decide orders and tablets that work offline.
#[derive(Parser)]
#[command(name = "twinlaw", version)]
#[allow(clippy::large_enum_variant, reason = "there is only ever one")]
enum Command {
    Demo(twinlaw_fleet::DemoArgs),
    Init(enrolling::Init),
    Enrol(enrolling::Enrol),
    Keygen(enrolling::Keygen),
    Accept(enrolling::Accept),
    Serve(serve::Serve),
    Found(founding::Found),
    Status(status::Status),
    Record(recording::Record),
    Order(ordering::Order),
    Plan(recording::Plan),
    Badge(badges::Badge),
    Grant(badges::Grant),
    People(badges::People),
    Stamp(stamping::Stamp),
    Follow(exchange::Follow),
    Work(work::Work),
    Sync(exchange::Sync),
    Read(reading::Read),
    Trail(reading::Trail),
    Parts(recalls::Parts),
    Uses(recalls::Uses),
    Table(tables::Table),
    Recall(recalling::Recall),
    Recalls(recalling::Recalls),
    Resolve(resolving::Resolve),
    Frontier(reading::Frontier),
    Photo(reading::Photo),
    Original(originals::Original),
    Form3(reading::Form3),
    Why(auditing::Why),
    Diff(auditing::Diff),
    Export(auditing::Export),
    Replay(auditing::Replay),
    Verify(status::Verify),
    Send(exchange::Send),
    Receive(exchange::Receive),
    Adopt(exchange::Adopt),
    Revoke(root::Revoke),
    Retire(retiring::Retire),
    Builds(builds::Builds),
    Schema(root::Schema),
    Token(tokens::Token),
    Backup(backup::Backup),
    Restore(backup::Restore),
    Archive(archiving::Archive),
    Fleet(twinlaw_fleet::FleetArgs),
}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Demo(args) => twinlaw_fleet::demo(args, &std::env::current_exe()?),
            Command::Init(command) => command.run(),
            Command::Enrol(command) => command.run(),
            Command::Keygen(command) => command.run(),
            Command::Accept(command) => command.run(),
            Command::Serve(command) => command.run(),
            Command::Found(command) => command.run(),
            Command::Status(command) => command.run(),
            Command::Record(command) => command.run(),
            Command::Order(command) => command.run(),
            Command::Plan(command) => command.run(),
            Command::Badge(command) => command.run(),
            Command::Grant(command) => command.run(),
            Command::People(command) => command.run(),
            Command::Stamp(command) => command.run(),
            Command::Follow(command) => command.run(),
            Command::Work(command) => command.run(),
            Command::Sync(command) => command.run(),
            Command::Read(command) => command.run(),
            Command::Trail(command) => command.run(),
            Command::Parts(command) => command.run(),
            Command::Uses(command) => command.run(),
            Command::Table(command) => command.run(),
            Command::Recall(command) => command.run(),
            Command::Recalls(command) => command.run(),
            Command::Resolve(command) => command.run(),
            Command::Frontier(command) => command.run(),
            Command::Photo(command) => command.run(),
            Command::Original(command) => command.run(),
            Command::Form3(command) => command.run(),
            Command::Why(command) => command.run(),
            Command::Diff(command) => command.run(),
            Command::Export(command) => command.run(),
            Command::Replay(command) => command.run(),
            Command::Verify(command) => command.run(),
            Command::Send(command) => command.run(),
            Command::Receive(command) => command.run(),
            Command::Adopt(command) => command.run(),
            Command::Revoke(command) => command.run(),
            Command::Retire(command) => command.run(),
            Command::Builds(command) => command.run(),
            Command::Schema(command) => command.run(),
            Command::Token(command) => command.run(),
            Command::Backup(command) => command.run(),
            Command::Restore(command) => command.run(),
            Command::Archive(command) => command.run(),
            Command::Fleet(args) => twinlaw_fleet::fleet(args, &std::env::current_exe()?),
        }
    }
}

/// A core dump would hold this node's or the root's key, and no limit on its size binds one that is piped to a program.
fn forbid_core_dumps() -> anyhow::Result<()> {
    use rustix::process::{DumpableBehavior, set_dumpable_behavior};
    if std::env::var_os("TWINLAW_DUMPABLE").is_none() {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    }
    Ok(())
}

fn main() -> ExitCode {
    match forbid_core_dumps().and_then(|()| Command::parse().run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::PipeClosed>() => EXIT_PIPE_CLOSED.into(),
        Err(error) if error.is::<commands::No>() => {
            output::tell(&error.to_string());
            EXIT_NO.into()
        }
        Err(error) => {
            format!("error: {error:#}").lines().for_each(output::tell);
            output::warn(client::other_release());
            ExitCode::FAILURE
        }
    }
}
