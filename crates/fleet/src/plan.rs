//! A plan: a workload, and which host runs which nodes. It is all that hosts know of each other.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::archives::Archives;
use crate::days::{Rough, sized};
use crate::rig::{Rig, site_name};
use crate::workload::{Node, Shape, Workload};

/// Up to this many trail lines over all plants, every plant checks every part.
const THOROUGH_PATCHES_MAX: u64 = 100_000_000;
/// Beyond that, a tablet's readings are compared on this many parts.
const TABLET_SAMPLE_PARTS: u32 = 20;
/// Plants' ports stay below this, clear of the range that outgoing connections draw from.
const PORT_LIMIT: u32 = 16_384;

/// How a run is checked.
#[derive(clap::Args, Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[command(next_help_heading = "Checking")]
#[serde(deny_unknown_fields)]
pub struct Checking {
    /// Plants that check every part; each other plant checks two slices of them [default: all, or 1 in a large run]
    #[arg(long, default_value_ifs(sized(None, "0")))]
    pub thorough_plants: Option<u32>,
    /// How long a node may take over any one thing before the run fails [default: 120, or 900 on several hosts]
    #[arg(long)]
    pub patience_s: Option<u32>,
    /// How long after the last shift change requests may still be open. The run then fails, and reports [default: 600]
    #[arg(long)]
    pub overtime_s: Option<u32>,
    /// This long after the last shift change, give up each order that no plant has taken. The run then fails, but is read back
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub give_up_s: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// The name or address by which other hosts reach it.
    pub name: String,
    pub site: String,
    pub plants: Vec<u32>,
    pub tablets: Vec<u32>,
}

