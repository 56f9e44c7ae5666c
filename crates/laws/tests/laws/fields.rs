//! Fields, and what a plan demands of them.

use crate::*;

fn stating(fields: Value) -> Value {
    with(measure("1.5"), "fields", fields)
}

/// Revision "2" demands a part number, and its line an operation.
fn demanding() -> Value {
    let mut step = with(revise("2"), "demands", json!({"part_number": "PN-100", "operation": "10"}));
    step["characteristics"][0]["demands"] = json!({"operation": 60});
    step
}

fn planned() -> Site {
    let mut site = site(1);
    site.accept(demanding());
    site
}

#[test]
fn a_value_that_states_another_field_does_not_satisfy_the_plan() {
    for (fields, blocker) in [
        (json!({"operation": "10"}), Some(r#"C1: operation is "10", not "60""#)),
        (json!({"operation": "60", "part_number": "pn-100"}), Some(r#"C1: part_number is "pn-100", not "PN-100""#)),
        (json!({"revision": "A"}), Some(r#"C1: revision is "A", not "2""#)),
        (json!({"operation": " 60\t", "part_number": "PN-100", "revision": 2, "lot": "7"}), None),
        (json!({"operation": " ", "part_number": null}), None),
    ] {
        let (mut site, patch) = (planned(), about_p(stating(fields)).to_string());
        let warning = twinlaw_laws::parse_patches(patch.as_bytes()).unwrap()[0].check(&site.state(P)).unwrap();
        assert_eq!(warning.map(|it| it.to_string().contains("the plan demands")), blocker.map(|_| true));
        site.record(&patch);
        if let Some(blocker) = blocker {
            let shown = &site.reading(P)["measurements"]["C1"];
            assert_eq!([&shown["result"], &shown["incomplete"]], [&json!("mismatched"), &json!(true)]);
            assert_eq!(site.reject(release(), Reason::MismatchedField), [blocker]);
            by_laws(Laws::Three, &site).accept(release());
            site.patch(measure("1.5"));
        }
        site.accept(release());
        assert_eq!(site.reading(P).get("mismatched"), None);
    }
}

#[test]
fn a_plan_may_demand_another_revision_than_its_own_name() {
    let mut site = site(1);
    site.accept(with(revise("2"), "demands", json!({"revision": "C"})));
    site.patch(stating(json!({"revision": "C"})));
    site.accept(release());
}

#[test]
fn such_a_value_is_a_finding_if_it_fails_and_answers_no_rework() {
    let (mut site, early) = (planned(), json!({"operation": "20"}));
    let failure = site.patch(with(stating(early.clone()), "value", "3"));
    site.accept(dispose(failure, "rework"));
    site.patch(stating(early));
    assert_eq!(site.open_findings(), [failure]);
    site.patch(stating(json!({"operation": "60", "revision": "2"})));
    site.accept(release());
    // The next revision needs a value of its own. It neither reopens the finding nor belies the release.
    site.accept(revise("3"));
    assert_eq!((site.open_findings(), site.status(P)), (vec![], Status::InWork));
}

#[test]
fn nor_does_it_replace_a_voided_value() {
    for characteristic in ["C1", "unplanned"] {
        let mut site = planned();
        let own = |patch| with(with(with(patch, "characteristic", characteristic), "sample", "2"), "upper", "2");
        site.patch(measure("1.5"));
        site.patch(with(own(measure("1.5")), "gauge", "G"));
        site.accept(release());
        site.accept(json!({"kind": "void", "gauge": "G", "text": "worn"}));
        site.patch(own(stating(json!({"part_number": "PN-200"}))));
        let mismatch =
            json!({"characteristic": characteristic, "field": "part_number", "stated": "PN-200", "demanded": "PN-100"});
        assert_eq!((site.status(P), &site.reading(P)["mismatched"]), (Status::Escape, &json!([mismatch])));
        site.patch(own(stating(json!({"part_number": "PN-100"}))));
        assert_eq!(site.status(P), Status::Released);
    }
}

#[test]
fn a_reading_shows_the_fields_of_patches_steps_and_lines() {
    let (mut site, heat) = (site(1), json!({"heat": "H-9"}));
    let mut step = with(demanding(), "fields", heat.clone());
    step["characteristics"][0]["fields"] = json!({"balloon": "7"});
    site.accept(step);
    site.accept(with(hold("H"), "fields", json!({"heat": "H-10"})));
    site.submit([with(release(), "fields", json!({"rejected": "so not shown"}))]);
    site.accept(json!({"kind": "install", "part": "Q", "assembly": P, "fields": {"heat": "Q's own"}}));
    site.patch(with(stating(heat.clone()), "value", "3"));
    (0..102).for_each(|lot| _ = site.patch(json!({"kind": "note", "text": "", "fields": {"lot": lot}})));
    let reading = site.reading(P);
    let (revision, line) = (&reading["revisions"][0], &reading["revisions"][0]["characteristics"][0]);
    for shown in [revision, &reading["measurements"]["C1"], &reading["open_findings"][0]] {
        assert_eq!(shown["fields"], heat);
    }
    assert_eq!(
        json!([revision["demands"]["operation"], line["demands"], line["fields"]]),
        json!(["10", {"operation": "60"}, {"balloon": "7"}])
    );
    assert_eq!(
        json!([reading["holds"][0]["fields"]["heat"], reading["fields"]["heat"]]),
        json!(["H-10", ["H-10", "H-9"]])
    );
    let (names, lots) =
        (reading["fields"].as_object().unwrap().len(), reading["fields"]["lot"].as_array().unwrap().len());
    assert_eq!((names, lots, &reading["fields_left_out"]), (2, 100, &json!({"lot": 2})));
    let earlier = by_laws(Laws::Three, &site).reading(P).to_string();
    assert!(!earlier.contains("fields") && !earlier.contains("demands"), "{earlier}");
}

#[test]
fn fields_past_a_limit_or_of_the_wrong_type_are_refused() {
    let many = |count| Value::Object((0..count).map(|name: u32| (name.to_string(), "t".into())).collect());
    for (fields, cause, too_large) in [
        (many(33), "there are 33 fields, and the limit is 32", true),
        (json!({"a": "t".repeat(4097)}), "has 4097 bytes, and the limit is 4096", true),
        (json!({"n".repeat(129): "t"}), "has 129 bytes, and the limit is 128", true),
        (json!({"": "t"}), "must not be empty", false),
        (json!({"lot": 1.5}), "field \"lot\": expected a string", false),
        (json!(["lot"]), "expected a JSON object", false),
    ] {
        let refusal = twinlaw_laws::parse_patches(about_p(stating(fields)).to_string().as_bytes()).unwrap_err();
        assert!(refusal.cause.contains(cause) && refusal.too_large == too_large, "{refusal:?}");
    }
}
