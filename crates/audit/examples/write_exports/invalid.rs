//! Exports with one thing wrong each. Unless its name says otherwise, the exporter has signed the wrong thing, so a
//! verifier cannot pass by checking only the statement.

use crate::draft::Draft;
use crate::valid::*;
use crate::world::*;
use twinlaw_history::cbor::{Codec, Writer};
use twinlaw_history::entry::{Entry, Outcome};
use twinlaw_history::*;

type Vectors = Vec<(&'static str, Vec<u8>)>;

pub fn all() -> Vectors {
    [statements(), packs(), runs(), receipts(), sightings()].concat()
}

/// Its runs are the revision, two of measurements, the release, and the late failure.
fn escape() -> Draft {
    escaped().draft(NORTH, &[PART])
}

fn replaced(bytes: &[u8], old: &[u8], new: &[u8]) -> Vec<u8> {
    let at = bytes.windows(old.len()).position(|window| window == old).unwrap();
    [&bytes[..at], new, &bytes[at + old.len()..]].concat()
}

fn statements() -> Vectors {
    let (draft, file) = (escape(), escape().sign());
    let heads = |runs: &[usize]| runs.iter().map(|run| draft.runs[*run].0.last()).collect::<Basis>();
    let revoked = revoked().draft(NORTH, &[PART]);
    let statement_len = 21 + u32::from_be_bytes(revoked.sign()[17..21].try_into().unwrap()) as usize;
    let without_decrees = revoked.with(|draft| draft.sealed.clear());
    vec![
        ("not-an-export", b"{}\n".to_vec()),
        ("later-version", replaced(&file, b"export 1", b"export 2")),
        ("cut-short", file[..file.len() - 1].to_vec()),
        ("statement-changed-after-signing", replaced(&file, b"SN-0012345", b"SN-0012346")),
        (
            "revocation-dropped-after-signing",
            [&revoked.sign()[..statement_len], &without_decrees[statement_len..]].concat(),
        ),
        ("exported-by-the-root", draft.with(|draft| draft.exporter = World::new().identity("root").clone())),
        ("empty-basis", draft.with(|draft| draft.claim.basis = Basis::default())),
        ("basis-not-carried", draft.with(|draft| draft.claim.basis = restored().lane(NORTH, PART).heads())),
        ("part-not-among-the-lanes", draft.with(|draft| draft.claim.part = "another".into())),
        ("lane-stated-twice", draft.with(|draft| draft.claim.lanes.push(draft.claim.lanes[0].clone()))),
        ("head-not-stated", draft.with(|draft| draft.claim.lanes[0].1 = heads(&[3]))),
        ("ancestor-stated-as-a-head", draft.with(|draft| draft.claim.lanes[0].1 = heads(&[0, 3, 4]))),
    ]
}

/// `draft`, with an unsealed pack of one item that no builder would write.
fn with_frame(draft: &Draft, item: &[u8], raw_len: u64, stored: &[u8]) -> Vec<u8> {
    let mut head = Vec::new();
    let mut w = Writer::new(&mut head);
    w.array(3)
        .uint(1)
        .null()
        .array(1)
        .array(4)
        .uint(1)
        .uint(raw_len)
        .uint(stored.len() as u64)
        .put(&merkle::leaf(item));
    let pack = [&(head.len() as u64).to_cbor(), &head, stored].concat();
    draft.sign_over(&[&draft.suffix()[..], &(pack.len() as u32).to_be_bytes(), &pack].concat())
}

pub fn with_item(draft: &Draft, item: &[u8]) -> Vec<u8> {
    with_frame(draft, item, item.len() as u64, item)
}

/// A Zstandard frame that holds `start` as it is, and then `zeros` zero bytes, fewer than 8,192.
fn zstandard(start: &[u8], zeros: u32) -> Vec<u8> {
    let block = |size: u32, kind_and_last: u32| (size << 3 | kind_and_last).to_le_bytes()[..3].to_vec();
    [&[0x28, 0xb5, 0x2f, 0xfd, 0, 0x20][..], &block(start.len() as u32, 0), start, &block(zeros, 3), &[0]].concat()
}

/// A photo of 200 zeros, stored as two frames or else as one.
pub fn photo_in_frames(draft: &Draft, two: bool) -> Vec<u8> {
    let start = [0x82, 0x03, 0x58, 200];
    let stored = if two { [zstandard(&start, 100), zstandard(&[], 100)].concat() } else { zstandard(&start, 200) };
    with_frame(draft, &[&start[..], &[0; 200]].concat(), 204, &stored)
}

/// The same photo in one frame with this window descriptor.
pub fn photo_with_window(draft: &Draft, window: u8) -> Vec<u8> {
    let start = [0x82, 0x03, 0x58, 200];
    let mut stored = zstandard(&start, 200);
    stored[5] = window;
    with_frame(draft, &[&start[..], &[0; 200]].concat(), 204, &stored)
}

/// The root's second pack is bare, and `change` is made to its bytes.
pub fn with_bare_pack(change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut draft = revoked().draft(NORTH, &[PART]);
    let (first, mut bare) = (draft.sealed.remove(0), draft.sealed.remove(0).bytes().to_vec());
    assert_eq!(bare[0], 0);
    change(&mut bare);
    let mut suffix = Vec::new();
    first.append_to(&mut suffix);
    draft.sign_over(&[suffix, (bare.len() as u32).to_be_bytes().into(), bare, draft.suffix()].concat())
}

fn packs() -> Vectors {
    let (world, draft, revoked) = (escaped(), escape(), revoked().draft(NORTH, &[PART]));
    let stranger = Identity::found(SecretKey::from_seed([200; 32])).enrolment().clone();
    let first_pack = |name, items: Vec<Item>| seal_suffix(world.identity(name), None, items, false).unwrap();
    let no_enrolment = PackBuilder::default().seal(world.identity("root"), None, false).unwrap();
    vec![
        ("long-form-length", with_item(&draft, &[0x82, 0x03, 0x58, 0x01, 0x00])),
        ("unknown-item", with_item(&draft, &[0x82, 0x08, 0x40])),
        ("frame-with-another-hash", with_frame(&draft, &[0x82, 0x03, 0x41, 1], 4, &[0x82, 0x03, 0x41, 2])),
        ("frame-larger-than-declared", with_frame(&draft, &[], 100, &zstandard(&[], 8_000))),
        ("frame-past-the-limit", with_frame(&draft, &[], (64 << 20) + 1, &zstandard(&[], 8_000))),
        ("two-zstandard-frames", photo_in_frames(&draft, true)),
        ("window-past-the-limit", photo_with_window(&draft, 0x89)),
        ("bare-pack-with-another-item", with_bare_pack(|pack| pack.extend([0x82, 0x07, 0x82, 0x01, 0x01]))),
        ("bare-pack-without-items", with_bare_pack(|pack| pack.truncate(130))),
        ("unsealed-decree", draft.with(|draft| draft.others.push(Item::Decree(Decree::Schema(1))))),
        ("enrolment-of-another-fleet", draft.with(|draft| draft.others.push(Item::Enrolment(stranger)))),
        ("enrolment-dropped", draft.with(|draft| draft.others.retain(|item| !is_of(&world, BO)(item)))),
        ("plan-dropped", draft.with(|draft| draft.others.retain(|item| !matches!(item, Item::Plan(_))))),
        ("sealed-pack-of-a-plant", draft.with(|draft| draft.sealed = first_pack(NORTH, vec![]))),
        ("first-pack-without-its-enrolment", draft.with(|draft| draft.sealed = vec![no_enrolment])),
        (
            "gap-in-the-roots-chain",
            revoked.with(|draft| {
                draft.sealed.remove(0);
                draft.others.push(Item::Enrolment(world.identity("root").enrolment().clone()));
            }),
        ),
        ("roots-chain-cut-at-more", revoked.with(|draft| _ = draft.sealed.remove(1))),
    ]
}

fn runs() -> Vectors {
    let (mut world, proven, vouched) = (escaped(), escape(), escape().vouched(&[]));
    let rewrite = |draft: &mut Draft, change: fn(&mut Vec<Entry<'_>>)| {
        let old = draft.runs[1].0.clone();
        let (mut entries, mut run) =
            (old.decoded().map(|(entry, _)| entry).collect(), RunBuilder::new(old.writer(), old.header()));
        change(&mut entries);
        entries.iter().for_each(|entry| _ = run.push(entry));
        draft.runs[1].0 = run.finish().unwrap();
    };
    let raw_run = |old: &[u8], new: &[u8]| {
        let (run, mut item) = (&proven.runs[4].0, Vec::new());
        Writer::new(&mut item).array(4).uint(1).put(&run.writer()).bytes(&replaced(run.bytes(), old, new)).null();
        with_item(&proven, &item)
    };
    // A run in the first tablet's name that none of its proven runs descends from.
    let side_branch = world.run(ANA, PART, &[measure("C17", "12.700")]);
    let mut false_height = RunBuilder::new(
        world.identity(BO).id(),
        &Header {
            parents: Basis::from_iter([Position { height: Height(9), ..proven.runs[4].0.last() }]),
            ..side_branch.header().clone()
        },
    );
    false_height.push(&side_branch.decoded().next().unwrap().0);
    let (false_height, by_plant) = (false_height.finish().unwrap(), world.run(SOUTH, PART, &[note("by a plant")]));
    let submission = proven.runs[3].0.entries().next().unwrap().0;
    let on_submission = Header { parents: Basis::from_iter([submission]), ..side_branch.header().clone() };
    let mut on_submission = RunBuilder::new(world.identity(ANA).id(), &on_submission);
    on_submission.push(&side_branch.decoded().next().unwrap().0);
    let elsewhere = world.run(ANA, "another", &[note("elsewhere")]);
    let adding = |run: &Run, sealer: Option<&str>| {
        let proof = sealer.map(|sealer| world.proof_by(sealer, run));
        proven.with(|draft| {
            draft.runs.push((run.clone(), proof));
            let lane: Lane =
                draft.runs.iter().filter(|(run, _)| run.part() == PART).map(|(run, _)| run.clone().into()).collect();
            draft.claim.lanes[0].1 = lane.heads();
        })
    };
    vec![
        ("entry-changed", proven.with(|draft| rewrite(draft, |entries| entries[1] = entries[0].clone()))),
        (
            "entry-changed-in-a-vouched-run",
            vouched.with(|draft| rewrite(draft, |entries| entries[1] = entries[0].clone())),
        ),
        ("entry-dropped", proven.with(|draft| rewrite(draft, |entries| _ = entries.pop()))),
        ("entries-reordered", proven.with(|draft| rewrite(draft, |entries| entries.reverse()))),
        ("run-dropped", proven.with(|draft| _ = draft.runs.remove(1))),
        ("late-failure-dropped", proven.with(|draft| _ = draft.runs.pop())),
        ("runs-reordered", proven.with(|draft| draft.runs.swap(1, 2))),
        ("run-twice", proven.with(|draft| draft.runs.push(draft.runs[4].clone()))),
        ("unknown-schema", raw_run(&[0x85, 0x01], &[0x85, 0x02])),
        ("text-not-utf-8", raw_run(b"C17", b"C\xc0\xb1")),
        ("proof-dropped", proven.with(|draft| draft.runs[4].1 = None)),
        ("proof-with-another-index", proven.with(|draft| draft.runs[4].1.as_mut().unwrap().index = 0)),
        ("seal-with-a-false-signature", proven.with(|draft| draft.runs[4].1.as_mut().unwrap().seal.signature[5] ^= 1)),
        ("forged-side-branch", adding(&side_branch, None)),
        ("proof-by-another-writer", adding(&side_branch, Some(BO))),
        ("false-height", adding(&false_height, Some(BO))),
        ("submission-as-a-parent", adding(&on_submission.finish().unwrap(), Some(ANA))),
        ("patch-by-a-plant", adding(&by_plant, Some(SOUTH))),
        ("lane-not-stated", adding(&elsewhere, Some(ANA))),
        ("vouching-through-the-middle-of-a-run", restored().draft(NORTH, &[PART]).with(|draft| draft.runs[0].1 = None)),
    ]
}

impl World {
    /// A seal by `sealer` whose only leaf is the run's, whoever wrote the run.
    fn proof_by(&self, sealer: &str, run: &Run) -> Proof {
        let mut builder = PackBuilder::default();
        builder.push(&Item::Run(run.clone()));
        let pack = builder.seal(self.identity(sealer), self.nodes[sealer].tip, false).unwrap();
        Proof { seal: pack.seal().unwrap().clone(), index: 0, path: Vec::new() }
    }
}

fn receipts() -> Vectors {
    let forged = |change: &dyn Fn(&mut World, &mut twinlaw_laws::LaneWrite)| {
        let mut world = measured();
        let mut judgement = world.judge(NORTH, "ship-1", &[release(PART)]);
        change(&mut world, &mut judgement.writes[0]);
        world.commit(NORTH, judgement);
        world.draft(NORTH, &[PART]).sign()
    };
    let over_a_failure = |world: &mut World, write: &mut twinlaw_laws::LaneWrite| {
        world.record(BO, PART, &[measure("C17", "12.7420")]);
        world.pass(BO, NORTH);
        write.parents = world.lane(NORTH, PART).heads();
    };
    let without_grounds = |world: &mut World, write: &mut twinlaw_laws::LaneWrite| {
        write.receipt = world.judge(SOUTH, "ship-1", &[release(PART)]).writes.remove(0).receipt;
    };
    let other_ids = |_: &mut World, write: &mut twinlaw_laws::LaneWrite| match &mut write.receipt.outcomes[0] {
        Outcome::Released { revisions, .. } => revisions.clear(),
        _ => unreachable!("the order is a release"),
    };
    vec![
        ("release-over-a-known-failure", forged(&over_a_failure)),
        ("rejection-without-grounds", forged(&without_grounds)),
        ("receipt-with-other-ids", forged(&other_ids)),
    ]
}

fn sightings() -> Vectors {
    let (mut world, draft) = (escaped(), escape());
    let history = Witness::History { hash: Hash::default(), tips: Vec::new(), at_ms: 0 };
    let proof = world.seal(NORTH, vec![Item::Witness(history.clone())], false).unwrap();
    let backdate = |draft: &mut Draft| match &mut draft.sightings[0].witness {
        Witness::Suffix { at_ms, .. } => *at_ms -= 3_600_000,
        Witness::History { .. } => unreachable!("a plant witnesses a tablet's suffix"),
    };
    let other_seal = draft.runs[1].1.clone().unwrap().seal;
    vec![
        ("witness-backdated", draft.with(backdate)),
        ("link-off-the-chain", draft.with(|draft| draft.sightings[0].links[0] = other_seal)),
        ("link-with-a-false-signature", draft.with(|draft| draft.sightings[0].links[0].signature[5] ^= 1)),
        (
            "sighting-of-a-history",
            draft
                .with(|draft| draft.sightings.push(twinlaw_audit::Sighting { witness: history, proof, links: vec![] })),
        ),
    ]
}
