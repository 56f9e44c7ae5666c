//! What a value belongs to is kept as its fields, and a plan demands an operation or a part number that it states.

use serde_json::{Value, json};
use twinlaw_files::Options;

use crate::{alone, assert_refused, convert, ignoring, qif, with_columns};

#[track_caller]
fn kept(file: &str, options: &Options) -> Vec<Value> {
    let patches = convert("a", file, options);
    patches.json_lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["fields"].take()).collect()
}

#[track_caller]
fn each(file: &str, name: &str) -> Vec<String> {
    kept(file, &Options::default()).iter().map(|it| it[name].as_str().unwrap_or("_").to_owned()).collect()
}

const TABLE: &str = "Serial,Char,Value\nS1,C1,5\n";

#[test]
fn a_column_a_label_above_and_a_label_below_give_the_same_field() {
    for (heading, name) in [
        ("Lot No.", "lot"),
        ("Batch", "lot"),
        ("Heat Number", "heat"),
        ("Work Order", "work_order"),
        ("WO #", "work_order"),
        ("Operation", "operation"),
        ("Op No", "operation"),
        ("Machine", "machine"),
        ("Rev", "revision"),
        ("Drawing Rev", "revision"),
        ("Cavity", "cavity"),
        ("Drawing No.", "drawing_no"),
        ("Customer", "customer"),
    ] {
        let column = format!("Serial,Char,Value,{heading}\nS1,C1,5, K7 \n");
        let expected = if heading == "Batch" { json!({name: "K7", "batch": "K7"}) } else { json!({name: "K7"}) };
        for file in [column, format!("{heading}: K7\n{TABLE}"), format!("{TABLE}\n{heading}: K7\n")] {
            assert_eq!(kept(&file, &Options::default()), std::slice::from_ref(&expected), "{file}");
            assert_eq!(kept(&file, &ignoring(heading, Options::default())), [Value::Null], "{file}");
            assert_eq!(kept(&file.replace("K7", "N/A"), &Options::default()), [Value::Null], "{file}");
        }
    }
}

#[test]
fn each_patch_of_a_row_has_its_fields_and_a_name_in_unlisted_words_is_kept() {
    let file = "Misfit Report\nPart Number: PN-1\nPart Description: Rib 4\nOperation: drill snapped off in bore\n\
        Serial,Char No,Zone,Description,Value,Measured Max,Comment,Cpk\nS1,7,B2,thread torn,5,6,by the door,1.3\n";
    let expected = json!({"title": "Misfit Report", "part_number": "PN-1", "part_description": "Rib 4", "zone": "B2",
        "operation": "drill snapped off in bore", "description": "thread torn"});
    assert_eq!(kept(file, &Options::default()), vec![expected; 3]);
}

#[test]
fn a_label_holds_until_the_next_and_a_part_keeps_its_lot_in_every_row() {
    let table = |name| format!("Serial,Char,Value\nS1,{name},5\n");
    let [a, b, c] = ["A", "B", "C"].map(table);
    assert_eq!(each(&format!("Operation: 20\n{a}Op: 60\n{b}Operation: N/A\n{c}"), "operation"), ["20", "60", "_"]);
    let rows = "Serial,Rev,Op,Char,Value\nS1,A,20,C1,5\nS2,-,-,C1,5\nS1,,,C2,5\n";
    assert_eq!(
        (each(rows, "revision"), each(rows, "operation")),
        (vec!["A".into(), "_".into(), "A".into()], vec!["20".into(), "_".into(), "_".into()])
    );
    assert_refused("a", format!("{a}Operation: 20\n{b}\nOperation: 60\n"), &Options::default(), "above it or below it");
}

