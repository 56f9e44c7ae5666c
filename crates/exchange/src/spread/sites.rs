//! Which plants share a site, and the tree along which small history travels.
//!
//! Plants within a few milliseconds of each other are mates, unless their sites have other names. They rank themselves alike. The first is
//! the site's *hub*, and each of the others hangs under one of better rank. Hubs talk to each other directly. Each
//! plant tells the rest of its own [`Place`], so the two ends of an edge agree on it even if their rankings differ.

use crate::LinkId;
use std::collections::BTreeMap;
use twinlaw_history::{WriterId, cbor_struct};

/// The longest round trip between two plants of one site.
const NEAR_MS: u64 = 6;
/// The most plants of its site that one plant passes history to.
pub(crate) const FAN_OUT: usize = 7;

/// Names one start of a plant, so that a clone or a restart is another member of the tree.
pub(crate) type Member = u64;

/// What a plant tells the others of itself.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Place {
    /// Counts its changes, since word of one may overtake that of another.
    pub number: u64,
    /// The same for all plants of a site.
    pub site: u64,
    /// Stands for the name that its site was given.
    name: Option<u64>,
    /// None at a hub.
    pub parent: Option<Member>,
    /// It has caught up, and is [fit](crate::fitness).
    pub ready: bool,
    /// It is [short of time](crate::spread::spared), and is spared what other plants can do.
    pub busy: bool,
    /// It is working off a backlog of ticks, and gains on it sooner if the fleet makes fewer.
    pub lagging: bool,
    /// Its [line was too slow](crate::spread::clog) when it was the hub.
    pub clogged: bool,
    /// How long it usually takes to commit others' ticks.
    pub commit_ms: u32,
}
cbor_struct!(Place { number, site, name, parent, ready, busy, lagging, clogged, commit_ms });

/// A plant as this one sees it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Plant {
    pub member: Member,
    pub writer: WriterId,
    pub place: Place,
    pub least_round_trip_ms: u64,
    /// It answers without delay.
    pub prompt: bool,
}

impl Plant {
    /// A hub stays one until it cannot be, since each change of the tree delays what is on its way.
    fn rank(&self) -> impl Ord + use<> {
        (!self.place.ready, self.place.clogged, self.place.busy, self.place.parent.is_some(), self.writer, self.member)
    }

    /// A hub has the least, since every tick of its site waits while it sends a shift.
    fn claim_to(&self, site: u64, salt: u64) -> (bool, u64, Member) {
        (self.place.parent.is_some(), mix([label(self.writer), site, salt]), self.member)
    }

    fn can_relay(&self) -> bool {
        self.prompt && self.place.ready
    }
}

/// A plant's neighbours in the tree.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Tree {
    pub parent: Option<LinkId>,
    /// The other hubs, if this plant is one.
    pub hubs: Vec<LinkId>,
    pub children: Vec<LinkId>,
}

impl Tree {
    /// The neighbours that lead out of this plant's own branch.
    pub fn above(&self) -> impl Iterator<Item = LinkId> {
        self.parent.into_iter().chain(self.hubs.iter().copied())
    }

    pub fn neighbours(&self) -> impl Iterator<Item = LinkId> {
        self.above().chain(self.children.iter().copied())
    }

    pub fn has(&self, link: LinkId) -> bool {
        self.neighbours().any(|neighbour| neighbour == link)
    }
}

#[derive(Debug)]
pub(crate) struct Sites {
    me: Plant,
    others: BTreeMap<Member, (LinkId, Plant)>,
    tree: Tree,
    upstream: Option<LinkId>,
    next_site_ms: Option<u64>,
}

fn mix(values: [u64; 3]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(values.map(u64::to_le_bytes).as_flattened())
}

fn label(writer: WriterId) -> u64 {
    u64::from_be_bytes(*writer.0.first_chunk().expect("an id has 32 bytes"))
}

