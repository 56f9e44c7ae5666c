//! The rosters that earlier releases saved.

use super::Saved;
use super::disks::Disks;
use super::list::{List, Origin, STAGES, Stage, Step};
use super::membership::Listing;
use twinlaw_history::cbor::Codec;
use twinlaw_history::{Domain, WriterId, cbor_struct};

/// It does not say whether its list may be outdated.
struct SixthNote {
    form: u64,
    listing: Listing,
    is_in_doubt: bool,
    disks: Disks,
}
cbor_struct!(SixthNote { form, listing, is_in_doubt, disks });

pub(super) fn read_sixth(note: &[u8]) -> Option<Saved> {
    let SixthNote { form, listing, is_in_doubt, disks } = SixthNote::from_cbor(note).ok()?;
    (form == 6).then(|| Saved { listing, is_in_doubt, disks, ..Saved::default() })
}

/// It has no stage for entering plants.
struct FifthNote {
    form: u64,
    listing: Listing,
    is_in_doubt: bool,
}
cbor_struct!(FifthNote { form, listing, is_in_doubt });

/// A plant in the note of peer protocol 3.
struct Member {
    id: WriterId,
    name: String,
    /// How often it had been retired or had come back. It is retired if this is odd.
    turns: u32,
    is_joining: bool,
    /// It was retired at a plant that was linked to over half of the fleet.
    is_agreed: bool,
}
cbor_struct!(Member { id, name, turns, is_joining, is_agreed });

struct Note {
    members: Vec<Member>,
    earlier: Vec<Vec<WriterId>>,
    has_forgotten: bool,
}
cbor_struct!(Note { members, earlier, has_forgotten });

/// The note of peer protocol 2 is a list of these. It does not say which retirements had a majority.
struct FirstMember {
    id: WriterId,
    name: String,
    turns: u32,
}
cbor_struct!(FirstMember { id, name, turns });

/// Each plant of a fleet must come to the same origin by itself.
fn origin_of(plants: impl Iterator<Item = WriterId>) -> Origin {
    let hash = Domain::Key.hash(&Vec::from_iter(plants).to_cbor());
    Origin::from_be_bytes(*hash.first_chunk().expect("a hash is longer"))
}

/// The plants that were retired with this one before peer protocol 4, with no majority on record, while that is undisputed.
pub(super) fn retired_with(listing: &Listing, plant: WriterId) -> Option<Vec<WriterId>> {
    let mut lists = listing.lists.iter().filter(|(_, it)| !it.is_disputed && it.stage(plant) == Some(Stage::ForcedOut));
    let is_former = |(origin, list): &(&Origin, &List)| {
        list.steps.keys().any(|least| origin_of(list.at(Stage::ForcedOut).chain([*least])) == **origin)
    };
    Some(lists.find(is_former)?.1.at(Stage::ForcedOut).filter(|id| *id != plant).collect())
}

/// With it goes whether the plant was in doubt. The `revoked` plants stopped counting at once before peer protocol 5.
pub(super) fn read(note: &[u8], revoked: impl Fn(WriterId) -> bool) -> Option<(Listing, bool)> {
    if let Ok(FifthNote { form: 5, mut listing, is_in_doubt }) = FifthNote::from_cbor(note) {
        let stages = Vec::from_iter(STAGES.into_iter().filter(|stage| *stage != Stage::Entering));
        listing.lists.values_mut().for_each(|list| renumber(list, &stages));
        return Some((listing, is_in_doubt));
    }
    let (mut listing, is_in_doubt) = read_lists(note).or_else(|| read_members(note))?;
    for list in listing.lists.values_mut() {
        let gone = list.steps.iter().filter(|(id, step)| step.stage() < Stage::Retired && revoked(**id));
        Vec::from_iter(gone.map(|(id, _)| *id)).into_iter().for_each(|id| list.set(id, Stage::Retired));
    }
    Some((listing, is_in_doubt))
}

/// For a list whose plants went round these stages.
fn renumber(list: &mut List, stages: &[Stage]) {
    let round = stages.len() as u32;
    list.steps.values_mut().for_each(|it| *it = Step::new(it.number / round, stages[(it.number % round) as usize]));
}

/// The note of peer protocol 4 has three stages, and does not say which plants a forced list forced out.
fn read_lists(note: &[u8]) -> Option<(Listing, bool)> {
    let (mut listing, is_in_doubt) = <(Listing, bool)>::from_cbor(note).ok()?;
    for list in listing.lists.values_mut() {
        let stages =
            [Stage::Joining, Stage::Counting, if list.replaces.is_empty() { Stage::Retired } else { Stage::ForcedOut }];
        renumber(list, &stages);
    }
    Some((listing, is_in_doubt))
}

fn read_members(note: &[u8]) -> Option<(Listing, bool)> {
    let member = |FirstMember { id, name, turns }| Member { id, name, turns, is_joining: false, is_agreed: false };
    let first = || Some(Vec::<FirstMember>::from_cbor(note).ok()?.into_iter().map(member).collect());
    let third = Note::from_cbor(note).ok().map(|note| (note.members, note.has_forgotten));
    let (members, is_in_doubt): (Vec<Member>, _) = third.or_else(|| Some((first()?, false)))?;
    let is_forced_out = |it: &Member| it.turns % 2 == 1 && !it.is_agreed;
    let stage = |it: &Member| match it {
        _ if it.turns % 2 == 1 && it.is_agreed => Stage::Retired,
        Member { is_joining: true, .. } => Stage::Joining,
        _ => Stage::Counting,
    };
    let steps = members.iter().map(|it| (it.id, Step::new(it.turns / 2, stage(it)))).collect();
    let (list, least) = (List { steps, ..List::default() }, members.iter().map(|it| it.id).min()?);
    let (origin, mut listing) = (origin_of([least].into_iter()), Listing::default());
    if let forced @ [_, ..] = &Vec::from_iter(members.iter().filter(|it| is_forced_out(it)).map(|it| it.id))[..] {
        let mut without = List { replaces: [origin].into(), ..list.clone() };
        forced.iter().for_each(|id| without.set(*id, Stage::ForcedOut));
        listing.lists.insert(origin_of(forced.iter().copied().chain([least])), without);
    }
    listing.lists.insert(origin, list);
    listing.names.extend(members.into_iter().map(|it| (it.id, it.name)));
    Some((listing, is_in_doubt))
}