#[test]
fn two_texts_for_one_name_are_both_kept_unless_a_plan_goes_by_it() {
    let file = "Machine: M-1\nSerial,Batch,Lot,Drawing Rev,Rev,Machine,Char,Value\nS1,B,L,D,R,M-2,C1,5\n";
    let expected =
        json!({"lot": "L", "batch": "B", "revision": "R", "drawing_rev": "D", "machine": "M-2", "machine_2": "M-1"});
    assert_eq!(kept(file, &Options::default()), [expected, json!({"machine": "M-1"})]);
    let file = "Operation: 20\nSerial,Op,Char,Value\nS1,60,C1,5\n";
    assert_refused("a", file, &Options::default(), "the operation is both \"60\" and \"20\"");
    let file = "Serial,Heat,Heat No,Char,Value\nS1,H1,H2,C1,5\n";
    assert_eq!(each(file, "heat"), ["H1", "H2"]);
}

#[test]
fn an_option_names_the_column_of_a_field_and_a_column_keeps_its_field_in_any_role() {
    let options = with_columns(&["operation=AFO", "work-order=FA", "revision=Stand"]);
    let expected = [json!({"operation": "20", "work_order": "9", "revision": "B"})];
    assert_eq!(kept("Serial,AFO,FA,Stand,Char,Value\nS1,20,9,B,C1,5\n", &options), expected);
    assert_eq!(kept(&format!("AFO: 20\nFA: 9\nStand: B\n{TABLE}"), &options), expected);
    let twice = "Serial,Operation,Char,Value\nS1,20,C1,5\nS1,60,C1,5\n";
    assert_eq!(
        kept(twice, &with_columns(&["feature=Operation"])),
        [json!({"operation": "20"}), json!({"operation": "60"})]
    );
}

#[test]
fn a_field_past_a_limit_is_refused_with_its_way_out() {
    let long = format!("Serial,Char,Value,Description\nS1,C1,5,{}\n", "a ".repeat(2100));
    assert_refused(
        "a",
        long,
        &Options::default(),
        "at most 4096 bytes; if it does not matter, give --ignore \"Description\"",
    );
    let labels = String::from_iter((0..33).map(|it| format!("Machine: M{it}\n")));
    assert_refused("a", labels + TABLE, &Options::default(), "at most 32 fields");
}

#[test]
fn a_dfq_value_has_the_fields_of_its_own_its_characteristic_and_its_part() {
    let file = "K0100 1\nK1001 PN-1\nK1002 Rib\nK1004 B\nK1042 7\nK1086 20\nK1082 Mill\nK1800 Heat\nK1802 H-9\nK4062/3 M-4\n\
        K2001/1 C1\nK2002/1 deep gouge in bore\nK0001/1 5\nK0006/1 #L-77\nK0007/1 0\nK0010/1 3\nK0053/1 WO-1\nK0056/1 x\nK0014/1 S1\n";
    let expected = json!({"part_number": "PN-1", "part_description": "Rib", "revision": "B", "k1042": "7", "operation": "20",
        "machine": "M-4", "k1082": "Mill", "heat": "H-9", "description": "deep gouge in bore", "lot": "L-77",
        "work_order": "WO-1", "k0056": "x"});
    assert_eq!(kept(file, &Options::default()), [expected]);
    assert_eq!(kept(file, &ignoring("K1004", Options::default()))[0]["revision"], "7");
}

const PRODUCT: &str =
    "<Product><PartSet><Part id='20'><ModelNumber>PN-1</ModelNumber><Version>3</Version></Part></PartSet></Product>";

fn attribute(name: &str, text: &str) -> String {
    format!("<Attributes><AttributeStr name='{name}' value='{text}'/></Attributes>")
}

#[test]
fn a_qif_value_has_the_fields_of_its_item_its_inspection_and_its_component_and_no_version() {
    let process = "<Version><ThisInstanceQPId>1</ThisInstanceQPId></Version><ManufacturingProcessTraceabilities>\
        <ManufacturingProcessTraceability id='40'><Revision>2</Revision><MachineIdentifier>M-4</MachineIdentifier>\
        </ManufacturingProcessTraceability></ManufacturingProcessTraceabilities>";
    let made = format!(
        "<Traceability><LotNumber>L-77</LotNumber><ManufacturingProcessId>40</ManufacturingProcessId>{}</Traceability>",
        attribute("Heat", "H-9")
    );
    let inspected = format!(
        "<InspectionTraceability><OrderNumber>WO-1</OrderNumber>{}</InspectionTraceability>",
        attribute("Operation", "20")
    );
    let file = qif::ordinary()
        .replace("<Results>", &format!("{PRODUCT}{process}<Results>{inspected}"))
        .replace("</ActualComponent>", &format!("{made}</ActualComponent>"))
        .replace("<CharacteristicNominalId>", "<Description>Bore</Description><CharacteristicNominalId>");
    let expected = json!({"part_number": "PN-1", "machine": "M-4", "lot": "L-77", "heat": "H-9", "work_order": "WO-1",
        "operation": "20", "description": "Bore"});
    assert_eq!(kept(&file, &Options::default()), [expected]);
    assert_eq!(kept(&file, &ignoring("ModelNumber", Options::default()))[0]["part_number"], Value::Null);
}

