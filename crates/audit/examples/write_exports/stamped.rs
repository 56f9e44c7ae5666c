//! The stories behind the vectors with stamps, and seeded histories of stamps.

use crate::valid::{PART, measure, release};
use crate::world::*;
use serde_json::{Value, json};
use twinlaw_history::entry::{Action, Disposition, Meaning, Stamp, Time, Warrant};
use twinlaw_history::{Formats, Identity, Item, SecretKey};
use twinlaw_laws::testing::{Person, meaning_of, warrant};
use twinlaw_laws::{Laws, Order, RECALLS, Withdrawal, stamp_json};

const OTHER_PART: &str = "PN-48213/SN-0012346";
const RELEASE: Meaning = Meaning::Release { operation: None };

fn revise(part: &str, revision: &str, needs: Value) -> Value {
    let lines = [json!({"characteristic": "C17", "lower": "12.690", "upper": "12.710", "unit": "mm"})];
    json!({"kind": "revise", "part": part, "revision": revision, "characteristics": lines, "needs": needs})
}

fn needs(release: &[&str]) -> Value {
    json!({"release": release, "dispose": ["mrb"], "revise": ["engineer"]})
}

fn dispose(finding: &str, verdict: Disposition) -> (Value, Meaning) {
    let step = json!({"kind": "dispose", "part": PART, "finding": finding, "verdict": verdict.name()});
    (step, Meaning::Dispose { finding: finding.parse().unwrap(), verdict })
}

fn of_operation(operation: &str, value: &str) -> Value {
    let mut patch = measure("C17", value);
    patch["fields"] = json!({"operation": operation});
    patch
}

struct Shop {
    world: World,
    registrar: Person,
    /// An inspector and an engineer.
    a: Person,
    /// An engineer on the review board.
    b: Person,
    /// An inspector, whom the root warranted itself.
    c: Person,
    orders: u32,
}

impl Shop {
    /// Both parts have a passing value, which all nodes know.
    fn new(release: &[&str]) -> Shop {
        let mut world = World::new();
        world.seal("root", vec![Item::Decree(Formats::FINALISED.decree())], false);
        world.laws = Laws::Six;
        let registrar = Person::warranted_by(world.identity("root"), 20, warrant(20, "Registry", &["registrar"]));
        let a = registrar.grant(21, warrant(21, "A", &["inspector", "engineer"]));
        let b = registrar.grant(22, warrant(22, "B", &["engineer", "mrb"]));
        let c = Person::warranted_by(world.identity("root"), 23, warrant(23, "Ç \"the third\"", &["inspector"]));
        let mut shop = Shop { world, registrar, a, b, c, orders: 0 };
        assert!(shop.order(NORTH, &[PART, OTHER_PART].map(|part| revise(part, "A", needs(release)))));
        shop.world.pass(NORTH, ANA);
        [PART, OTHER_PART]
            .into_iter()
            .for_each(|part| _ = shop.world.record(ANA, part, &[of_operation("20", "12.7010")]));
        shop.world.pass(ANA, NORTH);
        [SOUTH, BO].into_iter().for_each(|node| shop.world.pass(NORTH, node));
        shop
    }

    /// Whether it is accepted.
    fn order(&mut self, plant: &str, steps: &[Value]) -> bool {
        self.orders += 1;
        let judgement = self.world.judge(plant, &format!("order-{}", self.orders), steps);
        let is_accepted = judgement.answer.is_accepted();
        self.world.commit(plant, judgement);
        is_accepted
    }

    fn rejects(&mut self, steps: &[Value], reason: &str) {
        assert_eq!(self.world.clone().judge(NORTH, "trial", steps).answer.reason().map(|it| it.name()), Some(reason));
        self.order(NORTH, steps);
    }

    fn stamp_on(&self, (node, part): (&str, &str), person: &Person, role: &str, meaning: Meaning) -> Stamp {
        let state = self.world.state(&self.world.lane(node, part));
        person.stamp((part, &state), role, meaning, Time::saturating_from_unix_ms(self.world.now_ms))
    }

