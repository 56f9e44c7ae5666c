use super::*;
use crate::cbor::Codec;
use crate::{Basis, EffectId, EntryId, Height, OrderId, PhotoId, PlanId, Position, SealNumber};

fn decimal(text: &str) -> Decimal {
    text.parse().unwrap()
}

fn patch(body: Body<'static>) -> Entry<'static> {
    Entry::Patch(Patch { by: Some("ana"), ..Patch::new(Time::from_unix_ms(1_800_000_000_000).unwrap(), body) })
}

fn measure() -> Measure<'static> {
    Measure { characteristic: "C17", value: Some(decimal("12.7010")), gauge: Some("G-3"), ..Measure::default() }
}

fn order(steps: Vec<(Action, Outcome)>) -> (Submission, Receipt) {
    let (actions, outcomes): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
    let steps = actions.into_iter().map(Step::new).collect();
    let at = Time::from_unix_ms(1_800_000_000_000).unwrap();
    (
        Submission { key: "co-7731".into(), by: "quality-4".into(), steps, share: None },
        Receipt {
            at,
            token: "default".into(),
            root: None,
            outcomes,
            named: Vec::new(),
            rejection: None,
            allow_stale: false,
            stamps: Vec::new(),
        },
    )
}

fn hold() -> (Submission, Receipt) {
    let action = Action::Hold { reference: "H-12".into(), text: "gauge G-3 out of calibration".into() };
    order(vec![(action, Outcome::Held { ended: Vec::new() })])
}

fn entries((submission, receipt): (Submission, Receipt)) -> Vec<Entry<'static>> {
    vec![Entry::Submission(Box::new(submission)), Entry::Receipt(Box::new(receipt))]
}

fn bytes(entries: &[Entry<'_>]) -> Vec<u8> {
    entries.iter().flat_map(Entry::to_cbor).collect()
}

/// Runs that hold every kind of entry, step and outcome between them.
fn runs() -> Vec<Vec<Entry<'static>>> {
    let attachment =
        Some(Attachment { name: "a.jpg", media_type: "image/jpeg", photo: PhotoId([7; 32]), length_bytes: 9 });
    let wide = Some(decimal("-12.70000000000000000000001"));
    let patches = [
        Body::Measure(measure()),
        Body::Measure(Measure { verdict: Some(Verdict::Fail), sample: Some("2"), lower: wide, ..measure() }),
        Body::Flag(Flag { code: "burr", text: "é", reference: Some("N-1"), attachment, ..Flag::default() }),
        Body::Note { text: "", attachment: None },
        Body::Tag { tag: "t" },
        Body::Untag { tag: "t", adds: vec![EntryId([1; 32]), EntryId([2; 32])] },
        Body::Count { counter: "cycles", delta: -300 },
        Body::Correct(Correction {
            target: EntryId([3; 32]),
            text: "typo",
            value: None,
            verdict: Some(Verdict::Pass),
            number: 0,
        }),
    ];
    let ids = || vec![EffectId([4; 32]), EffectId([5; 32])];
    let every_step = order(vec![
        (
            Action::Revise { revision: "B".into(), plan: PlanId([6; 32]), needs: None },
            Outcome::Revised { replaces: ids(), ends: ids() },
        ),
        (Action::Lift { hold: "H-1".into() }, Outcome::Lifted { hold: EffectId([4; 32]) }),
        (
            Action::Dispose { finding: "N-1".into(), verdict: Disposition::Repair, text: None },
            Outcome::Disposed { finding: EntryId([1; 32]), replaces: ids(), ends: Vec::new() },
        ),
        (Action::Void { what: Voided::Gauge("G-3".into()), text: "t".into() }, Outcome::Voided),
        (Action::Void { what: Voided::Measurements(vec![EntryId([1; 32])]), text: "t".into() }, Outcome::Voided),
        (
            Action::Release { certificate: None },
            Outcome::Released { replaces: ids(), revisions: ids(), covers: ids(), changes: 2 },
        ),
        (Action::Remove { assembly: "A".into() }, Outcome::Moved { replaces: ids(), ends: Vec::new() }),
    ]);
    let (mut shared, mut rejected) = order(vec![(Action::Install { assembly: "A".into() }, Outcome::Voided)]);
    let basis: Basis = [Position { height: Height(3), id: EntryId([8; 32]) }].into_iter().collect();
    shared.steps[0] = Step { part: Some("P".into()), expect: Some(basis.clone()), ..shared.steps[0].clone() };
    shared.share = Some(Share { order: OrderId([9; 32]), indexes: vec![4] });
    rejected.outcomes.clear();
    rejected.root = Some(SealNumber(2));
    rejected.named = vec![Named { part: "P".into(), basis, written: true }];
    let blocked_by = vec![Blocker::Id([1; 32]), Blocker::Name("P".into())];
    rejected.rejection = Some(Rejection { step: 4, reason: Reason::Scrapped, count: 2, blocked_by });
    let mut with_fields = hold().0;
    with_fields.steps[0].fields = fields();
    vec![
        patches.map(patch).into(),
        entries(hold()),
        entries(every_step),
        entries((shared, rejected)),
        vec![Entry::Join],
        of_schema_4(),
        entries((with_fields, hold().1)),
    ]
}