fn step(file: &str, part: &str, rename: bool) -> Result<Value, String> {
    let plan = twinlaw_files::plan("p", file.as_bytes(), &Options::default(), &alone).unwrap();
    let step = plan.steps(part, "C", rename, &[]).map_err(|error| error.to_string())?.remove(0);
    twinlaw_laws::Order::parse(json!({"key": "k", "by": "q", "steps": [step]}).to_string().as_bytes()).unwrap();
    Ok(step)
}

#[test]
fn a_plan_demands_its_part_number_and_each_lines_operation() {
    let columns = "Part Number,Op,Char,Zone,Upper,Lot\nPN-1,60,bore,B2,5,L\nPN-1,-,pin,,5,L\n";
    let revise = step(columns, "0042", false).unwrap();
    let [bore, pin] = [0, 1].map(|at| &revise["characteristics"][at]);
    assert_eq!((&revise["demands"], &bore["demands"]), (&json!({"part_number": "PN-1"}), &json!({"operation": "60"})));
    assert_eq!(
        (&bore["fields"], &pin["demands"]),
        (&json!({"lot": "L", "operation": "60", "zone": "B2"}), &Value::Null)
    );
    let of_qif = qif::file("Diameter", "", "")
        .replace("<Results>", &format!("{PRODUCT}{}<Results>", attribute("Operation", "60")));
    for file in
        ["P/N: PN-1\nOperation: 60\nChar,Upper\nbore,5\n", "P/N: PN-1\nChar,Upper\nbore,5\n\nOperation: 60\n", &of_qif]
    {
        let revise = step(file, "PN-1/7", false).unwrap();
        assert_eq!(revise["demands"], json!({"part_number": "PN-1"}), "{file}");
        assert_eq!(revise["characteristics"][0]["demands"], json!({"operation": "60"}), "{file}");
        // Another design's plan must not demand that design's number.
        assert!(step(file, "PN-2/7", false).unwrap_err().contains("--rename"));
        assert_eq!(step(file, "PN-2/7", true).unwrap()["demands"], Value::Null);
    }
}

#[test]
fn a_plan_for_another_revision_is_refused() {
    assert!(step("Rev: C\nDrawing Rev: 4\nChar,Upper\nbore,5\n", "S1", false).is_ok());
    let refusal = step("Char,Rev,Upper\nbore,A,5\n", "S1", true).unwrap_err();
    assert!(refusal.contains("line 2: the file is for revision \"A\", but --revision is \"C\""), "{refusal}");
}

#[test]
fn qif_results_have_the_operation_of_the_plan_that_they_refer_to() {
    let plan = crate::shop::qif(&attribute("Operation", "20"), "P", "10.01");
    let mut shop = crate::shop::Shop { beside: plan, ..crate::shop::Shop::of(&["P"]) };
    let link = "<ExternalQIFReferences><ExternalQIFDocument id='30'><QPId>ab-1</QPId><URI>plan.qif</URI>\
        </ExternalQIFDocument></ExternalQIFReferences>";
    let file = crate::shop::qif(link, "P", "10.01");
    shop.record(&file.replace("<CharacteristicItemId>3", "<CharacteristicItemId xId='3'>30")).unwrap();
    assert_eq!(shop.values("P")[0]["fields"], json!({"operation": "20"}));
}