impl Host {
    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        self.plants.iter().map(|&n| Node::Plant(n)).chain(self.tablets.iter().map(|&n| Node::Tablet(n)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub shape: Shape,
    pub checking: Checking,
    /// Plant `n` listens on this port plus `n`. With none, the one host takes any free ports.
    pub first_port: Option<u16>,
    pub hosts: Vec<Host>,
    #[serde(default, skip_serializing_if = "Rig::is_plain")]
    pub rig: Rig,
    pub archives: Archives,
}

impl Plan {
    pub fn on_this_machine(shape: Shape, checking: Checking) -> Result<Plan> {
        Plan::new(shape, checking, "127.0.0.1 local both", None)
    }

    /// Only for a plan on this machine.
    pub(crate) fn with_rig(self, rig: Rig) -> Result<Plan> {
        rig.check(&self.shape)?;
        Ok(Plan { rig, ..self }.with_doomed_plants())
    }

    fn with_doomed_plants(mut self) -> Plan {
        let is_doomed = |plant: &u32| self.shape.destroy_s.is_some() && self.site(*plant) == self.site(0);
        self.shape.doomed_plants = (0..self.shape.plants).filter(is_doomed).collect();
        self
    }

    /// Whether the plan can be played. A plan on one machine has its sites only once it has its rig.
    pub fn check(&self) -> Result<()> {
        self.shape.check()?;
        self.rig.check(&self.shape)?;
        self.archives.check(self.is_one_host())?;
        self.shape.rough_day.then(|| Rough::of(self)).transpose()?;
        let most_survive = 2 * self.shape.doomed_plants.len() < self.shape.plants as usize;
        ensure!(most_survive, "--destroy-s needs over half of the plants at other sites than plant 0");
        Ok(())
    }

    /// The rough day's faults, if the plan has them and the sites for them.
    pub fn rough(&self) -> Option<Rough> {
        self.shape.rough_day.then(|| Rough::of(self).ok())?
    }

    pub fn site(&self, plant: u32) -> String {
        match self.rig.sites {
            Some(_) => site_name(self.rig.site(plant, self.shape.plants)),
            None => self.host_of_plant(plant).site.clone(),
        }
    }

    pub fn has_several_sites(&self) -> bool {
        (1..self.shape.plants).any(|plant| self.site(plant) != self.site(0))
    }

    /// `hosts` has a line `NAME SITE plants|tablets|both` for each host. Plants are dealt out in turn. A tablet goes
    /// to the emptiest host at its plant's site, or anywhere if that site has no host for tablets.
    pub fn new(shape: Shape, checking: Checking, hosts: &str, first_port: Option<u16>) -> Result<Plan> {
        let shape = shape.scaled()?;
        shape.check()?;
        let last_port = u32::from(first_port.unwrap_or(0)) + shape.plants - 1;
        ensure!(last_port < PORT_LIMIT, "the last plant would listen on port {last_port}; stay below {PORT_LIMIT}");
        let (mut hosts, for_plants, for_tablets) = parse_hosts(hosts)?;
        ensure!(!for_plants.is_empty(), "no host takes plants");
        ensure!(!for_tablets.is_empty() || shape.all_tablets() == 0, "no host takes tablets");

        let plant_host = |plant: u32| for_plants[plant as usize % for_plants.len()];
        (0..shape.plants).for_each(|plant| hosts[plant_host(plant)].plants.push(plant));
        let mut by_site: BTreeMap<String, Vec<usize>> = BTreeMap::new();
        for_tablets.iter().for_each(|&host| by_site.entry(hosts[host].site.clone()).or_default().push(host));
        let workload = Workload::new(shape.clone());
        for tablet in 0..shape.all_tablets() {
            // An idle tablet never connects, so it may fill any host.
            let site = &hosts[plant_host(workload.home(tablet))].site;
            let near = by_site.get(site).filter(|_| tablet < shape.tricklers().end).unwrap_or(&for_tablets);
            let emptiest = *near.iter().min_by_key(|&&host| hosts[host].tablets.len()).expect("a host takes tablets");
            hosts[emptiest].tablets.push(tablet);
        }
        let (rig, archives) = Default::default();
        Ok(Plan { shape, checking, first_port, hosts, rig, archives }.with_doomed_plants())
    }

    pub fn read(path: &Path) -> Result<Plan> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read the plan {}", path.display()))?;
        let plan: Plan = serde_json::from_slice(&bytes).with_context(|| format!("{} is no plan", path.display()))?;
        plan.check()?;
        let mut placed: Vec<Node> = plan.hosts.iter().flat_map(Host::nodes).collect();
        placed.sort_unstable();
        let all = (0..plan.shape.plants).map(Node::Plant).chain((0..plan.shape.all_tablets()).map(Node::Tablet));
        ensure!(placed.into_iter().eq(all), "{} does not give each node exactly one host", path.display());
        Ok(plan)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        self.check()?;
        let text = serde_json::to_string(self)? + "\n";
        std::fs::write(path, text).with_context(|| format!("cannot write the plan {}", path.display()))
    }

    /// Tells this plan's records and folders from another's.
    pub fn digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(self).expect("a plan is JSON"))
    }

    /// Two plans with the same digest here prepare the same folders. They may differ in what happens from the start on.
    pub fn preparation_digest(&self) -> u64 {
        let shape = Shape {
            order_rate: 0,
            hold_probe_rate: 0,
            duration_s: 0,
            storm: false,
            rough_day: false,
            shifts: 0,
            gap_s: 0,
            destroy_s: None,
            doomed_plants: Vec::new(),
            ..self.shape.clone()
        };
        Plan { shape, checking: Checking::default(), rig: Rig::default(), ..self.clone() }.digest()
    }

    pub fn host(&self, name: &str) -> Result<&Host> {
        self.hosts.iter().find(|host| host.name == name).with_context(|| format!("the plan has no host {name:?}"))
    }

    pub fn host_of_plant(&self, plant: u32) -> &Host {
        self.hosts.iter().find(|host| host.plants.contains(&plant)).expect("each plant has a host")
    }

    /// Where a tablet goes while its own plant does not answer: another at that site, if there is one.
    pub fn stand_in(&self, home: u32, tablet: u32) -> u32 {
        let site = self.site(home);
        let near = Vec::from_iter((0..self.shape.plants).filter(|&plant| plant != home && self.site(plant) == site));
        near.get(tablet as usize % near.len().max(1)).copied().unwrap_or(home)
    }

    pub fn is_one_host(&self) -> bool {
        self.hosts.len() == 1
    }

    pub fn patience_us(&self) -> i64 {
        let faults_us: i64 = self.rig.faults_us().map(|(from_us, to_us)| to_us - from_us).sum();
        i64::from(self.checking.patience_s.unwrap_or(if self.is_one_host() { 120 } else { 900 })) * 1_000_000
            + faults_us
    }

    pub fn overtime_us(&self) -> i64 {
        i64::from(self.checking.overtime_s.unwrap_or(600)) * 1_000_000
    }

    fn is_small(&self) -> bool {
        let shape = &self.shape;
        shape.shift_patches() * u64::from(shape.shifts) * u64::from(shape.plants) <= THOROUGH_PATCHES_MAX
    }

    /// One part in so many is checked. To read all of a long run's parts back would take longer than the run did.
    pub fn checked_one_in(&self) -> u32 {
        if self.shape.is_long() && !self.is_small() { self.shape.shifts } else { 1 }
    }

    pub fn slice_count(&self) -> u32 {
        self.shape.plants * self.checked_one_in()
    }

    /// The slices of parts whose trails and readings a plant checks. Each of the first is checked at two plants or more.
    pub fn slices(&self, plant: u32) -> BTreeSet<u32> {
        let plants = self.shape.plants;
        let thorough = self.checking.thorough_plants.unwrap_or(if self.is_small() { plants } else { 1 });
        // The last plants are the thorough ones, since the first is the busiest.
        let (count, rank) = (self.shape.survivors().count(), self.shape.survivors().filter(|it| *it < plant).count());
        let is_own = |slice: u32| [rank, (rank + 1) % count].contains(&(slice as usize % count));
        (0..plants).filter(|slice| count - rank <= thorough as usize || is_own(*slice)).collect()
    }

    /// At most how many parts of each tablet's work list are read on it and on its plant. `None` is all of them.
    pub fn tablet_sample_parts(&self) -> Option<u32> {
        (!self.is_small()).then_some(TABLET_SAMPLE_PARTS)
    }
}