fn fields() -> Fields {
    Fields::new([("lot", "L-7"), ("heat", "é"), ("blank", " ")]).unwrap()
}

/// Each has something that schema 1 lacks.
fn of_schema_4() -> Vec<Entry<'static>> {
    let (at, fields) = (Time::from_unix_ms(1 << 32).unwrap(), Box::leak(Box::new(fields())).borrowed());
    let tied = |tie, further_count| Body::Measure(Measure { tie, further_count, ..measure() });
    let fix = Correction { target: EntryId([3; 32]), text: "", value: None, verdict: Some(Verdict::Pass), number: 7 };
    let patches = [
        Patch { fields, ..Patch::new(at, tied(None, 0)) },
        Patch { fields, source: Some("row 7"), ..Patch::new(at, tied(Some(Tie::Value { back: 2 }), 1)) },
        Patch::new(at, tied(Some(Tie::Gauge { ahead: 1 }), 0)),
        Patch::new(at, tied(None, 3)),
        Patch::new(at, Body::Correct(fix)),
        Patch { row_mark: limits::MAX_ROW_MARK, ..Patch::new(at, tied(None, 0)) },
        Patch { row_mark: 1, ..Patch::new(at, Body::Tag { tag: "t" }) },
        Patch { fields, ..Patch::new(at, Body::Tag { tag: "t" }) },
    ];
    patches.map(Entry::Patch).into()
}

fn decode_all(bytes: &[u8]) -> Vec<Entry<'_>> {
    let mut r = Reader::new(bytes);
    std::iter::from_fn(|| (!r.is_done()).then(|| Entry::decode(&mut r).unwrap())).collect()
}

#[test]
fn every_kind_survives_a_round_trip() {
    for run in runs() {
        assert_eq!(decode_all(&bytes(&run)), run);
        assert_eq!(scan(&bytes(&run)).unwrap().count as usize, run.len());
    }
}

#[test]
fn the_documented_examples_keep_their_bytes() {
    let measurement = patch(Body::Measure(measure())).to_cbor();
    assert_eq!(hex::encode(measurement), "86001b000001a3185c500063616e616343313782041a0001f02263472d33");
    assert_eq!(bytes(&entries(hold())).len(), 81);
}

#[test]
fn a_summary_lists_what_a_run_needs() {
    let summaries: Vec<_> = runs().iter().map(|run| scan(&bytes(run)).unwrap()).collect();
    assert_eq!((summaries[0].law, &summaries[0].photos), (Law::Merge, &vec![(PhotoId([7; 32]), 9)]));
    assert_eq!((summaries[1].law, summaries[1].key), (Law::Ordered, Some(key_id("co-7731"))));
    assert_eq!(summaries[2].plans, [PlanId([6; 32])]);
    assert_eq!(summaries[3].named[0].0, "P");
}

#[test]
fn bytes_that_scan_are_the_one_encoding_of_their_entries() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut accepted = 0;
    for original in runs().iter().map(|run| bytes(run)) {
        for _ in 0..20_000 {
            let mut changed = original.clone();
            let at = rng.usize(..changed.len());
            match rng.u8(..4) {
                0 => changed[at] = rng.u8(..),
                1 => changed[at] = changed[at].wrapping_add(1),
                2 => changed.insert(at, 0xf6),
                _ => _ = changed.remove(at),
            }
            if scan(&changed).is_ok() {
                accepted += 1;
                assert_eq!(bytes(&decode_all(&changed)), changed);
            }
        }
    }
    assert!(accepted > 1000);
}

#[test]
fn skimming_recognises_nothing_that_decoding_refuses() {
    let limits = Measure { lower: Some(decimal("-0.24")), upper: Some(decimal("42949672.96")), ..measure() };
    let full = Measure { unit: Some("µm"), verdict: Some(Verdict::Pass), sample: Some("fifteen bytes.."), ..limits };
    let source = Some("a file with a long name.csv, row 7");
    let sparse = Measure { value: Some(decimal("256")), gauge: None, ..measure() };
    for (measure, source) in [(measure(), None), (limits, None), (full, source), (sparse, None), (sparse, source)] {
        let at = Time::from_unix_ms(1 << 32).unwrap();
        let one = Entry::Patch(Patch { by: measure.gauge, source, ..Patch::new(at, Body::Measure(measure)) }).to_cbor();
        let original = [&one[..], &[0xf6; 2], &one].concat();
        assert_eq!(skim::measurement(&original), Some(&original[one.len()..]));
        for (at, byte) in (0..one.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut changed = original.clone();
            changed[at] = byte;
            for changed in [&changed[..], &changed[..one.len()], &changed[..=at]] {
                if let Some(rest) = skim::measurement(changed) {
                    let mut r = Reader::new(changed);
                    assert!(Entry::decode(&mut r).is_ok() && r.rest() == rest, "byte {at} as {byte:#x}");
                }
            }
        }
    }
}