    fn stamp(&self, person: &Person, role: &str, meaning: Meaning) -> Stamp {
        self.stamp_on((NORTH, PART), person, role, meaning)
    }

    /// Records at the first tablet, which syncs before and after. Returns the last patch's id.
    fn record(&mut self, patches: &[Value]) -> String {
        self.world.pass(NORTH, ANA);
        let id = self.world.record(ANA, PART, patches);
        self.world.pass(ANA, NORTH);
        id
    }

    fn give(&mut self, stamp: Stamp) {
        self.record(&[stamp_json(PART, &stamp)]);
    }

    /// Writes the hold of a withdrawal, as a plant's sweep does.
    fn withdraw(&mut self, plant: &str, person: &Person) -> Value {
        let key = person.credential.holder().key;
        self.order(plant, &[json!({"kind": "recall", "stamp": person.credential.holder().key_text(), "text": "lost"})]);
        let (recalls, lot) =
            (self.world.state(&self.world.lane(plant, RECALLS)), Withdrawal { key, since: None }.lot());
        let recall = recalls.recalls().find(|it| it.of.lot() == Some(&lot)).unwrap().id;
        let hold = Action::HoldLot { lot, recall, ended: None, text: "lost".into() };
        let judgement = self.world.decide(plant, &Order::of_a_plant(format!("sweep-{}", self.orders), PART, hold));
        self.world.commit(plant, judgement);
        json!({"kind": "lift", "part": PART, "hold": recall.to_string()})
    }

    fn export(&self) -> Vec<u8> {
        self.world.draft(NORTH, &[PART, OTHER_PART]).sign()
    }
}

fn released() -> Shop {
    let mut shop = Shop::new(&["inspector", "engineer"]);
    shop.rejects(&[release(PART)], "missing-stamp");
    ["inspector", "engineer"].into_iter().for_each(|role| shop.give(shop.stamp(&shop.a, role, RELEASE)));
    shop.rejects(&[release(PART)], "same-person");
    assert!(shop.order(NORTH, &[stamp_json(PART, &shop.stamp(&shop.b, "engineer", RELEASE)), release(PART)]));
    shop
}

/// A later operation's value makes only the final stamp stale.
fn operations() -> Shop {
    let mut shop = Shop::new(&["inspector@20", "inspector"]);
    shop.give(shop.stamp(&shop.c, "inspector", Meaning::Release { operation: Some("20".into()) }));
    shop.give(shop.stamp(&shop.c, "inspector", RELEASE));
    let later = shop.record(&[of_operation("60", "12.7020")]);
    shop.record(&[json!({"kind": "correct", "target": later, "text": "typo", "value": "12.7030"})]);
    shop.rejects(&[release(PART)], "stale-stamp");
    shop.give(shop.stamp(&shop.c, "inspector", RELEASE));
    assert!(shop.order(NORTH, &[release(PART)]));
    shop
}

fn dispositions() -> Shop {
    let mut shop = Shop::new(&["inspector"]);
    let failure = shop.record(&[measure("C17", "12.7420")]);
    let scratch = shop.record(&[json!({"kind": "flag", "code": "scratch", "text": "on the flange"})]);
    let [accept, verify] = [dispose(&failure, Disposition::UseAsIs), dispose(&scratch, Disposition::ReworkVerified)];
    shop.rejects(std::slice::from_ref(&accept.0), "missing-stamp");
    shop.rejects(std::slice::from_ref(&verify.0), "nothing-to-verify");
    assert!(shop.order(NORTH, &[dispose(&scratch, Disposition::Rework).0]));
    for (step, meaning) in [accept, verify] {
        shop.give(shop.stamp(&shop.b, "mrb", meaning));
        assert!(shop.order(NORTH, &[step]));
    }
    shop.give(shop.stamp(&shop.a, "inspector", RELEASE));
    assert!(shop.order(NORTH, &[release(PART)]));
    shop
}

