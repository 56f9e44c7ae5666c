use serde_json::{Value, json};
use std::sync::Arc;
use twinlaw_audit::Dossier;
use twinlaw_history::*;
use twinlaw_runtime::*;
use twinlaw_store::{MemoryDisk, Source, Spool};

const HOUR_MS: i64 = 3_600_000;

struct Site {
    root: Identity,
    plant: Replica,
    tablet: Replica,
}

impl Site {
    fn new() -> Site {
        let root = Identity::found(SecretKey::from_seed([1; 32]));
        let [plant, tablet] = [(2, "north", Role::Plant), (3, "ana", Role::Tablet)].map(|(seed, name, role)| {
            let identity = root.enrol_with_secret(SecretKey::from_seed([seed; 32]), name, role).unwrap();
            let (disk, options) = (Arc::new(MemoryDisk::new(1)), Options::new(&identity, 1));
            open_replica(disk, identity, seed.into(), options).unwrap()
        });
        plant.set_ready(true);
        Site { root, plant, tablet }
    }

    fn record(&self, patch: Value) {
        self.tablet.as_tablet().record(patch.to_string().as_bytes(), None, 0).unwrap();
    }

    fn measure(&self, part: &str, verdict: &str) {
        self.record(json!({"kind": "measure", "part": part, "characteristic": "C1", "verdict": verdict}));
    }

    /// Hands the tablet's history to the plant, which witnesses it at this hour, if one is given.
    fn deliver(&self, hour: Option<i64>) {
        let sealed = self.tablet.as_tablet().seal(Vec::new()).unwrap().unwrap();
        admit(&self.plant, sealed.suffix.spool().clone());
        let witness =
            |hour| Witness::Suffix { writer: self.tablet.identity().id(), tip: sealed.tip, at_ms: hour * HOUR_MS };
        let extras = hour.map(witness).map(Item::Witness).into_iter().collect();
        self.plant.as_plant().tick(TickInput { extras, ..TickInput::default() }).unwrap();
    }

    fn order(&self, key: &str, steps: Value) {
        let order = WaitingOrder::parse(json!({"key": key, "by": "q", "steps": steps}).to_string().as_bytes(), "api");
        let output =
            self.plant.as_plant().tick(TickInput { orders: vec![order.unwrap()], ..TickInput::default() }).unwrap();
        assert!(matches!(&output.answers[0], Answer::Decided(decision) if decision.answer.is_accepted()), "{key}");
    }

    fn send_down(&self, part: &str) {
        let request = LaneRequest { part: part.into(), ..LaneRequest::default() };
        let excerpt = self.plant.excerpt(&self.plant.store().snapshot(), &[request]);
        admit(&self.tablet, excerpt.unwrap().spool);
    }

    fn revoke(&self, writer: &Replica, at: &Replica) {
        let decree = Item::Decree(Decree::Revoke { writer: writer.identity().id(), last: None });
        let mut spool = at.store().spool();
        spool.append_pack(seal_suffix(&self.root, None, [decree], false).unwrap()[0].bytes()).unwrap();
        admit(at, spool);
    }
}

fn admit(replica: &Replica, spool: impl Into<Arc<Spool>>) {
    let suffix = Arc::new(replica.store().verify(spool, Source::Peer).unwrap());
    assert!(matches!(replica.admit(&[suffix]).unwrap().outcomes[0], Admit::Admitted { .. }));
}

fn request(part: &str, at: At) -> ExportRequest {
    ExportRequest { part: part.into(), at, photos: false, as_held: false, known_at: None, now_ms: 0 }
}

/// Exports, replays, and asserts that the reading and the trail are the node's own.
fn replayed(replica: &Replica, request: ExportRequest) -> Dossier {
    let dossier = Dossier::open(replica.export(&request).unwrap().into(), Some(replica.identity().fleet())).unwrap();
    let (ExportRequest { part, at, .. }, view) = (&request, dossier.as_exported());
    assert_eq!(view.reading(), replica.reading(part, at).unwrap());
    assert_eq!(Vec::from_iter(view.trail().flatten()), replica.trail(part, at).unwrap());
    drop(view);
    dossier
}

fn plan(part: &str) -> Value {
    json!({"kind": "revise", "part": part, "revision": "A", "characteristics": []})
}

fn hold(part: &str, reference: &str) -> Value {
    json!([{"kind": "hold", "part": part, "ref": reference, "text": "wait"}])
}

fn lanes(dossier: &Dossier) -> Vec<&str> {
    dossier.claim().lanes.iter().map(|(part, _)| part.as_str()).collect()
}

#[test]
fn a_plant_and_a_tablet_export_their_own_readings_at_any_basis() {
    let site = Site::new();
    site.order("plan", json!([plan("A")]));
    site.order("ship", json!([{"kind": "release", "part": "A"}]));
    let released = At::Basis(site.plant.sealed_heads("A").unwrap());
    site.send_down("A");
    site.measure("A", "pass");
    site.deliver(Some(1));
    site.measure("A", "fail");
    assert_eq!(site.tablet.unsealed_entries(), 1);
    for replica in [&site.plant, &site.tablet] {
        replayed(replica, request("A", At::Latest));
        let summary = replayed(replica, request("A", released.clone())).as_exported().summary();
        assert_eq!(summary.contains("With those, the part reads escape"), replica.role() == Role::Tablet);
    }
}