#[test]
fn nor_does_skimming_a_measurement_of_schema_4() {
    let known = fields();
    let near = Fields::new([
        ("aa", "x"),
        ("ab", "a text of over twenty-four bytes, in three chunks"),
        ("b", &format!("x{:30}", "")),
    ]);
    let (near, Entry::Patch(first)) = (near.unwrap(), of_schema_4().remove(0)) else { unreachable!() };
    let marked =
        [1 << 32, 1 << 62].map(|row_mark| Entry::Patch(Patch { fields: near.borrowed(), row_mark, ..first.clone() }));
    for original in of_schema_4()[..4].iter().chain(&marked).map(Entry::to_cbor) {
        assert_eq!(skim::longer_measurement(&original, &mut &[][..]), Some(&[][..]));
        for (at, byte) in (0..original.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut changed = [&original[..], &[0xf6, 1]].concat();
            changed[at] = byte;
            for mut known in [&[][..], known.as_bytes()] {
                if let Some(rest) = skim::longer_measurement(&changed, &mut known) {
                    let mut r = Reader::new(&changed);
                    assert!(Entry::decode(&mut r).is_ok() && r.rest() == rest, "byte {at} as {byte:#x}");
                }
            }
        }
    }
}

#[test]
fn earlier_schemas_have_no_fields_ties_or_numbers() {
    let order = runs().pop().unwrap();
    for run in of_schema_4().into_iter().map(|patch| vec![patch]).chain([order]) {
        assert!(scan_in(3, &bytes(&run)).unwrap_err().expected.ends_with("of the run's schema"), "{run:?}");
    }
}

#[test]
fn fields_have_one_encoding_and_limits() {
    assert_eq!(Vec::from_iter(fields().iter()), [("heat", "é"), ("lot", "L-7")]);
    assert_eq!(Fields::new([("a", "1"), ("a", "")]), Err(BadFields::Repeated("a".into())));
    let (name, text) = ("n".repeat(limits::MAX_FIELD_NAME_BYTES), "t".repeat(limits::MAX_FIELD_TEXT_BYTES));
    let names = Vec::from_iter((0..=limits::MAX_FIELDS).map(|number| format!("{number:02}")));
    let many = |count: usize| names[..count].iter().flat_map(|name| [name.as_str(), "t"]).collect();
    let (long_name, long_text) = (format!("{name}n"), format!("{text}t"));
    for (flat, is_valid) in [
        (vec![&*name, &*text], true),
        (many(limits::MAX_FIELDS), true),
        (many(limits::MAX_FIELDS + 1), false),
        (vec![&long_name, "t"], false),
        (vec!["n", &long_text], false),
        (vec!["", "t"], false),
        (vec!["n", " "], false),
        (vec!["b", "t", "a", "t"], false),
        (vec!["a", "t", "b"], false),
        (vec![], false),
    ] {
        let bytes = Vec::from_iter(flat.iter().map(ToString::to_string)).to_cbor();
        assert_eq!(FieldsRef::read(&mut Reader::new(&bytes)).is_ok(), is_valid, "{flat:?}");
        let made = Fields::new(flat.as_chunks().0.iter().map(|[name, text]| (*name, *text)));
        assert_eq!(made.is_ok_and(|made| made.as_bytes() == bytes), is_valid, "{flat:?}");
    }
}

#[test]
fn runs_of_the_wrong_shape_are_refused() {
    let [submission, receipt] = entries(hold()).try_into().unwrap();
    let tag = patch(Body::Tag { tag: "t" });
    let mut unanswered = hold();
    unanswered.1.outcomes = vec![Outcome::Voided];
    let long = "x".repeat(limits::MAX_NAME_BYTES + 1).leak();
    for run in [
        vec![],
        vec![submission.clone()],
        vec![receipt.clone()],
        vec![submission, receipt, Entry::Join],
        vec![Entry::Join, Entry::Join],
        vec![tag.clone(), Entry::Join],
        vec![Entry::Join, tag],
        entries(unanswered),
        vec![patch(Body::Tag { tag: long })],
        vec![patch(Body::Measure(Measure { value: None, ..measure() }))],
    ] {
        assert!(scan(&bytes(&run)).is_err(), "{run:?}");
    }
    let mut padded = patch(Body::Measure(measure())).to_cbor();
    padded[0] += 1;
    padded.push(0xf6);
    assert_eq!(scan(&padded).unwrap_err().expected, "a record that does not end in null");
}