/// An engineer's key sheds the needs and is withdrawn. The lift needs another engineer's word for the new revision.
fn revisions() -> Shop {
    let (mut shop, bare) = (Shop::new(&["inspector"]), revise(PART, "B", Value::Null));
    shop.rejects(std::slice::from_ref(&bare), "missing-stamp");
    shop.give(shop.stamp(&shop.a, "engineer", meaning_of(&bare)));
    assert!(shop.order(NORTH, &[bare.clone(), release(PART)]));
    let lift = shop.withdraw(NORTH, &shop.a.clone());
    shop.rejects(std::slice::from_ref(&lift), "missing-stamp");
    assert!(shop.order(NORTH, &[stamp_json(PART, &shop.stamp(&shop.b, "engineer", meaning_of(&bare))), lift]));
    shop
}

fn withdrawn(is_lifted: bool) -> Shop {
    let mut shop = released();
    let lift = shop.withdraw(NORTH, &shop.a.clone());
    shop.rejects(std::slice::from_ref(&lift), "missing-stamp");
    if is_lifted {
        shop.give(shop.stamp(&shop.c, "inspector", RELEASE));
        assert!(shop.order(NORTH, &[lift]));
    }
    shop
}

/// Stamps that would meet the need `inspector`, but for one thing.
fn bad_stamps(shop: &Shop) -> Vec<(&'static str, Stamp)> {
    let (now_ms, inspector) = (shop.world.now_ms, warrant(30, "D", &["inspector"]));
    let by = |person: &Person| shop.stamp(person, "inspector", RELEASE);
    let dated = |person: &Person, at_ms| {
        let mut says = by(person).says;
        says.at = Time::saturating_from_unix_ms(at_ms);
        says.sign(PART, &person.key)
    };
    let until = |at_ms| Warrant { until: Time::saturating_from_unix_ms(at_ms), ..inspector.clone() };
    let (stranger, tablet) = (Identity::found(SecretKey::from_seed([99; 32])), shop.world.identity(ANA));
    let thief = Person { key: shop.b.key.clone(), ..shop.a.clone() };
    let impostor = Person { key: shop.b.key.clone(), ..shop.registrar.clone() };
    vec![
        ("stamp-of-another-part", by(&shop.a).says.sign(OTHER_PART, &shop.a.key)),
        ("stamp-by-another-key", by(&thief)),
        ("stamp-without-its-role", by(&shop.b)),
        ("stamp-of-another-fleet", by(&Person::warranted_by(&stranger, 30, inspector.clone()))),
        ("warrant-by-a-tablet", by(&Person::warranted_by(tablet, 30, inspector.clone()))),
        ("warrant-by-no-registrar", by(&shop.c.grant(30, inspector.clone()))),
        ("warrant-by-another-key", by(&impostor.grant(30, inspector.clone()))),
        ("stamp-after-its-warrant", by(&shop.registrar.grant(30, until(now_ms - 1)))),
        ("stamp-backdated-into-its-warrant", dated(&shop.registrar.grant(30, until(now_ms - 1)), now_ms - 2)),
        ("stamp-from-the-future", dated(&shop.a, now_ms + 86_400_000)),
        (
            "stamp-of-other-evidence",
            shop.stamp_on((NORTH, OTHER_PART), &shop.a, "inspector", RELEASE).says.sign(PART, &shop.a.key),
        ),
    ]
}

fn unmoved() -> Shop {
    let mut shop = Shop::new(&["inspector"]);
    let bad = Vec::from_iter(bad_stamps(&shop).into_iter().map(|(_, stamp)| stamp_json(PART, &stamp)));
    shop.record(&bad[..bad.len() - 1]);
    shop.rejects(&[release(PART)], "missing-stamp");
    shop.record(&bad[bad.len() - 1..]);
    shop.rejects(&[release(PART)], "stale-stamp");
    shop
}