impl Sites {
    pub fn new(writer: WriterId, member: Member, name: Option<&str>) -> Sites {
        let name = name.map(|name| xxhash_rust::xxh3::xxh3_64(name.as_bytes()));
        let place = Place { site: label(writer), name, commit_ms: crate::intake::QUICK_MS as u32, ..Place::default() };
        let me = Plant { member, writer, place, least_round_trip_ms: 0, prompt: true };
        Sites { me, others: BTreeMap::new(), tree: Tree::default(), upstream: None, next_site_ms: None }
    }

    pub fn place(&self) -> Place {
        self.me.place
    }

    pub fn set_lagging(&mut self, lagging: bool) {
        self.me.place.lagging = lagging;
    }

    pub fn set_clogged(&mut self, clogged: bool) {
        self.me.place.clogged = clogged;
    }

    pub fn set_commit_ms(&mut self, commit_ms: u64) {
        self.me.place.commit_ms = commit_ms.try_into().unwrap_or(u32::MAX);
    }

    pub fn count_change(&mut self) {
        self.me.place.number += 1;
    }

    /// The plants that keep up with the fleet's ticks, this one included.
    pub fn keeping_up(&self) -> usize {
        self.in_reach().map(|(_, plant)| plant).chain([&self.me]).filter(|plant| !plant.place.lagging).count()
    }

    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The mate from which this plant takes a backlog that the peer on `link` has, unless that is a mate too. The hub has
    /// none. Serving a backlog is much work, so the hub does it for one mate and each other for two.
    pub fn upstream_for(&self, link: LinkId) -> Option<LinkId> {
        self.upstream.filter(|_| self.others.values().all(|(id, plant)| *id != link || !self.is_near(plant)))
    }

    pub fn link_to(&self, member: Member) -> Option<LinkId> {
        self.others.get(&member).map(|(link, _)| *link)
    }

    /// The neighbour in the tree that leads to a plant.
    pub fn way_to(&self, member: Member) -> Option<LinkId> {
        let parent = |(_, plant): &&(LinkId, Plant)| self.others.get(&plant.place.parent?);
        let (link, top) = std::iter::successors(self.others.get(&member), parent).take(self.others.len()).last()?;
        match top.place.parent {
            None => self.tree.parent.or(Some(*link)),
            Some(parent) => (parent == self.me.member).then_some(*link),
        }
    }

    /// The other plants that are ready and answer promptly.
    pub fn in_reach(&self) -> impl Iterator<Item = (LinkId, &Plant)> {
        self.others.values().filter(|(_, plant)| plant.can_relay()).map(|(link, plant)| (*link, plant))
    }

    /// Those of them at this site.
    pub fn mates(&self) -> impl Iterator<Item = (LinkId, &Plant)> {
        self.in_reach().filter(|(_, plant)| self.is_near(plant))
    }

    /// The round trip to the nearest other site in reach.
    pub fn next_site_ms(&self) -> Option<u64> {
        self.next_site_ms
    }

    /// Whether the link leads to a mate, and another site is in reach too.
    pub fn is_mate_among_sites(&self, link: LinkId) -> bool {
        self.next_site_ms.is_some() && self.mates().any(|(id, _)| id == link)
    }

    fn is_near(&self, plant: &Plant) -> bool {
        plant.least_round_trip_ms <= NEAR_MS && plant.place.name.zip(self.me.place.name).is_none_or(|(a, b)| a == b)
    }

