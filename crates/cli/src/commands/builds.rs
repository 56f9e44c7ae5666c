//! Which build each plant and tablet runs, and whether the fleet can be finalised.

use super::Target;
use crate::client::{Client, Problem};
use crate::output::{self, duration, section, table};
use anyhow::{Result, anyhow};
use std::path::PathBuf;
use twinlaw_runtime::{Build, PlantBuild, RollCall, TabletContact};

/// An old tablet that has called within this time is taken to be in use.
const LATELY_MS: u64 = 7 * 24 * 3_600_000;
const NAMED_TABLETS_MAX: usize = 20;

/// Show which build each plant runs, and whether an upgrade can be finalised
#[derive(clap::Args)]
pub struct Builds {
    #[command(flatten)]
    target: Target,
    /// Also write the answer to this file, for `twinlaw schema --output` with an offline root key
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl Builds {
    pub fn run(self) -> Result<()> {
        let roll_call = ask_for_roll_call(&self.target.connect()?)?;
        let json = serde_json::to_value(&roll_call)?;
        self.output.map(|path| output::save(&path, json.to_string().as_bytes())).transpose()?;
        self.target.format.print(&json, |_| describe(&roll_call))
    }
}

pub(super) fn ask_for_roll_call(node: &Client) -> Result<RollCall> {
    let answer = node.get("/v1/builds").map_err(|error| match error.downcast_ref::<Problem>() {
        Some(problem) if problem.code == "no-such-call" => {
            anyhow!("this node runs a release before 0.3.0: upgrade it first")
        }
        _ => error,
    });
    Ok(serde_json::from_value(answer?.json()?)?)
}

/// How a table shows a node's build.
pub(super) fn build_name(build: Build, version: Option<&str>) -> &str {
    match build {
        Build::New => version.unwrap_or("0.3.0 or later"),
        Build::Old => "old, before 0.3.0",
        Build::Unknown => "unknown",
    }
}

fn describe(roll_call: &RollCall) -> Vec<String> {
    let plant = |plant: &PlantBuild| match plant.build {
        Build::Unknown => [plant.name.clone(), "has not answered".to_owned()],
        build => [plant.name.clone(), build_name(build, plant.version.as_deref()).to_owned()],
    };
    let count = |build| roll_call.tablets.iter().filter(|tablet| tablet.build == build).count();
    let [new, old, unknown] = [Build::New, Build::Old, Build::Unknown].map(count);
    let tablets = format!("{new} new, {old} old and {unknown} unknown, which `twinlaw status --tablets` lists");
    let obstacles = Readiness::of(roll_call).obstacles(false);
    let verdict = match (roll_call.finalised, obstacles.is_empty()) {
        (true, _) => vec!["the fleet is finalised".to_owned()],
        (false, true) => {
            vec!["no plant knows of anything in the way: finalise with `twinlaw schema FLEET 6`".to_owned()]
        }
        (false, false) => section("the fleet cannot be finalised yet", obstacles),
    };
    [section("plants", table(roll_call.plants.iter().map(plant))), section("tablets", [tablets]), verdict].concat()
}

/// What stands in the way of finalising.
pub(super) struct Readiness<'a> {
    plants: &'a [PlantBuild],
    /// Those that have called lately with an old build.
    old: Vec<&'a TabletContact>,
    /// Those that may have, while some plant kept no contacts, and have not called with a new build since.
    doubted: Vec<&'a TabletContact>,
}

