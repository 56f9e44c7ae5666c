use crate::fixtures::*;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::Entry;
use twinlaw_history::*;

const WRITER: WriterId = WriterId([9; 32]);

fn at(height: u64, id: u8) -> Position {
    Position { height: Height(height), id: EntryId([id; 32]) }
}

#[test]
fn an_entrys_id_hashes_the_writer_and_the_run_through_it() {
    let header = Header { seen: vec![EffectId([3; 32])], ..header(&[at(30, 1), at(2, 2)]) };
    let [one, two, three] = [1, 2, 3].map(|byte| format!("5820{}", hex::encode([byte; 32])));
    let expected = format!("85 01 64534e2d31 480707070707070707 82 8202{two} 82181e{one} 81{three}");
    let mut bytes = hex::decode(expected.replace(' ', "")).unwrap();
    let mut builder = RunBuilder::new(WRITER, &header);
    let mut positions = Vec::new();
    for (text, height) in ["a", "b", "b"].into_iter().zip(31..) {
        bytes.extend(note(text).to_cbor());
        positions.push(Position { height: Height(height), id: EntryId(sha256(&[b"tl1e", &WRITER.0, &bytes])) });
        assert_eq!(Some(&builder.push(&note(text))), positions.last());
    }
    let run = builder.finish().unwrap();
    assert_eq!((&run.bytes()[..], run.header(), run.last()), (&bytes[..], &header, positions[2]));
    assert_eq!(run.entries().map(|(position, _)| position).collect::<Vec<_>>(), positions);
    for (position, count) in positions.into_iter().zip(1..) {
        assert_eq!(run.count_through(position), Some(count));
        assert_eq!(run.prefix(count).unwrap().last(), position);
        for height in [1, position.height.0 - 1, position.height.0 + 1, 1 << 39] {
            assert_eq!(run.count_through(Position { height: Height(height), ..position }), None);
        }
    }
}

#[test]
fn a_clones_equal_patches_get_other_ids() {
    let clone = run_of(WRITER, &Header { nonce: [8; 8], ..header(&[]) }, &[note("a")]).unwrap();
    let original = notes(WRITER, &[], &["a"]);
    assert_ne!(clone.last(), original.last());
    assert_eq!(clone.shared_entries(&original), 0);
    assert_eq!(notes(WriterId([1; 32]), &[], &["a"]).shared_entries(&original), 0);
}

