//! Saved files of options, and the one that a refusal prints.

use crate::{alone, convert, fields, for_part};
use twinlaw_files::{Options, options_for_patches, options_for_plan};

fn saved(text: impl AsRef<[u8]>) -> Result<Options, String> {
    Options::default().with_saved("shop.options", text.as_ref()).map_err(|error| error.to_string())
}

fn needed(file: impl AsRef<[u8]>, options: &Options) -> String {
    options_for_patches("a.csv", file.as_ref(), options, &alone).unwrap()
}

/// The lines that are options, or would be without their `#`.
fn offered(needed: &str) -> Vec<&str> {
    needed.lines().filter(|line| line.starts_with("--") || line.starts_with("# --")).collect()
}

#[test]
fn every_option_reads_back_from_its_words_however_the_file_was_saved() {
    let text = "# For the CMM\n--part 'PN/{serial}' --rename --same-piece\n\n--one-serial\n--encoding=windows-1252\n\
        --column \"value=Ist (µm)\"\n--ignore \"Op's note\" # of line 3\n--ignore -\n--decimal comma\n--lower-tolerance signed\n\
        --blank-tolerance open\n--blank-field above\n--blank-gauge none\n--gauge-list one\n--date-order day-first\n\
        --utc-offset EST=-05:00,-06:00";
    let words = saved(text).unwrap().words();
    assert_eq!((words.len(), &saved(text).unwrap().ignore[..]), (16, &["Op's note", "-"].map(String::from)[..]));
    let utf_16 = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
    let forms = [
        words.join("\n"),
        words.join(" "),
        format!("\u{feff}{}", text.replace('\n', "\r\n")),
        text.replace('\n', "\r"),
    ];
    for form in forms.map(String::into_bytes).into_iter().chain([utf_16]) {
        assert_eq!(saved(form).unwrap().words(), words);
    }
}

#[test]
fn the_command_line_overrules_a_choice_and_adds_to_a_list() {
    let given = Options { decimal: "point".parse().ok(), ignore: vec!["two\nlines".into()], ..for_part("S1") };
    let all = given.with_saved("a", b"--decimal comma --ignore Foo --part 'X/{serial}'").unwrap();
    assert_eq!((all.part, all.decimal), (given.part, given.decimal));
    assert_eq!(all.ignore, ["Foo", "two\nlines"]);
}

#[test]
fn a_saved_file_that_is_unclear_or_about_one_load_is_refused_with_its_line() {
    for (line, says) in [
        ("--ignore Op note", "\"note\" is no option"),
        ("--ignore Op's", "quote"),
        ("--ignore", "missing"),
        ("--colour red", "\"--colour\" is no option"),
        ("--decimal comma", "twice"),
        ("--gauge-list one|several", "one or several"),
        ("--utc-offset +HH:MM", "--utc-offset"),
        ("--rename=no", "no value"),
        ("--part SN-1", "command line"),
        ("--again", "command line"),
        ("--missing-serial S1", "command line"),
    ] {
        let error = saved(format!("--decimal point\n{line}\n--ignore x")).unwrap_err();
        assert!(error.starts_with("shop.options line 2: ") && error.contains(says), "{line}: {error}");
    }
    assert!(saved(b"--ignore Pr\xfcfer").unwrap_err().contains("UTF-8"));
    assert!(saved("#".repeat(70_000)).unwrap_err().contains("64 KiB"));
}

#[test]
fn one_refusal_has_every_option_and_leaves_each_choice_to_a_person() {
    let file = b"Serial\tChar\tValue\tDate\tPr\xfcfplan\tFixture \"B\"\nS1\tbore\t1,234\t03/04/2026 07:05\tp1\tf2\n";
    let given = Options { utc_offset: "+01:00".parse().ok(), ..for_part("S1") };
    let needed = needed(file, &given);
    let mut lines = offered(&needed);
    lines.sort_unstable();
    let choices = ["day-first", "month-first", "year-first"].map(|it| format!("# --date-order {it}"));
    let plain =
        ["--encoding windows-1252", "--ignore \"Fixture \\\"B\\\"\"", "--ignore \"Prüfplan\"", "--utc-offset +01:00"];
    assert_eq!(
        lines,
        [&choices.each_ref().map(String::as_str)[..], &["# --decimal comma", "# --decimal point"], &plain].concat()
    );
    assert!(twinlaw_files::patches("a.csv", file, &saved(&needed).unwrap(), &alone).is_err());
    let chosen =
        needed.replace("# --decimal comma", "--decimal comma").replace("# --date-order month", "--date-order month");
    assert_eq!(fields(&convert("a.csv", file, &saved(chosen).unwrap()), "value at"), ["1.234 2026-03-04T06:05:00Z"]);
}

#[test]
fn a_text_that_may_tell_of_a_failure_is_never_ignored_unasked() {
    let needed = needed("Serial,Char,Value,Foo,Class\nS1,bore,10.0,x1,FAIL\n", &Options::default());
    let mut lines = offered(&needed);
    lines.sort_unstable();
    assert_eq!(lines, ["# --column verdict=\"Class\"", "# --ignore \"Class\"", "--ignore \"Foo\""], "{needed}");
    let needed = self::needed("Serial,Char,Value,Foo,Bar\nS1,bore,10.0,x1,cracked\n", &Options::default());
    assert_eq!(offered(&needed), ["--ignore \"Foo\"", "# --ignore \"Bar\""], "{needed}");
    let needed = self::needed("Serial,Char,Value,Foo\nS1,bore,10.0,x1\n,,10.1,\n", &Options::default());
    assert_eq!(offered(&needed), ["--ignore \"Foo\"", "# --ignore \"10.1\""], "{needed}");
}

#[test]
fn what_no_option_settles_is_told_too_and_a_lone_refusal_is_not_told_twice() {
    let needed = needed("Serial,Char,Value,Foo\nS1,bore,10.0,x1\n1.23E+11,bore,10.1,\n", &Options::default());
    assert!(needed.contains("still refused: line 3") && offered(&needed) == ["--ignore \"Foo\""], "{needed}");
    for file in ["Serial,Char,Value,Foo\nS1,bore,10.0,x1\n", "Serial,Char,Value\nS1,bore,10.0\n", "nothing"] {
        assert_eq!(options_for_patches("a.csv", file.as_bytes(), &Options::default(), &alone), None, "{file}");
    }
}

#[test]
fn a_plan_gets_its_options_likewise() {
    let file = b"Char,Lower,Upper,Foo,Bar\nbore,9.9,10.1,x1,y2\n";
    let needed = options_for_plan("a.csv", file, &Options::default(), &alone).unwrap();
    assert_eq!(twinlaw_files::plan("a.csv", file, &saved(needed).unwrap(), &alone).unwrap().characteristics.len(), 1);
}