#[test]
fn an_export_is_refused_for_what_the_node_cannot_sign_for() {
    let site = Site::new();
    site.order("plan", json!([plan("A")]));
    site.measure("A", "pass");
    let code = |part, at| site.plant.export(&request(part, at)).unwrap_err().kind();
    let elsewhere = site.tablet.part_status("A").unwrap().basis.parse().unwrap();
    assert_eq!(code("B", At::Latest), Code::NoSuchPart);
    assert_eq!(code("A", At::Basis(Basis::default())), Code::NoSuchPart);
    assert_eq!(code("A", At::Basis(elsewhere)), Code::BasisNotHeld);
    site.plant.set_ready(false);
    assert_eq!(code("A", At::Basis(site.plant.sealed_heads("A").unwrap())), Code::CatchingUp);
}

#[test]
fn components_come_at_any_depth_and_an_assembly_comes_without_its_other_components() {
    let site = Site::new();
    let step = |kind: &str, part: &str, assembly: &str| json!([{"kind": kind, "part": part, "assembly": assembly}]);
    for (key, (part, assembly)) in [("blade", "rotor"), ("old", "rotor"), ("rotor", "engine")].iter().enumerate() {
        site.order(&key.to_string(), step("install", part, assembly));
    }
    site.order("swap", step("remove", "old", "rotor"));
    let engine = replayed(&site.plant, request("engine", At::Latest));
    assert_eq!((lanes(&engine), engine.unchecked()), (vec!["blade", "engine", "old", "rotor"], &[][..]));
    let blade = replayed(&site.plant, request("blade", At::Latest));
    assert_eq!(lanes(&blade), ["blade", "rotor"]);
    assert!(!blade.unchecked().is_empty() && blade.unchecked().iter().all(|unchecked| unchecked.part == "rotor"));

    site.send_down("engine");
    let alone = replayed(&site.tablet, request("engine", At::Latest));
    assert_eq!((lanes(&alone), alone.unchecked().len()), (vec!["engine"], 1));
}

#[test]
fn each_patch_comes_with_its_first_witness_even_seals_later() {
    let site = Site::new();
    for hour in [Some(1), None, None, Some(2), Some(3)] {
        site.measure("A", "fail");
        site.deliver(hour);
    }
    let why = replayed(&site.plant, request("A", At::Latest)).as_exported().why();
    let hours: Vec<_> = why.split("first witnessed by north at 1970-01-01T").skip(1).map(|rest| &rest[..2]).collect();
    assert_eq!(hours, ["01", "02", "02", "02", "03"]);
}

#[test]
fn in_a_long_lane_an_old_open_finding_still_has_its_own_witness() {
    let site = Site::new();
    for hour in 1..1_100 {
        site.measure("A", if hour == 5 { "fail" } else { "pass" });
        site.deliver(Some(hour));
    }
    let why = replayed(&site.plant, request("A", At::Latest)).as_exported().why();
    assert!(why.contains("first witnessed by north at 1970-01-01T05:00:00Z"), "{why}");
}

#[test]
fn photos_come_only_if_asked_for() {
    let site = Site::new();
    let attachment = json!({"name": "a.png", "type": "image/png", "base64": "cGhvdG8="});
    site.record(json!({"kind": "note", "part": "A", "text": "see", "attachment": attachment}));
    assert!(replayed(&site.tablet, request("A", At::Latest)).photos().is_empty());
    let dossier = replayed(&site.tablet, ExportRequest { photos: true, ..request("A", At::Latest) });
    assert!(dossier.photos().values().eq([&b"photo"[..]]));
}

#[test]
fn a_revoked_writers_runs_are_exported_with_or_without_their_own_proofs() {
    let site = Site::new();
    site.order("1", hold("A", "H1"));
    site.order("2", hold("A", "H2"));
    site.send_down("A");
    for replica in [&site.plant, &site.tablet] {
        site.revoke(&site.plant, replica);
    }
    // The part is owed steps for the revocation, which nothing writes here.
    let as_held = ExportRequest { as_held: true, ..request("A", At::Latest) };
    let summary = replayed(&site.plant, as_held).as_exported().summary();
    assert!(summary.contains("The exporter has been revoked") && summary.contains("4 entries in part \"A\", by north"));
    assert!(replayed(&site.tablet, request("A", At::Latest)).as_exported().summary().contains("4 entries in part"));
}

#[test]
fn a_run_that_a_tablet_was_sent_twice_is_exported_once() {
    let site = Site::new();
    site.order("plan", json!([plan("A")]));
    site.send_down("A");
    site.order("hold", hold("A", "H-1"));
    site.send_down("A");
    replayed(&site.tablet, request("A", At::Latest));
}