/// The hosts, and the indexes of those that take plants and of those that take tablets.
fn parse_hosts(text: &str) -> Result<(Vec<Host>, Vec<usize>, Vec<usize>)> {
    let (mut hosts, mut for_plants, mut for_tablets) = (Vec::<Host>::new(), Vec::new(), Vec::new());
    for (number, line) in (1..).zip(text.lines()) {
        let words: Vec<&str> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
        let (name, site, role) = match words[..] {
            [] => continue,
            [name, site, role @ ("plants" | "tablets" | "both")] => (name, site, role),
            _ => bail!("line {number} of the hosts: expected `NAME SITE plants|tablets|both`, found {line:?}"),
        };
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        ensure!(plain, "line {number} of the hosts: {name:?} is not a host name or an IPv4 address");
        ensure!(hosts.iter().all(|host| host.name != name), "line {number} of the hosts: {name} is listed twice");
        for_plants.extend((role != "tablets").then_some(hosts.len()));
        for_tablets.extend((role != "plants").then_some(hosts.len()));
        hosts.push(Host { name: name.into(), site: site.into(), plants: Vec::new(), tablets: Vec::new() });
    }
    Ok((hosts, for_plants, for_tablets))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(flags: &str, hosts: &str) -> Result<Plan> {
        Plan::new(Shape::from_flags(flags)?, Checking::default(), hosts, Some(7_400))
    }

    #[test]
    fn tablets_stand_at_their_plants_site_and_a_plan_reads_back() {
        let hosts = "a east plants\nb west plants # remark\n\nc east tablets\nd west tablets\ne west tablets";
        let plan = plan("--plants 4 --tablets 40", hosts).unwrap();
        let workload = Workload::new(plan.shape.clone());
        for host in &plan.hosts {
            assert!(host.tablets.iter().all(|&tablet| plan.host_of_plant(workload.home(tablet)).site == host.site));
        }
        assert!(plan.hosts[3].tablets.len().abs_diff(plan.hosts[4].tablets.len()) <= 1);
        let file = tempfile::NamedTempFile::new().unwrap();
        plan.write(file.path()).unwrap();
        assert_eq!(Plan::read(file.path()).unwrap().digest(), plan.digest());
    }

    #[test]
    fn a_large_run_checks_every_slice_at_two_plants_or_more() {
        let plan = plan("--reference", "a x both").unwrap();
        assert_eq!((plan.slices(0).len(), plan.slices(39).len()), (2, 40));
        assert!((0..40).all(|slice| (0..40).filter(|&plant| plan.slices(plant).contains(&slice)).count() >= 2));
    }

    #[test]
    fn the_survivors_of_a_destroyed_site_check_every_slice_twice() {
        let plan = plan("--reference --destroy-s 300", "a x both\nb y both\nc z both").unwrap();
        assert!(plan.shape.doomed_plants.iter().copied().eq((0..40).step_by(3)));
        let checkers = |slice| plan.shape.survivors().filter(|&plant| plan.slices(plant).contains(&slice)).count();
        assert!((0..40).all(|slice| checkers(slice) >= 2));
        assert!(self::plan("--destroy-s 3", "a x both\nb y both").unwrap().check().is_err());
    }

    #[test]
    fn a_rate_factor_gives_the_plan_of_those_rates_and_needs_no_other_preparation() {
        let of = |flags| plan(flags, "a x both").unwrap();
        let (reference, tripled) = (of("--reference"), of("--reference --rate-factor 3"));
        assert_eq!(tripled, of("--reference --order-rate 12000 --duration-s 200"));
        assert_eq!(tripled.preparation_digest(), reference.preparation_digest());
        assert_ne!(of("--reference --tablets 1500").preparation_digest(), reference.preparation_digest());
    }

    #[test]
    fn a_bad_list_of_hosts_names_the_cause() {
        for (hosts, cause) in [("a x both\nb x", "line 2"), ("a x both\na y both", "twice"), ("a x plants", "tablets")]
        {
            assert!(plan("", hosts).unwrap_err().to_string().contains(cause), "{hosts}");
        }
    }
}