#[test]
fn each_limit_of_a_run_is_exact() {
    let is_valid = |header: Header, entries: &[Entry<'_>]| run_of(WRITER, &header, entries).is_ok();
    for (past, valid) in [(0, true), (1, false)] {
        let parents: Vec<_> = (1..=16_384 + past).map(|height| at(height as u64, 1)).collect();
        assert_eq!(is_valid(header(&parents), &[note("")]), valid);
        assert_eq!(is_valid(Header { part: "p".repeat(1024 + past), ..header(&[]) }, &[note("")]), valid);
        assert_eq!(is_valid(Header { part: "p".repeat(1 - past), ..header(&[]) }, &[note("")]), valid);
        assert_eq!(is_valid(header(&[]), &vec![note(""); 65_535 + past]), valid);
        assert_eq!(is_valid(header(&[]), &vec![note(""); 1 - past]), valid);
        assert_eq!(is_valid(header(&[at((1 << 40) - 2, 1)]), &vec![note(""); 1 + past]), valid);

        let long = "x".repeat(1 << 20);
        let mut entries = vec![note(&long); 7];
        let room = (8 << 20) - run_of(WRITER, &header(&[]), &entries).unwrap().bytes().len();
        entries.push(note(&long[..room - (note(&long).to_cbor().len() - long.len()) + past]));
        assert_eq!(is_valid(header(&[]), &entries), valid);
    }
}

#[test]
fn malformed_runs_are_refused_with_their_cause() {
    let cause = |header: Header, entries: &[Entry<'_>]| run_of(WRITER, &header, entries).unwrap_err().to_string();
    let seen_twice = Header { seen: vec![EffectId([1; 32]); 2], ..header(&[]) };
    assert!(cause(seen_twice, &[note("")]).contains("ascending effects"));
    assert!(cause(header(&[at(0, 1)]), &[note("")]).contains("a number from 1"));
    assert!(cause(header(&[]), &[note(""), Entry::Join]).contains("kind of patch"));
    assert!(cause(header(&[]), &[Entry::Join, Entry::Join]).contains("the end"));

    // A later schema may have another shape, and must still be named as the cause.
    let later = Run::parse(WRITER, cbor(|w| _ = w.array(2).uint(7).null()).into());
    assert_eq!(later.unwrap_err(), Invalid::UnknownSchema(7));
}

#[test]
fn a_basis_has_one_encoding_and_one_text() {
    let basis: Basis = [at(2, 1), at(1, 9), at(2, 1)].into_iter().collect();
    assert_eq!(basis.positions(), [at(1, 9), at(2, 1)]);
    assert_eq!(basis.to_string().parse(), Ok(basis.clone()));
    assert_eq!(basis.hash().0, sha256(&[b"tl1h", &basis.to_cbor()]));
    assert!(Basis::from_cbor(&vec![at(2, 1), at(1, 9)].to_cbor()).is_err());
    assert!(Basis::from_cbor(&vec![at(2, 1), at(2, 1)].to_cbor()).is_err());
    assert_eq!("gA".parse(), Ok(Basis::default()));
    assert!(["gB", "gA==", "", "gAA"].iter().all(|text| text.parse::<Basis>().is_err()));
}

#[test]
fn schema_2_is_for_orders_and_only_it_has_the_new_steps_and_fields() {
    use twinlaw_history::entry::{
        Action, Outcome, Reason, RecallEnd, Receipt, Rejection, Step, Submission, Suspect, Voided,
    };
    let run = |schema, entries: &[Entry<'_>]| {
        let mut run = RunBuilder::in_schema(schema, WRITER, &header(&[]));
        entries.iter().for_each(|entry| _ = run.push(entry));
        run.finish()
    };
    for entry in [note("a"), Entry::Join] {
        assert_eq!(run(2, &[entry]).unwrap_err(), Invalid::Unknown { what: "schema", version: 2 });
    }
    let (gauge, text, recall) = (|| "G".to_owned(), || "why".to_owned(), EffectId([1; 32]));
    let recalled =
        |end| Action::Void { what: Voided::Recalled { gauge: gauge(), recall, since: None, end }, text: text() };
    let ended = |must_be_seen| recalled(Some(RecallEnd::new(Default::default(), must_be_seen)));
    let order = |action, outcomes, allow_stale, rejection| {
        let steps = vec![Step::new(action)];
        let (at, token) = (Default::default(), "api".into());
        [
            Entry::Submission(Box::new(Submission { key: "k".into(), by: "b".into(), steps, share: None })),
            Entry::Receipt(Box::new(Receipt {
                at,
                token,
                root: None,
                outcomes,
                named: vec![],
                rejection,
                allow_stale,
                stamps: Vec::new(),
            })),
        ]
    };
    let accepted = |action, outcome| order(action, vec![outcome], false, None);
    let no_recall = Rejection { step: 0, reason: Reason::NoSuchRecall, count: 0, blocked_by: vec![] };
    for entries in [
        accepted(Action::Piece { writer: WRITER, runs: vec![EntryId([2; 32])], text: text() }, Outcome::Noted),
        accepted(Action::Clear { suffix: Hash([3; 32]), text: text() }, Outcome::Noted),
        accepted(Action::Recall { of: Suspect::Gauge(gauge()), since: None, text: text() }, Outcome::Noted),
        accepted(
            Action::EndRecall { of: Suspect::Gauge(gauge()), text: text() },
            Outcome::RecallEnded { recalls: vec![recall] },
        ),
        accepted(recalled(None), Outcome::Voided),
        accepted(ended(false), Outcome::Voided),
        order(Action::Lift { hold: text() }, vec![Outcome::Lifted { hold: recall }], true, None),
        order(Action::Lift { hold: text() }, vec![], false, Some(no_recall)),
    ] {
        assert!(run(1, &entries).unwrap_err().to_string().contains("of the run's schema"));
        assert!(run(2, &entries).unwrap().decoded().map(|(entry, _)| entry).eq(entries.clone()));
    }
    let entries = accepted(ended(true), Outcome::Voided);
    assert!(run(2, &entries).unwrap_err().to_string().contains("of the run's schema"));
    assert!(run(3, &entries).unwrap().decoded().map(|(entry, _)| entry).eq(entries.clone()));
    assert!(run(2, &accepted(Action::Piece { writer: WRITER, runs: vec![], text: text() }, Outcome::Noted)).is_err());
}