impl<'a> Readiness<'a> {
    pub fn of(roll_call: &'a RollCall) -> Readiness<'a> {
        // A tablet may have been rolled back too, and have called a plant that kept no contacts then.
        let all_watched_ms = roll_call.plants.iter().filter_map(|plant| plant.watched_ms).min();
        let is_upgraded = |it: &TabletContact| it.build == Build::New && it.silent_ms <= all_watched_ms;
        let is_old = |it: &&TabletContact| it.build == Build::Old && it.silent_ms.is_some_and(|ms| ms < LATELY_MS);
        let (old, mut doubted): (_, Vec<_>) = roll_call.tablets.iter().filter(|it| !is_upgraded(it)).partition(is_old);
        if roll_call.plants.iter().all(|plant| plant.watched_ms.is_some_and(|ms| ms >= LATELY_MS)) {
            doubted.clear();
        }
        Readiness { plants: &roll_call.plants, old, doubted }
    }

    /// Sentences that each say what is wrong, and what ends that.
    pub fn obstacles(&self, despite_old_tablets: bool) -> Vec<String> {
        let plants =
            |build| Vec::from_iter(self.plants.iter().filter(|it| it.build == build).map(|it| &*it.name)).join(", ");
        let (old, doubted) =
            if despite_old_tablets { Default::default() } else { (name(&self.old), name(&self.doubted)) };
        let obstacles = [
            ("These plants run a release before 0.3.0", plants(Build::Old), "Upgrade them"),
            (
                "These plants have not answered",
                plants(Build::Unknown),
                "Start them, or `twinlaw retire` any that is gone for good",
            ),
            (
                "These tablets have called within seven days with a release before 0.3.0",
                old,
                "Upgrade and sync them, or give --despite-old-tablets",
            ),
            (
                "These tablets are not known to be upgraded, and may have called lately, since some plant has kept its \
                 contacts for under seven days",
                doubted,
                "Upgrade and sync them, wait, or give --despite-old-tablets",
            ),
        ];
        let met = obstacles.into_iter().filter(|(_, names, _)| !names.is_empty());
        met.map(|(fault, names, remedy)| format!("{fault}: {names}. {remedy}")).collect()
    }

    pub fn old_tablets(&self) -> Vec<String> {
        self.old.iter().chain(&self.doubted).map(|tablet| tablet.name.clone()).collect()
    }

    pub fn what_old_tablets_lose(&self) -> Option<String> {
        let tablets = name(&[&self.old[..], &self.doubted].concat());
        (!tablets.is_empty()).then(|| {
            format!(
                "these tablets may be old: {tablets}. An old tablet still delivers, and gets revocations. Once a part that it \
                 follows has an entry of schema 6, each of its syncs fails, and it sees no later hold on any part that it follows"
            )
        })
    }
}

fn name(tablets: &[&TabletContact]) -> String {
    let describe = |tablet: &&TabletContact| match tablet.silent_ms.zip(tablet.plant.as_ref()) {
        Some((silent_ms, plant)) => format!("{} ({} ago at {plant})", tablet.name, duration(silent_ms)),
        None => tablet.name.clone(),
    };
    let more = tablets.len().checked_sub(NAMED_TABLETS_MAX).filter(|more| *more > 0);
    let more = more.map(|more| format!("and {more} more, which `twinlaw status --tablets` lists"));
    Vec::from_iter(tablets.iter().take(NAMED_TABLETS_MAX).map(describe).chain(more)).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = LATELY_MS / 7;

    /// The tablets in the way, if two plants have kept their contacts for so many days.
    fn in_the_way(watched_days: [u64; 2]) -> Vec<String> {
        let tablet = |(name, build, days): (&str, _, Option<u64>)| TabletContact {
            build,
            silent_ms: days.map(|days| days * DAY_MS),
            ..TabletContact::unheard(name, Default::default())
        };
        let tablets = [
            ("upgraded", Build::New, Some(0)),
            ("upgraded earlier", Build::New, Some(3)),
            ("in use", Build::Old, Some(6)),
            ("shelved", Build::Old, Some(7)),
            ("unheard", Build::Unknown, None),
        ];
        let plant = |days: u64| PlantBuild {
            name: String::new(),
            writer: Default::default(),
            build: Build::New,
            version: None,
            watched_ms: Some(days * DAY_MS),
        };
        let (plants, tablets) = (watched_days.map(plant).into(), tablets.map(tablet).into());
        let roll_call = RollCall { fleet: Default::default(), now_ms: 0, finalised: false, plants, tablets };
        assert!(Readiness::of(&roll_call).obstacles(true).is_empty());
        Readiness::of(&roll_call).old_tablets()
    }

    #[test]
    fn a_silent_tablet_is_out_of_the_way_only_once_every_plant_has_watched_for_seven_days() {
        assert_eq!(in_the_way([7, 30]), ["in use"]);
        assert_eq!(in_the_way([6, 30]), ["in use", "shelved", "unheard"]);
    }

    #[test]
    fn a_tablet_counts_as_upgraded_only_if_every_plant_has_watched_since_its_last_call() {
        assert_eq!(in_the_way([2, 30]), ["in use", "upgraded earlier", "shelved", "unheard"]);
    }
}