    pub fn update(&mut self, ready: bool, busy: bool, others: impl Iterator<Item = (LinkId, Plant)>) {
        self.others = others.map(|(link, plant)| (plant.member, (link, plant))).collect();
        (self.me.place.ready, self.me.place.busy) = (ready, busy);
        let plants = || self.others.values().map(|(_, plant)| plant);
        let site =
            plants().filter(|plant| self.is_near(plant)).map(|plant| plant.writer).fold(self.me.writer, Ord::min);
        let mut better: Vec<_> = self.mates().filter(|(_, mate)| mate.rank() < self.me.rank()).collect();
        better.sort_by_key(|(_, mate)| mate.rank());
        let parent = better.len().checked_sub(1).map(|before| better[before / FAN_OUT]);
        let upstream = better.get(better.len() / 2).map(|(link, _)| *link);
        let under = |parent: Option<Member>| {
            self.others.values().filter(move |(_, plant)| plant.place.parent == parent).map(|(link, _)| *link)
        };
        let tree = Tree {
            parent: parent.map(|(link, _)| link),
            hubs: under(None).filter(|_| parent.is_none()).collect(),
            children: under(Some(self.me.member)).collect(),
        };
        let parent = parent.map(|(_, plant)| plant.member);
        self.upstream = upstream;
        self.next_site_ms = self
            .in_reach()
            .filter(|(_, plant)| !self.is_near(plant) && plant.least_round_trip_ms < u64::MAX)
            .map(|(_, plant)| plant.least_round_trip_ms)
            .min();
        (self.me.place.site, self.me.place.parent, self.tree) = (label(site), parent, tree);
    }