#[test]
fn decimals_keep_their_digits_and_compare_exactly() {
    let (tiny, huge) = (format!("0.{}1", "0".repeat(63)), "9".repeat(38));
    let ascending =
        [&format!("-{huge}"), "-0.500113", "-0.5", "0", &tiny, "0.500", "25.399999999999999", "25.4", &huge];
    for (i, a) in ascending.iter().enumerate() {
        assert_eq!(decimal(a).to_string(), *a);
        assert_eq!(Decimal::from_cbor(&decimal(a).to_cbor()), Ok(decimal(a)));
        for (j, b) in ascending.iter().enumerate() {
            assert_eq!(decimal(a).compare(decimal(b)), i.cmp(&j), "{a} against {b}");
        }
    }
    assert!(decimal("0.5").compare(decimal("0.50")).is_eq() && decimal("0.5") < decimal("0.50"));
    for bad in ["", "-", "1.", ".5", "1e3", "1,5", " 1", "1.2.3", "--1", "NaN", "١"] {
        assert_eq!(bad.parse::<Decimal>(), Err(BadDecimal::Form), "{bad:?}");
    }
    for long in [format!("{huge}9"), format!("{tiny}0")] {
        assert_eq!(long.parse::<Decimal>(), Err(BadDecimal::TooLong));
    }
}

#[test]
fn a_plan_has_one_id_and_sound_limits() {
    let line = |name: &str, upper| Characteristic {
        name: name.into(),
        required: true,
        lower: Some(decimal("1.0")),
        upper: Some(decimal(upper)),
        ..Characteristic::default()
    };
    let plan = Plan::new(vec![line("b", "2"), line("a", "1")]).unwrap();
    assert_eq!(plan.id(), Plan::new(vec![line("a", "1"), line("b", "2")]).unwrap().id());
    let lines = vec![Characteristic { fields: fields(), demands: fields(), ..line("a", "1") }];
    for plan in [plan.clone().demanding(fields()), Plan::new(lines).unwrap(), plan] {
        assert_eq!(Plan::from_cbor(&plan.to_cbor()), Ok(plan));
    }
    assert_eq!(Plan::new(vec![line("a", "2"), line("a", "3")]), Err(BadPlan::Repeated("a".into())));
    assert!(Plan::from_cbor(&vec![line("a", "0.99")].to_cbor()).is_err());
    assert!(Plan::from_cbor(&vec![line("b", "2"), line("a", "2")].to_cbor()).is_err());
}

#[test]
fn a_usual_order_is_skimmed_to_just_what_decoding_gives_whichever_byte_changes() {
    let [Entry::Submission(every), Entry::Receipt(receipt)] = &runs()[2][..] else { panic!() };
    let steps = every.steps.iter().map(|step| step.action.clone()).zip(receipt.outcomes.clone());
    let mut orders =
        Vec::from_iter(steps.filter(|(it, _)| !["void", "remove"].contains(&it.kind())).map(|it| order(vec![it])));
    let (mut rejected, mut explained) = (orders[3].clone(), orders[2].clone());
    let blocked_by =
        vec![Blocker::Id([1; 32]), Blocker::Id([2; 32]), Blocker::Name("é".into()), Blocker::Name("ü".into())];
    rejected.0.steps[0].action = Action::Release { certificate: Some("C-1".into()) };
    let rejection = Some(Rejection { step: 0, reason: Reason::Cycle, count: 9, blocked_by });
    rejected.1 =
        Receipt { outcomes: Vec::new(), root: Some(SealNumber(2)), rejection, allow_stale: true, ..rejected.1 };
    explained.0.steps[0].action =
        Action::Dispose { finding: "N".into(), verdict: Disposition::Scrap, text: Some("t".into()) };
    orders.extend([hold(), rejected, explained]);
    for original in orders.into_iter().map(|order| bytes(&entries(order))) {
        assert!(usual_order::summary(4, &original).is_some());
        for (at, byte) in (0..original.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut changed = original.clone();
            changed[at] = byte;
            for (schema, changed) in [(1, &changed[..]), (4, &changed[..]), (4, &changed[..=at])] {
                let Some(summary) = usual_order::summary(schema, changed) else { continue };
                assert_eq!(Ok(summary), scan::scan_any(schema, changed, Known::default()), "byte {at} as {byte:#x}");
                let Entry::Submission(submission) = &decode_all(changed)[0] else { panic!() };
                assert_eq!(usual_order_id(changed, b"\x61P"), Some(submission.order_id("P")));
            }
        }
    }
}
