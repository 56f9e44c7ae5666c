//! The format's values. Each has one encoding, so whatever decodes must encode to the same bytes.

use crate::fixtures::*;
use std::sync::{Arc, LazyLock};
use twinlaw_audit::Sighting;
use twinlaw_history::cbor::{Codec, Reader};
use twinlaw_history::entry::{Decimal, Entry, Plan};
use twinlaw_history::*;
use twinlaw_laws::testing::History;
use twinlaw_store::Missing;

pub fn decoded<T: Codec>(input: &[u8]) -> Option<T> {
    let value = T::from_cbor(input).ok()?;
    assert_eq!(value.to_cbor(), input, "two encodings of one {}", std::any::type_name::<T>());
    let mut reader = Reader::new(input);
    assert!(reader.skip().is_ok() && reader.is_done(), "skipping a value must end where decoding it does");
    Some(value)
}

pub fn cbor(input: &[u8]) -> Option<()> {
    macro_rules! any_of {
        ($($type:ty),*) => { [$(decoded::<$type>(input).is_some()),*].contains(&true).then_some(()) };
    }
    let _ = Reader::new(input).skip();
    any_of!(
        Vec<(Option<i64>, bool)>,
        Vec<String>,
        Basis,
        Decimal,
        Plan,
        Proof,
        Witness,
        Decree,
        Sighting,
        Missing,
        Prefix
    )
}

pub fn cbor_seeds() -> Vec<Vec<u8>> {
    let mut seeds = vec![vec![(Some(i64::MIN), true), (None, false)].to_cbor(), vec!["é".to_owned()].to_cbor()];
    seeds.extend(["-12.7010".parse::<Decimal>().unwrap().to_cbor(), Missing::Enrolment(ROOT.id()).to_cbor()]);
    for item in [items(&plant()), items(&tablet())].concat() {
        match item {
            Item::Foreign { run, proof } => {
                seeds.extend([run.header().parents.to_cbor()].into_iter().chain(proof.map(|proof| proof.to_cbor())))
            }
            Item::Plan(plan) => seeds.push(plan.to_vec()),
            Item::Witness(witness) => seeds.push(witness.to_cbor()),
            Item::Decree(decree) => seeds.push(decree.to_cbor()),
            _ => {}
        }
    }
    seeds
}

/// The quick scan that admits a run must agree with the decoder that later reads it, and any run must replay.
pub fn run(input: &[u8]) -> Option<()> {
    static PLAN: LazyLock<Arc<Plan>> = LazyLock::new(|| {
        let order = twinlaw_laws::Order::parse(orders()[0].as_bytes()).unwrap();
        order.plans().next().unwrap().1.clone()
    });
    if let Ok(entry) = Entry::decode(&mut Reader::new(input)) {
        assert!(input.starts_with(&entry.to_cbor()), "two encodings of one entry");
    }
    let run = Run::parse(TABLETS[0].id(), input.to_vec().into()).ok()?;
    assert_eq!(rebuilt(&run, run.header()).bytes(), input, "two encodings of one run");
    assert_eq!(run.entries().last().unwrap().0, run.last());
    let run = rebuilt(&run, &Header { parents: Basis::default(), ..run.header().clone() }).finish().unwrap();
    let lane: Lane = [Arc::new(run)].into_iter().collect();
    let state = twinlaw_laws::replay(&lane, &|_: &PlanId| Some(PLAN.clone())).unwrap();
    let (reading, trail) = (twinlaw_laws::reading(&state, "P", &lane.heads()), twinlaw_laws::trail(&lane));
    crate::text::check_output_and_form(&reading, &trail, &state.counting_values());
    Some(())
}

/// The same entries under another header.
pub fn rebuilt(run: &Run, header: &Header) -> RunBuilder {
    let mut builder = RunBuilder::in_schema(run.schema(), run.writer(), header);
    run.decoded().for_each(|(entry, _)| _ = builder.push(&entry));
    builder
}

pub fn run_seeds() -> Vec<Vec<u8>> {
    let random = History::rich(1, 200).whole.log.into_iter().map(|run| run.bytes().to_vec());
    items(&plant())
        .iter()
        .filter_map(Item::run)
        .map(|run| run.bytes().to_vec())
        .chain(random)
        .chain(crate::stamps::run_seeds())
        .collect()
}

/// A node's TLS certificate is one of these, and gets these two checks. No key is at hand to sign anything new, so an
/// enrolment that passes must be of a writer that the root really enrolled.
pub fn enrolment(input: &[u8]) -> Option<()> {
    let enrolment = decoded::<Enrolment>(input)?;
    let _ = enrolment.check(enrolment.fleet());
    enrolment.check(ROOT.fleet()).ok()?;
    assert!(ENROLLED.iter().any(|real| real.id() == enrolment.id()), "a forged enrolment passed");
    Some(())
}

static ENROLLED: LazyLock<Vec<Enrolment>> = LazyLock::new(|| {
    let successor = ROOT.enrol_with_secret(SecretKey::from_seed([8; 32]), "successor", Role::Root).unwrap();
    let late = successor.enrol(SecretKey::from_seed([9; 32]).public(), "late", Role::Tablet).unwrap();
    writers().into_iter().chain([&successor]).map(|writer| writer.enrolment().clone()).chain([late]).collect()
});

pub fn enrolment_seeds() -> Vec<Vec<u8>> {
    ENROLLED.iter().map(Codec::to_cbor).collect()
}
