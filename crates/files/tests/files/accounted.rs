//! Over generated requirements: one is read only if all of it is accounted for, and then with its true limits and unit.

use fastrand::Rng;
use serde_json::json;
use twinlaw_files::Options;

use crate::{alone, assert_refused, convert, fields, for_part, ignoring, pick, qif};

const ROUNDS: u64 = 400;

/// Each form with its lower and upper limit. `~` is where a unit may follow a number.
const FORMS: [(&str, &str); 14] = [
    ("0.50 ±0.05~", "0.45 0.55"),
    (".500 +/-.005~", "0.495 0.505"),
    ("0.5 +0.2/-0.1~", "0.4 0.7"),
    ("0.45 - 0.55~", "0.45 0.55"),
    ("0.5~ MAX", "_ 0.5"),
    ("max. 0.5~", "_ 0.5"),
    ("max.0.5~", "_ 0.5"),
    ("MAX.005~", "_ 0.005"),
    ("MAX .005~", "_ 0.005"),
    ("MIN.005~", "0.005 _"),
    ("MIN.002 MAX.005~", "0.002 0.005"),
    ("≤ 0.5~", "_ 0.5"),
    ("≥ 0.5~", "0.5 _"),
    (">= 0.5~", "0.5 _"),
];
const NAMES: [&str; 7] =
    ["", "Wall", "2X Groove depth", "Outside diameter", "Gap at flange:", "Bearing journal", "C17"];
const ENDS: [&str; 5] = ["", "TYP", "(2 places)", "after plating", "to datum A"];
const UNITS: [&str; 10] = ["mm", "in", "cm", "deg", "HRC", "HB", "psi", "Nm", "MPa", "°C"];

/// The limits and the unit that each format's results, and a plan, take from a text. A refusal must have a line.
fn readings(text: &str) -> Vec<Result<String, String>> {
    let described = qif::file("Length", "", &qif::measurement("PASS", "<Value>0.5</Value>"))
        .replace("<LinearUnit><UnitName>mm</UnitName></LinearUnit>", "")
        .replace("<CharacteristicNominalId>", &format!("<Description>{text}</Description><CharacteristicNominalId>"));
    let files = [
        format!("Char\tRequirement\tValue\tStatus\n1\t{text}\t0.5\tPass\n"),
        format!("Char\tDescription\tValue\tStatus\n1\t{text}\t0.5\tPass\n"),
        format!("K0100 1\nK2001/1 C1\nK2151/1 {text}\nK0001/1 0.5\n"),
        described,
    ];
    let refusal = |error: twinlaw_files::Error| format!("{}: {}", error.line.expect("it names a line"), error.cause);
    let results = files.iter().map(|file| twinlaw_files::patches("a", file.as_bytes(), &for_part("S1"), &alone));
    let results = results.map(|patches| Ok(fields(&patches?, "lower upper unit").remove(0)));
    let plan = twinlaw_files::plan("p", files[0].as_bytes(), &Options::default(), &alone).map(|plan| {
        let line = json!(plan.characteristics[0]);
        ["lower", "upper", "unit"].map(|name| line[name].as_str().unwrap_or("_")).join(" ")
    });
    results.chain([plan]).map(|it| it.map_err(refusal)).collect()
}

#[test]
fn an_ordinary_requirement_keeps_its_limits_and_its_unit_wherever_that_stands() {
    for seed in 0..ROUNDS {
        let rng = &mut Rng::with_seed(seed);
        let ((form, limits), name, end, unit) =
            (pick(rng, &FORMS), pick(rng, &NAMES), pick(rng, &ENDS), pick(rng, &UNITS));
        let (bare, apart) = (form.replace('~', ""), pick(rng, &["(@)", "[@]"]).replace('@', unit));
        let (text, unit) = match rng.u8(..6) {
            0 => (format!("{name} {bare} {end}"), "_"),
            1 => (format!("{name} {} {end}", form.replace('~', &format!(" {unit}"))), unit),
            2 => (format!("{name} {apart} {bare} {end}"), unit),
            3 => (format!("{name} {bare} {apart} {end}"), unit),
            4 => (format!("Size {unit} {bare}"), unit),
            _ => (format!("{name} {bare} {unit}"), unit),
        };
        for reading in readings(text.trim()) {
            assert_eq!(reading, Ok(format!("{limits} {unit}")), "seed {seed}: {text}");
        }
    }
}

#[test]
fn no_limit_is_taken_from_a_requirement_with_a_word_or_a_sign_that_is_not_known() {
    let turning =
        ["no", "not", "never", "avoid", "outside", "free of", "reject if", "except", "keine", "hors", "≠", "不"];
    for seed in 0..ROUNDS {
        let rng = &mut Rng::with_seed(seed);
        let made_up = String::from_iter(std::iter::repeat_with(|| rng.lowercase()).take(7));
        let word = if rng.bool() { pick(rng, &turning) } else { &made_up };
        let form = pick(rng, &FORMS).0.replace('~', pick(rng, &["", " mm"]));
        let mut pieces = vec![pick(rng, &["", "Pores", "Groove depth"]), &form, pick(rng, &ENDS)];
        pieces.insert(rng.usize(..=pieces.len()), word);
        let text = pieces.join(" ");
        for reading in readings(text.trim()) {
            assert!(
                reading.as_ref().is_err_and(|cause| cause.contains("--ignore")),
                "seed {seed}: {text}: {reading:?}"
            );
        }
    }
}