    /// The one of `plants` that deals with a site. With one `salt` it is always the same, so few long links are used.
    fn gateway<'a>(plants: impl Iterator<Item = &'a Plant>, site: u64, salt: u64) -> Option<&'a Plant> {
        plants.max_by_key(|plant| (!plant.place.busy, plant.claim_to(site, salt)))
    }

    /// The long links that this plant would use with a `salt` of 0, also if a plant at either end became busy or died.
    pub fn gateway_links(&self) -> Vec<LinkId> {
        let mut sites = BTreeMap::<u64, Vec<(LinkId, &Plant)>>::new();
        for (link, plant) in self.in_reach().filter(|(_, plant)| !self.is_near(plant)) {
            sites.entry(plant.place.site).or_default().push((link, plant));
        }
        let is_ours =
            |site: &u64| self.mates().filter(|(_, it)| it.claim_to(*site, 0) > self.me.claim_to(*site, 0)).count() < 2;
        let best = |(_, mut plants): (u64, Vec<(LinkId, &Plant)>)| {
            plants.sort_by_key(|(_, plant)| plant.claim_to(self.me.place.site, 0));
            Vec::from_iter(plants.into_iter().rev().take(2).map(|(link, _)| link))
        };
        sites.into_iter().filter(|(site, _)| is_ours(site)).flat_map(best).collect()
    }

    /// Shares out the work of getting something to `targets`: whom to send it to, and whom each must pass it on to.
    /// It crosses to each other site once. The plant where it `enters` the fleet shares those crossings with its mates.
    pub fn delegate(&self, targets: &[Member], enters: bool, salt: u64) -> BTreeMap<LinkId, Vec<Member>> {
        let known = targets.iter().filter_map(|member| self.others.get(member)).map(|(_, plant)| plant);
        let (mut near, far): (Vec<&Plant>, Vec<_>) = known.filter(|it| it.can_relay()).partition(|it| self.is_near(it));
        let (mut shares, mut sites) = (BTreeMap::<Member, Vec<Member>>::new(), BTreeMap::<u64, Vec<&Plant>>::new());
        far.into_iter().for_each(|plant| sites.entry(plant.place.site).or_default().push(plant));
        for (site, plants) in sites {
            let senders = near.iter().copied().filter(|_| enters).chain([&self.me]);
            let next = Self::gateway(senders, site, salt)
                .filter(|sender| sender.member != self.me.member)
                .or_else(|| Self::gateway(plants.iter().copied(), self.me.place.site, salt))
                .expect("a site has a plant");
            let others = plants.iter().map(|plant| plant.member).filter(|member| *member != next.member);
            shares.entry(next.member).or_default().extend(others);
        }
        near.retain(|plant| !shares.contains_key(&plant.member));
        near.sort_by_key(|plant| (plant.place.busy, mix([plant.member, self.me.member, salt])));
        let (heads, rest) = near.split_at(near.len().min(FAN_OUT));
        shares.extend(heads.iter().map(|head| (head.member, Vec::new())));
        for (head, plant) in heads.iter().cycle().zip(rest) {
            shares.entry(head.member).or_default().push(plant.member);
        }
        shares.into_iter().map(|(member, share)| (self.others[&member].0, share)).collect()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Plants that have agreed on their places. Plant `n` is member `n`, at the end of link `n`, and plant 0 is busy.
    pub(crate) fn fleet(sizes: &[usize], silent: &[usize]) -> (Vec<Sites>, Vec<usize>) {
        let site_of: Vec<_> = sizes.iter().enumerate().flat_map(|(site, size)| vec![site; *size]).collect();
        let new = |n| Sites::new(WriterId([n as u8; 32]), n as u64, None);
        let mut plants: Vec<_> = (0..site_of.len()).map(new).collect();
        for n in (0..3).flat_map(|_| 0..site_of.len()) {
            let seen = |other: usize| Plant {
                least_round_trip_ms: if site_of[other] == site_of[n] { 1 } else { 50 },
                prompt: !silent.contains(&other),
                ..plants[other].me
            };
            let others: Vec<_> =
                (0..site_of.len()).filter(|it| *it != n).map(|it| (LinkId(it as u64), seen(it))).collect();
            plants[n].update(true, n == 0, others.into_iter());
        }
        (plants, site_of)
    }

    #[test]
    fn each_site_has_one_hub_that_is_neither_busy_nor_silent() {
        let (plants, _) = fleet(&[5, 1, 60], &[1]);
        let hubs = (0..plants.len()).filter(|n| *n != 1 && plants[*n].place().parent.is_none());
        assert_eq!(Vec::from_iter(hubs), [2, 5, 6]);
        assert!(plants.iter().all(|plant| plant.tree().children.len() <= FAN_OUT));
    }

    #[test]
    fn what_is_delegated_reaches_each_plant_once_and_crosses_to_each_site_once() {
        let (plants, site_of) = fleet(&[5, 1, 60, 5, 9], &[]);
        for (origin, salt) in (0..plants.len()).flat_map(|origin| [(origin, 0), (origin, 7)]) {
            let everyone = plants[origin].in_reach().map(|(_, plant)| plant.member).collect();
            let (mut copies, mut crossings) = (vec![0; plants.len()], 0);
            let mut duties: Vec<(usize, Vec<_>)> = vec![(origin, everyone)];
            while let Some((plant, targets)) = duties.pop() {
                copies[plant] += 1;
                for (LinkId(next), share) in plants[plant].delegate(&targets, plant == origin, salt) {
                    assert!(next != 0 || share.is_empty(), "the busy plant was given work");
                    crossings += usize::from(site_of[plant] != site_of[next as usize]);
                    let is_cold = !plants[plant].gateway_links().contains(&LinkId(next));
                    assert!(salt != 0 || site_of[plant] == site_of[next as usize] || !is_cold);
                    duties.push((next as usize, share));
                }
            }
            assert_eq!((copies, crossings), (vec![1; plants.len()], 4), "from {origin}");
        }
    }

    #[test]
    fn a_plant_that_is_no_longer_busy_leaves_the_hub_in_its_place() {
        let (mut plants, _) = fleet(&[3], &[]);
        let others = Vec::from_iter(plants[0].others.values().copied());
        plants[0].update(true, false, others.into_iter());
        assert_eq!(plants[0].place().parent, Some(1));
    }

    #[test]
    fn a_plant_that_lags_does_not_count_as_keeping_up() {
        let (mut plants, _) = fleet(&[3], &[]);
        let mut others = Vec::from_iter(plants[0].others.values().copied());
        assert_eq!(plants[0].keeping_up(), 3);
        others[0].1.place.lagging = true;
        plants[0].update(true, false, others.into_iter());
        plants[0].set_lagging(true);
        assert_eq!(plants[0].keeping_up(), 1);
    }
}
