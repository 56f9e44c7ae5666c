//! Giving each plant cores of its own.

use anyhow::{Result, ensure};

use crate::plan::Plan;

/// Returns each plant's cores, or nothing if the plan pins none. This thread, and so the threads and tablets that it
/// starts, keep the cores that are left.
pub fn deal(plan: &Plan) -> Result<Vec<Vec<usize>>> {
    let Some(each) = plan.rig.plant_cores.map(|cores| cores as usize) else { return Ok(Vec::new()) };
    let (allowed, needed) = (allowed()?, each * plan.shape.plants as usize);
    let have = allowed.len();
    ensure!(needed < have, "--plant-cores needs {needed} cores for plants and one for the rest, and there are {have}");
    pin(&allowed[needed..])?;
    Ok(allowed[..needed].chunks(each).map(<[usize]>::to_vec).collect())
}

#[cfg(target_os = "linux")]
pub fn allowed() -> Result<Vec<usize>> {
    let set = rustix::thread::sched_getaffinity(None)?;
    Ok((0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}

/// Pins the calling thread, unless `cores` is empty. It does not allocate.
#[cfg(target_os = "linux")]
pub fn pin(cores: &[usize]) -> std::io::Result<()> {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if cores.is_empty() { Ok(()) } else { Ok(rustix::thread::sched_setaffinity(None, &set)?) }
}

#[cfg(not(target_os = "linux"))]
pub fn allowed() -> Result<Vec<usize>> {
    anyhow::bail!("--plant-cores works only on Linux")
}

#[cfg(not(target_os = "linux"))]
pub fn pin(_: &[usize]) -> std::io::Result<()> {
    Ok(())
}