fn grants() -> Vec<u8> {
    let mut shop = Shop::new(&[]);
    let grant = |it: &Person| json!({"kind": "grant", "credential": twinlaw_laws::as_text(&it.credential)});
    assert!(shop.order(NORTH, &[&shop.registrar, &shop.a].map(grant)));
    shop.world.draft(NORTH, &[twinlaw_laws::PEOPLE]).sign()
}

pub fn valid() -> crate::Files {
    vec![
        ("stamped-release", released().export()),
        ("stamped-operations", operations().export()),
        ("stamped-dispositions", dispositions().export()),
        ("stamped-revisions", revisions().export()),
        ("stamp-withdrawn", withdrawn(false).export()),
        ("stamp-withdrawn-and-lifted", withdrawn(true).export()),
        ("stamps-that-count-for-nothing", unmoved().export()),
        ("grants", grants()),
    ]
}

/// A plant writes the receipt that a good stamp would get, on a lane that has `stamp` instead.
fn released_on(stamp: impl Fn(&mut Shop) -> Option<Stamp>, is_listed: bool) -> Vec<u8> {
    let [mut shop, mut honest] = [(); 2].map(|()| Shop::new(&["inspector"]));
    honest.give(honest.stamp(&honest.a, "inspector", RELEASE));
    let stamp = stamp(&mut shop).inspect(|stamp| shop.give(stamp.clone()));
    let mut judgement = honest.world.judge(NORTH, "ship", &[release(PART)]);
    judgement.writes[0].parents = shop.world.lane(NORTH, PART).heads();
    judgement.writes[0].receipt.stamps = Vec::from_iter(stamp.filter(|_| is_listed).map(|it| (0, it.id())));
    shop.world.commit(NORTH, judgement);
    shop.export()
}

pub fn invalid() -> crate::Files {
    let good = |shop: &mut Shop| Some(shop.stamp(&shop.a, "inspector", RELEASE));
    assert!(twinlaw_audit::Dossier::open(released_on(good, true).into(), None).is_ok());
    let after_its_withdrawal = |shop: &mut Shop| {
        let lift = shop.withdraw(NORTH, &shop.a.clone());
        assert!(shop.order(NORTH, &[lift]));
        good(shop)
    };
    let bad = bad_stamps(&Shop::new(&["inspector"])).into_iter();
    let mut files = Vec::from_iter(bad.map(|(name, stamp)| (name, released_on(|_| Some(stamp.clone()), true))));
    files.extend([
        ("release-of-schema-5-without-stamps", released_on(|_| None, false)),
        ("stamp-left-off-the-receipt", released_on(good, false)),
        ("stamp-after-its-withdrawal", released_on(after_its_withdrawal, true)),
    ]);
    files
}