#[test]
fn a_point_that_may_be_the_words_or_the_numbers_and_a_least_defect_are_refused() {
    for text in [
        "max.5",
        "Wall min.25",
        "Thk.2 MIN",
        "Pores ≥ 0.5 mm",
        "0.5 mm/s MAX",
        "Force in N: 0.5-1.0",
        "0.5-1.0 A",
        "Flatness 5 u",
        "Wall thickness -2.5 min",
        "Wall thickness (mm) -2.5 min",
        "Hardness -40 HRC min",
        "Thread depth -12 min",
        "Offset hole depth -12 min",
        "w/o gaps ≥ 0.5",
        "Inspect for undercut ≥ 0.5",
    ] {
        assert_refused("a", format!("Char\tRequirement\tValue\n1\t{text}\t0.9\n"), &for_part("P"), "cannot be read");
    }
}

#[test]
fn a_minimum_is_negative_where_its_quantity_can_be() {
    for text in ["Temperature -40 min", "Hole offset (mm) -40 min", "-40 min"] {
        let file = format!("Char,Requirement,Value\n1,{text},0.9\n");
        assert_eq!(fields(&convert("a", file, &for_part("P")), "lower"), ["-40"], "{text}");
    }
}

#[test]
fn an_unknown_word_is_named_and_needs_no_option_where_it_decides_nothing() {
    let file = |row| format!("Char,Requirement,Lower,Upper,Value\n1,Gudgeon 5 ±0.1 mm,{row}\n");
    let way_on = "if a good value is at least 4.9 and at most 5.1, give --ignore \"Gudgeon\"";
    [",,5", "4.8,5.2,5.15"].into_iter().for_each(|row| assert_refused("a", file(row), &for_part("P"), way_on));
    for (row, options) in [(",,5", ignoring("gudgeon", for_part("P"))), ("4.9,5.1,5", for_part("P"))] {
        assert_eq!(fields(&convert("a", file(row), &options), "lower upper unit"), ["4.9 5.1 mm"]);
    }
    assert_eq!(fields(&convert("a", file(",,OK"), &for_part("P")), "verdict"), ["pass"]);
}

#[test]
fn a_unit_in_a_name_a_heading_or_a_nominal_is_kept() {
    for file in [
        "Char,Value@\nRunout (mm),0.004",
        "Char,Value@\nRunout_mm,0.004",
        "Char,Description,Value@\n1,Length in mm,0.004",
        "Char,Requirement [mm],Value@\n1,0.05 MAX,0.004",
        "Char,Requirement,Upper,Value@\n1,Gap 0.02 mm,0.05,0.004",
    ] {
        assert_eq!(fields(&convert("a", file.replace('@', "") + "\n", &for_part("P")), "unit"), ["mm"], "{file}");
        assert_refused("a", file.replace('@', ",Unit") + ",in\n", &for_part("P"), "different units, in and mm");
    }
    let dfq = "K0100 1\nK2001/1 C1\nK2002/1 Runout (mm)\nK0001/1 0.004\n";
    assert_eq!(fields(&convert("a", dfq, &for_part("P")), "unit"), ["mm"]);
    assert_refused("a", qif::ordinary().replace("R&amp;1", "Bore (in)"), &for_part("S1"), "different units");
    for name in [
        "Depth of the 5 mm hole",
        "Chamfer 45°",
        "Position (M)",
        "Lead in",
        "Tie bar",
        "Hole(s) dia",
        "Corner (RAD)",
        "45-degree chamfer",
        "4 ±0.5 lead in",
        "4 ±0.5 V groove",
    ] {
        assert_eq!(fields(&convert("a", format!("Char,Value\n{name},4\n"), &for_part("P")), "unit"), ["_"], "{name}");
    }
}

#[test]
fn qif_drops_no_limit_unit_or_status_of_a_characteristic() {
    for definition in
        ["<Description>10 +0.1</Description>", &format!("<Description>10.1 ±0.01</Description>{}", qif::OFFSETS)]
    {
        let file = qif::file("Diameter", definition, "");
        let plan = twinlaw_files::plan("p", file.as_bytes(), &Options::default(), &alone);
        assert!(plan.is_err_and(|error| error.cause.contains("may give limits")), "{definition}");
    }
    let in_inches = qif::measurement("NOT_ANALYZED", "<Value linearUnit='inch'>10.1</Value>");
    let file =
        qif::file("Diameter", qif::OFFSETS, &in_inches).replace("<LinearUnit><UnitName>mm</UnitName></LinearUnit>", "");
    assert_refused("a", file, &for_part("S1"), "has a unit");
    let inner =
        "<PitchDiameter><Status><CharacteristicStatusEnum>@</CharacteristicStatusEnum></Status></PitchDiameter>";
    crate::assert_twins("a", &qif::file("Thread", "", &qif::measurement("PASS", inner)), "FAIL", "PASS");
}
