//! Imitating a disk that hangs, while its plant runs on.

use std::ffi::OsString;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::Share;
use super::clock::Clock;
use crate::rig::span_us;

const FLAG: &str = "plant-0.hangs";

/// The environment of the plant whose disk is to hang.
pub fn environment(share: &Share) -> Result<Vec<(&'static str, OsString)>> {
    let folder = std::path::absolute(&share.data)?;
    let (source, library) = (folder.join("hang.c"), folder.join("hang.so"));
    // An earlier try may have ended during the hang.
    let _ = std::fs::remove_file(folder.join(FLAG));
    std::fs::write(&source, include_str!("hang.c"))?;
    let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl").status();
    ensure!(built.context("--hang-s needs a C compiler, `cc`")?.success(), "cannot compile {}", source.display());
    Ok(vec![("LD_PRELOAD", library.into()), ("TWINLAW_HANG", folder.join(FLAG).into())])
}

pub async fn hang_disk(share: &Share, clock: Clock) -> Result<()> {
    let Some((from_us, to_us)) = span_us(&share.plan.rig.hang_s) else { return Ok(()) };
    clock.until(from_us).await;
    std::fs::write(share.data.join(FLAG), "")?;
    share.say("the disk of plant 0 hangs");
    clock.until(to_us).await;
    share.say("the disk of plant 0 answers again");
    Ok(std::fs::remove_file(share.data.join(FLAG))?)
}