/// Two plants and two tablets, which seldom meet, stamp and order at random.
pub fn export(seed: u64) -> Vec<u8> {
    let rng = &mut fastrand::Rng::with_seed(seed);
    let lists: [&[&str]; 4] = [&[], &["inspector"], &["inspector", "engineer"], &["inspector@20", "inspector", "mrb"]];
    let mut shop = Shop::new(lists[rng.usize(1..4)]);
    let until = Time::saturating_from_unix_ms(shop.world.now_ms + rng.i64(10..120) * 60_000);
    let brief = shop.registrar.grant(24, Warrant { until, ..warrant(24, "D", &["engineer", "inspector", "mrb"]) });
    let namesake = shop.registrar.grant(25, warrant(25, "A", &["engineer", "mrb"]));
    let people = [shop.a.clone(), shop.b.clone(), shop.c.clone(), brief, namesake];
    let (mut patches, mut lifts) = (Vec::<String>::new(), Vec::new());
    let (mut step, mut meaning) = (release(PART), RELEASE);
    for _ in 0..rng.usize(20..90) {
        let (plant, tablet) = ([NORTH, NORTH, NORTH, SOUTH][rng.usize(..4)], [ANA, BO][rng.usize(..2)]);
        let stamp = |shop: &Shop, rng: &mut fastrand::Rng, node| {
            let person = &people[rng.usize(..people.len())];
            let role = rng.choice(&person.credential.holder().roles).unwrap();
            let of_20 = Meaning::Release { operation: Some("20".into()) };
            let meaning = [&meaning, &meaning, &meaning, &RELEASE, &of_20][rng.usize(..5)].clone();
            stamp_json(PART, &shop.stamp_on((node, PART), person, role, meaning))
        };
        match rng.u8(..30) {
            0..3 => {
                let value = if rng.u8(..5) == 0 { "12.7420" } else { "12.7010" };
                let target = rng.choice(&patches).cloned().unwrap_or("00".repeat(32));
                let all = [
                    of_operation(["20", " 20", "60"][rng.usize(..3)], value),
                    measure("C17", value),
                    json!({"kind": "flag", "code": "scratch", "text": "seen"}),
                    json!({"kind": "correct", "target": target, "text": "typo", "value": rng.bool().then_some(value)}),
                ];
                patches.push(shop.world.record(tablet, PART, &[rng.choice(all).unwrap()]));
                shop.world.pass(tablet, plant);
            }
            3..9 => {
                rng.bool().then(|| shop.world.pass(plant, tablet));
                let stamps = [(); 3].map(|()| stamp(&shop, rng, tablet));
                shop.world.record(tablet, PART, &stamps);
                shop.world.pass(tablet, plant);
            }
            9..15 => {
                let stamps = Vec::from_iter((0..rng.usize(..6)).map(|_| stamp(&shop, rng, plant)));
                shop.order(plant, &[stamps, vec![step.clone()]].concat());
            }
            15..19 => {
                let open = shop.world.state(&shop.world.lane(plant, PART)).open_findings();
                let finding = open.first().map(ToString::to_string).or(rng.choice(&patches).cloned());
                let verdict = *rng
                    .choice(Disposition::ALL)
                    .filter(|it| **it != Disposition::Scrap)
                    .unwrap_or(&Disposition::UseAsIs);
                (step, meaning) = finding.map_or((release(PART), RELEASE), |finding| dispose(&finding, verdict));
            }
            19 => {
                let needs = if rng.u8(..4) == 0 { Value::Null } else { needs(lists[rng.usize(..4)]) };
                step = revise(PART, ["A", "B"][rng.usize(..2)], needs);
                meaning = meaning_of(&step);
            }
            20..23 => {
                (step, meaning) = (rng.choice(&lifts).cloned().filter(|_| rng.bool()).unwrap_or(release(PART)), RELEASE)
            }
            23 if lifts.len() < 2 => lifts.push(shop.withdraw(plant, &people[rng.usize(..people.len())])),
            24..27 => {
                _ = shop.order(plant, &[rng.choice(&lifts).cloned().filter(|_| rng.bool()).unwrap_or(release(PART))])
            }
            _ => [(NORTH, SOUTH), (SOUTH, NORTH)].into_iter().for_each(|(from, to)| shop.world.pass(from, to)),
        }
    }
    shop.world.pass(SOUTH, NORTH);
    shop.export()
}

#[test]
fn seeded_histories_of_stamps_are_valid_and_meet_every_reason() {
    let mut trails = String::new();
    for seed in 0..30 {
        let dossier =
            twinlaw_audit::Dossier::open(export(seed).into(), None).unwrap_or_else(|why| panic!("{seed}: {why}"));
        trails.extend(dossier.as_exported().trail().map(|line| String::from_utf8(line).unwrap()));
    }
    for word in ["missing-stamp", "stale-stamp", "same-person", "nothing-to-verify", "\"stamps\""] {
        assert!(trails.contains(word), "{word}");
    }
}
