use crate::*;
use twinlaw_laws::{Order, Place, RECALLS, Warning, parse_patches};

const GOOD: &str = r#"{"kind":"tag","part":"P","tag":"t"}"#;

#[test]
fn a_mark_line_ends_blank_lines_and_nulls_make_no_difference() {
    let messy =
        format!("\u{feff}{GOOD}\r\n\r\n \t\n{}\r\n", r#"{ "tag": "\u0074", "by": null, "part": "P", "kind": "tag" }"#);
    assert_eq!(site(1).record(&messy), site(1).record(&format!("{GOOD}\n{GOOD}")));
    assert_eq!(parse_patches(messy.as_bytes()).unwrap()[1].line, 4);
}

#[test]
fn a_bad_patch_is_refused_with_its_line_and_cause() {
    let note = || json!({"kind": "note", "text": "t"});
    let typed = [
        (json!({"kind": "mesure"}), "unknown kind \"mesure\""),
        (json!({"kind": "measure", "charateristic": "C"}), "unknown field \"charateristic\""),
        (with(note(), "value", "1"), "unknown field \"value\""),
        (json!({"kind": "measure", "value": "1"}), "missing field \"characteristic\""),
        (json!({"kind": "measure", "characteristic": "C"}), "needs a \"value\""),
        (measure("12,7"), "field \"value\": bad decimal \"12,7\""),
        (with(measure(""), "value", 12.7), "bad decimal: write it as a string"),
        (with(measure("1"), "verdict", "ok"), "expected one of pass, fail"),
        (with(with(measure("1"), "lower", "2"), "upper", "1"), "is above"),
        (with(note(), "at", "2027-01-05T10:00:00"), "bad time"),
        (with(note(), "at", "2027-02-30T10:00:00Z"), "bad time"),
        (with(note(), "at", "0000-01-01T10:00:00Z"), "bad time"),
        (with(note(), "part", ""), "field \"part\": it must not be empty"),
        (with(note(), "part", RECALLS), "field \"part\": \"twinlaw/recalls\" is no part"),
        (with(note(), "by", "x".repeat(1025)), "field \"by\": too long"),
        (with(note(), "text", "x".repeat((1 << 20) + 1)), "field \"text\": too long"),
        (with(note(), "attachment", json!({"name": "a", "type": "b", "base64": "%"})), "bad base64"),
        (json!({"kind": "count", "counter": "c", "delta": 1.5}), "whole number"),
        (json!({"kind": "count", "counter": "c", "delta": 1_i64 << 53}), "2^53"),
        (json!({"kind": "correct", "target": "abc", "text": "t"}), "bad id"),
    ];
    let raw = [
        (b"{\"kind\":".to_vec(), "malformed JSON"),
        (format!("{GOOD} {GOOD}").into(), "malformed JSON"),
        (b"{\"kind\":\"\xff\"}".to_vec(), "malformed JSON"),
        ("[".repeat(100_000).into(), "malformed JSON"),
        (b"[]".to_vec(), "expected a JSON object"),
        (GOOD.replace('}', ",\"tag\":\"u\"}").into(), "duplicate field \"tag\""),
    ];
    for (line, cause) in
        typed.into_iter().map(|(patch, cause)| (about_p(patch).to_string().into_bytes(), cause)).chain(raw)
    {
        let error = parse_patches(&[GOOD.as_bytes(), b"", &line].join(&b'\n')).unwrap_err();
        assert!(error.to_string().starts_with("line 3: ") && error.cause.contains(cause), "{error} lacks {cause}");
        assert_eq!(error.too_large, cause.contains("too long"));
    }
}

#[test]
fn a_bad_order_is_refused_with_its_step_and_cause() {
    let lines = |lines| with(revise("2"), "characteristics", lines);
    for (step, cause) in [
        (json!({"kind": "ship"}), "unknown kind"),
        (with(release(), "expect", "nonsense"), "bad basis"),
        (json!({"kind": "hold", "part": RECALLS, "ref": "H", "text": "t"}), "is no part"),
        (with(release(), "part", RECALLS), "is no part"),
        (json!({"kind": "install", "assembly": RECALLS}), "field \"assembly\""),
        (dispose("N", "pass"), "expected one of use-as-is"),
        (json!({"kind": "void", "text": "t"}), "either"),
        (json!({"kind": "void", "text": "t", "measurements": []}), "must not be empty"),
        (lines(json!([{"characteristic": "C"}, {"characteristic": "C"}])), "listed twice"),
        (lines(json!([{"characteristic": "C", "tolerance": "1"}])), "[0]: unknown field \"tolerance\""),
        (revise("0.5"), "lower limit above"),
    ] {
        let error = Order::parse(order_json("k", [release(), step]).as_bytes()).unwrap_err();
        assert!(error.place == Place::Step(1) && error.cause.contains(cause), "{error} lacks {cause}");
    }
    for (json, cause) in [
        (order_json("k", []), "must not be empty"),
        (order_json("", [release()]), "field \"key\""),
        (order_json("k", vec![release(); 100_001]), "too long"),
        ("{".into(), "malformed JSON"),
    ] {
        let error = Order::parse(json.as_bytes()).unwrap_err();
        assert!(error.place == Place::Order && error.cause.contains(cause), "{error} lacks {cause}");
    }
}

#[test]
fn what_an_earlier_release_took_for_the_lane_of_recalls_can_be_undone() {
    let steps = [
        json!({"kind": "lift", "hold": "H"}),
        json!({"kind": "remove", "assembly": RECALLS}),
        dispose("N", "no-defect"),
    ];
    let order = Order::parse(order_json("k", steps.map(|step| with(step, "part", RECALLS))).as_bytes()).unwrap();
    assert_eq!(Vec::from_iter(order.parts()), [RECALLS]);
}

#[test]
fn an_orders_id_covers_its_key_and_content_and_nothing_else() {
    let id = |json: &str| Order::parse(json.as_bytes()).unwrap().id();
    let plain = order_json("k", [release()]);
    assert_eq!(
        id(&plain),
        id(r#"{"min_copies": 2, "steps": [{"part": "P", "kind": "release"}], "by": "quality", "key": "k"}"#)
    );
    for other in
        [order_json("j", [release()]), order_json("k", [with(release(), "part", "Q")]), plain.replace("quality", "x")]
    {
        assert_ne!(id(&plain), id(&other));
    }
}

#[test]
fn a_likely_typo_is_kept_with_a_warning() {
    let mut site = site(1);
    let check =
        |site: &Site, patch| parse_patches(about_p(patch).to_string().as_bytes()).unwrap()[0].check(&site.state(P));
    assert_eq!(check(&site, measure("1")), Ok(Some(Warning::UnknownPart(P.into()))));
    let flag = site.patch(json!({"kind": "flag", "code": "c", "text": "t"}));
    assert_eq!(check(&site, measure("1")), Ok(Some(Warning::NoRevision(P.into()))));
    site.accept(revise("2"));
    assert_eq!(check(&site, measure("1")), Ok(None));
    assert!(matches!(
        check(&site, with(measure("1"), "characteristic", "c1")),
        Ok(Some(Warning::UnknownCharacteristic { .. }))
    ));

    let correct = |target: EntryId| json!({"kind": "correct", "target": target, "text": "t"});
    let id = site.patch(measure("1"));
    assert_eq!(check(&site, correct(id)), Ok(None));
    site.patch(correct(id));
    assert!(matches!(check(&site, correct(id)), Ok(Some(Warning::WithdrawnTarget { .. }))));
    assert!(matches!(check(&site, correct(EntryId::default())), Ok(Some(Warning::UnknownTarget { .. }))));
    assert!(check(&site, correct(flag)).unwrap_err().cause.contains("not a measurement"));
}

#[test]
fn a_correction_that_fails_or_leaves_a_value_unjudged_gets_a_warning() {
    let mut site = site(1);
    let lines = json!([{"characteristic": "C1", "upper": "2"}, {"characteristic": "C2"}]);
    site.accept(with(revise("2"), "characteristics", lines));
    let (good, bad) = (site.patch(with(measure("1.5"), "lower", "1")), site.patch(measure("3")));
    let visual = site.patch(with(with(measure("7"), "characteristic", "C2"), "verdict", "pass"));
    let check = |target: EntryId, field: &str, value: &str| {
        let patch = about_p(json!({"kind": "correct", "target": target, "text": "t", field: value})).to_string();
        parse_patches(patch.as_bytes()).unwrap()[0]
            .check(&site.state(P))
            .unwrap()
            .map_or(String::new(), |it| it.to_string())
    };
    assert!(check(good, "value", "11").ends_with("11 is above the plan's upper limit of 2"));
    assert!(check(good, "value", "0").ends_with("0 is below its own lower limit of 1"));
    assert!(check(bad, "verdict", "pass").ends_with("3 is above the plan's upper limit of 2"));
    assert!([good, EntryId::default()].iter().all(|id| check(*id, "verdict", "fail").ends_with("its verdict is fail")));
    assert!(check(visual, "value", "8").starts_with("nothing judges"));
    assert_eq!(check(bad, "value", "1.5"), "");
}
