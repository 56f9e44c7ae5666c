//! Stamps, the calls that ask for them, and badges.

use crate::fixtures::*;
use crate::values::decoded;
use serde_json::{Value, json};
use std::sync::LazyLock;
use twinlaw_badge::Badge;
use twinlaw_history::cbor::Codec;
use twinlaw_history::entry::{Disposition, Meaning, Stamp, Time, Unsigned, Warrant};
use twinlaw_history::{EntryId, Run};
use twinlaw_laws::testing::{Person, Site, meaning_of, warrant};
use twinlaw_laws::{Laws, SigningRequest, State, as_text, stamp_json};

static ANA: LazyLock<Person> = LazyLock::new(|| {
    Person::warranted_by(&ROOT, 20, warrant(20, "registry", &["registrar"]))
        .grant(21, warrant(21, "ana", &["inspector"]))
});

static STAMPS: LazyLock<Vec<Stamp>> = LazyLock::new(|| {
    let meanings = [
        Meaning::Release { operation: None },
        Meaning::Release { operation: Some("20".into()) },
        Meaning::Dispose { finding: EntryId([1; 32]), verdict: Disposition::ReworkVerified },
        meaning_of(&revise()),
    ];
    let at = Time::saturating_from_unix_ms(NOW_MS);
    meanings.map(|meaning| ANA.stamp(("P", &State::default()), "inspector", meaning, at)).into()
});

fn revise() -> Value {
    let needs = json!({"release": ["inspector", "inspector@20"], "dispose": ["mrb"], "revise": ["inspector"]});
    json!({"kind": "revise", "part": "P", "revision": "S", "characteristics": [], "needs": needs})
}

/// No key is at hand to sign anything new, so a stamp that is sound must be one of the seeds.
pub fn stamp(input: &[u8]) -> Option<()> {
    let stamp = decoded::<Stamp>(input)?;
    let _ = stamp.check(stamp.says.credential.fleet(), "P");
    stamp.check(ROOT.fleet(), "P").ok()?;
    assert!(STAMPS.contains(&stamp), "a forged stamp passed");
    assert!(stamp.check(ROOT.fleet(), "Q").is_err(), "a stamp passed for another part");
    Some(())
}

pub fn stamp_seeds() -> Vec<Vec<u8>> {
    STAMPS.iter().map(Codec::to_cbor).collect()
}

pub fn request(input: &[u8]) -> Option<()> {
    let SigningRequest { credential, role, operation, order } = SigningRequest::parse(input).ok()?;
    let (state, at) = (State::default(), Time::saturating_from_unix_ms(NOW_MS));
    credential.allows(ROOT.fleet(), &role, at).ok()?;
    operation.as_deref().map(twinlaw_laws::check_role).transpose().ok()?;
    for (part, step) in order.steps() {
        let meaning = state.meaning_of(&step.action, operation.as_deref()).ok()?;
        let says = Unsigned {
            credential: credential.clone(),
            role: role.clone(),
            evidence: state.evidence_for(&meaning),
            meaning,
            at,
        };
        let stamp = decoded::<Stamp>(&says.sign(part, &ANA.key).to_cbor()).expect("an offered stamp is well formed");
        assert!(credential != ANA.credential || stamp.check(ROOT.fleet(), part).is_ok());
    }
    Some(())
}

pub fn request_seeds() -> Vec<Vec<u8>> {
    let steps = [json!({"kind": "release", "part": "P"}), revise()];
    vec![json!({"credential": as_text(&ANA.credential), "role": "inspector", "steps": steps}).to_string().into_bytes()]
}

/// Unlocking is slow by design, so it is left to the unit tests.
pub fn badge(input: &[u8]) -> Option<()> {
    let text = Badge::parse(str::from_utf8(input).ok()?).ok()?.to_string();
    assert_eq!(Badge::parse(&text).unwrap().to_string(), text);
    Some(())
}

pub fn badge_seeds() -> Vec<Vec<u8>> {
    let bare = Badge::new("correct horse").unwrap();
    let warrant = Warrant { key: bare.key(), ..warrant(22, "bo", &["engineer"]) };
    let warranted = bare.clone().with(Person::warranted_by(&ROOT, 22, warrant).credential).unwrap();
    [bare, warranted].map(|badge| badge.to_string().into_bytes()).into()
}

fn order(key: &str, steps: &[Value]) -> String {
    json!({"key": key, "by": "quality", "steps": steps}).to_string()
}

pub fn order_seeds() -> Vec<Vec<u8>> {
    let withdrawal = json!({"kind": "recall", "stamp": ANA.credential.holder().key_text(), "since": "2020-01-01T00:00:00Z", "text": "lost"});
    let grant = json!({"kind": "grant", "credential": as_text(&ANA.credential)});
    [revise(), stamp_json("P", &STAMPS[0]), withdrawal, grant].map(|step| order("stamps", &[step]).into_bytes()).into()
}

/// Each kind of entry of schema 6.
pub fn run_seeds() -> Vec<Vec<u8>> {
    let mut site = Site::new(TABLETS[0].id());
    (site.laws, site.fleet) = (Laws::Six, ROOT.fleet());
    site.record(&String::from_iter(STAMPS.iter().map(|stamp| format!("{}\n", stamp_json("P", stamp)))));
    site.order(&order("grant", &[json!({"kind": "grant", "credential": as_text(&ANA.credential)})]));
    site.order(&order("revise", &[revise(), stamp_json("P", &STAMPS[3]), revise()]));
    site.log.iter().map(|run| Run::bytes(run).to_vec()).collect()
}
