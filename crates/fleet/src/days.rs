//! The named runs: the working day, its plain twin and the rough day. Each name only changes the defaults of other flags.

use anyhow::{Result, bail};

use crate::plan::Plan;

/// The share of its time that each of the rough day's slow plants loses.
pub const LOST_SHARE: f64 = 0.35;
/// What the rough day's slow site can send to all other sites together, and what it can receive from them.
pub const SLOW_SITE_MBIT_S: u32 = 50;

/// A flag, a value of that flag, and the default that this value gives another flag. The first that matches counts.
type DefaultIf = (&'static str, &'static str, Option<&'static str>);

/// For a flag that sizes the fleet. The working day on one machine and its plain twin share the `small` value.
pub const fn sized(reference: Option<&'static str>, small: &'static str) -> [DefaultIf; 3] {
    [("reference", "true", reference), ("working_day", "true", Some(small)), ("plain_twin", "true", Some(small))]
}

/// For a flag that only the working day changes from its `plain` value.
pub const fn working(plain: Option<&'static str>, reference: &'static str, small: &'static str) -> [DefaultIf; 3] {
    [("working_day", "false", plain), ("reference", "true", Some(reference)), ("working_day", "true", Some(small))]
}

/// Where the rough day's faults strike. None of them strikes the largest plant.
#[derive(Debug, PartialEq)]
pub struct Rough {
    /// One stands at the largest plant's site, and one at the next site.
    pub slow_plants: [u32; 2],
    pub restarted_plant: u32,
    pub restart_us: i64,
    /// The last site, and its plants.
    pub slow_site: String,
    pub at_slow_site: Vec<u32>,
}

impl Rough {
    /// Sites are in the order of their first plants.
    pub fn of(plan: &Plan) -> Result<Rough> {
        let mut sites = Vec::<(String, Vec<u32>)>::new();
        for (plant, site) in (0..plan.shape.plants).map(|plant| (plant, plan.site(plant))) {
            match sites.iter_mut().find(|(name, _)| *name == site) {
                Some((_, plants)) => plants.push(plant),
                None => sites.push((site, vec![plant])),
            }
        }
        if let [(_, first), (_, second), .., (slow_site, at_slow_site)] = &sites[..]
            && let ([_, .., mate], [near, .., restarted]) = (&first[..], &second[..])
        {
            return Ok(Rough {
                slow_plants: [*mate, *near],
                restarted_plant: *restarted,
                restart_us: i64::from(plan.shape.duration_s) * 500_000,
                slow_site: slow_site.clone(),
                at_slow_site: at_slow_site.clone(),
            });
        }
        bail!("--rough-day needs three sites or more, and two plants or more at each of the first two")
    }

    pub fn struck_plants(&self) -> impl Iterator<Item = u32> {
        self.slow_plants.into_iter().chain([self.restarted_plant]).chain(self.at_slow_site.iter().copied())
    }

    pub fn note(&self) -> String {
        let (Rough { slow_plants: [one, other], restarted_plant, slow_site, .. }, lost) = (self, LOST_SHARE * 100.0);
        format!(
            "The rough day pauses plants {one} and {other} for {lost:.0}% of their time, restarts plant {restarted_plant} \
             at {} s, and has {slow_site} on {SLOW_SITE_MBIT_S} Mbit/s.",
            self.restart_us / 1_000_000
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::plan_of;
    use crate::workload::Shape;

    const TWIN: &str = "--plants 6 --sites 2 --plant-cores 2 --tablets 300 --duration-s 60 --order-rate 4000 \
        --parts 200000 --earlier-patches 5 --earlier-orders 1 --thorough-plants 0";
    const REAL_SHAPES: &str = "--file-rows --notes 5 --photos 5 --photo-bytes 1000000";

    fn unnamed(flags: &str) -> Plan {
        let plan = plan_of(flags).unwrap();
        Plan { shape: Shape { working_day: false, plain_twin: false, rough_day: false, ..plan.shape.clone() }, ..plan }
    }

    #[test]
    fn each_name_stands_for_its_flags_and_a_flag_that_is_given_wins() {
        let day = format!("{TWIN} {REAL_SHAPES} --disk-budget 256MiB --trickle-tablets 300");
        let full = "--idle-tablets 0 --trickle-tablets 3000 --trickle-gap-s 5 --disk-budget 2GiB";
        for (named, spelled_out) in [
            ("--plain-twin", TWIN.to_owned()),
            ("--working-day", day.clone()),
            ("--working-day --tablets 7 --notes 6", day.replacen("ts 300", "ts 7", 1).replace("notes 5", "notes 6")),
            ("--rough-day", day.replace("--plants 6 --sites 2", "--plants 9 --sites 3")),
            ("--reference --working-day", format!("--reference {REAL_SHAPES} {full}")),
        ] {
            assert_eq!(unnamed(named), plan_of(&spelled_out).unwrap(), "{named}");
        }
        assert_eq!(plan_of("--reference").unwrap().shape.idle_tablets, 3_000);
    }

    #[test]
    fn the_rough_day_strikes_three_plants_near_the_largest_and_the_farthest_site() {
        let rough = Rough::of(&plan_of("--reference --rough-day --sites 8").unwrap()).unwrap();
        assert_eq!(Vec::from_iter(rough.struck_plants()), [4, 5, 9, 35, 36, 37, 38, 39]);
        assert_eq!((rough.restart_us, &*rough.slow_site), (300_000_000, "site-7"));
        assert!(plan_of("--rough-day --sites 2").unwrap_err().to_string().contains("three sites"));
    }
}
