//! A plan gives its part the fields that results would, so that a recall finds the part.

use serde_json::{Value, json};
use twinlaw_files::Options;

use crate::shop::Shop;
use crate::{alone, ignoring, qif, with_columns};

fn steps(file: &str, part: &str, options: &Options, given: &[(&str, &str)]) -> Result<Vec<Value>, String> {
    let plan = twinlaw_files::plan("p", file.as_bytes(), options, &alone);
    plan.and_then(|plan| plan.steps(part, "A", false, given)).map_err(|error| error.to_string())
}

/// Whether a part with these steps and a good value is released while the heat is recalled.
fn is_released_despite(heat: &str, steps: Vec<Value>) -> bool {
    let (mut shop, part) = (Shop::of(&[]), steps[0]["part"].as_str().unwrap().to_owned());
    let order = json!({"key": "plan", "by": "quality", "steps": steps});
    assert!(shop.plant.order(&order.to_string()).is_accepted());
    shop.sync();
    shop.patch(json!({"kind": "measure", "part": part, "characteristic": "C1", "value": "10", "verdict": "pass"}));
    assert!(shop.order(json!({"kind": "recall", "having": {"heat": heat}, "text": "inclusions"})));
    shop.is_released(&part)
}

#[test]
fn a_recall_finds_a_part_by_each_heat_that_its_plan_states() {
    let attribute = "<Attributes><AttributeStr name='Heat' value='H7'/></Attributes><Results>";
    let of_qif = qif::file("Diameter", "", "").replace("R&amp;1", "C1").replace("<Results>", attribute);
    for file in [
        "Heat,H7\nChar,Upper\nC1,11\n",
        "Char,Upper\nC1,11\n\nHeat: H7\n",
        "Char,Upper,Heat\nC1,11,H7\n",
        "Char,Upper,Melt\nC1,11,H7\n",
        "Char,Upper,Heat\nC1,11,\"H6, H7, H8\"\n",
        "Heat: H6\nHeat: H7\nChar,Upper\nC1,11\n",
        "Char,Upper,Comment\nC1,11,Heat H7\n",
        "Material: Ti heat H7\nChar,Upper\nC1,11\n",
        "Serial,Char,Upper,Heat\nS0,C1,11,H9\nS1,C1,11,H7\n",
        &of_qif,
    ] {
        let options = with_columns(if file.contains("Melt") { &["heat=Melt"] } else { &[] });
        let is_released = |heat| is_released_despite(heat, steps(file, "S1", &options, &[]).expect(file));
        assert_eq!(["H7", "H9"].map(is_released), [false, true], "{file}");
    }
}

#[test]
fn the_heat_of_another_piece_is_refused_until_the_parts_own_is_given() {
    let (file, plain) = ("Serial,Char,Upper,Heat\nS1,C1,11,H7\n", Options::default());
    assert!(steps(file, "S2", &plain, &[]).is_err_and(|it| it.contains("--field heat=")));
    assert!(is_released_despite("H7", steps(file, "S2", &ignoring("Heat", plain.clone()), &[]).unwrap()));
    let given = || steps(file, "S2", &plain, &[("heat", "H8"), ("heat", "H9")]).unwrap();
    assert_eq!(["H7", "H8", "H9"].map(|heat| is_released_despite(heat, given())), [true, false, false]);
    let merged = format!("{file}S2,C1,11,\n");
    assert!(steps(&merged, "S2", &plain, &[]).is_err_and(|it| it.contains("--blank-field")));
}
