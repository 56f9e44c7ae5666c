//! What is made out of a refused file.

use twinlaw_files::{Glimpse, Options};

use crate::alone;

#[track_caller]
fn glimpses(text: &str) -> Vec<Glimpse> {
    twinlaw_files::patches("a.csv", text.as_bytes(), &Options::default(), &alone).unwrap_err().skimmed.unwrap().results
}

fn fails_its_part(text: &str) -> bool {
    glimpses(text).iter().any(|it| it.fails && it.part.as_deref() == Some("P"))
}

#[test]
fn a_file_that_is_refused_for_the_words_of_its_failure_fails_its_part() {
    for text in [
        "Serial,Char,Value,Status\nP,C1,10,FAIL - see NCR\n",
        "Serial,Char,Value,Status\nP,C1,10,FAILED!\n",
        "Serial,Char,Value,Status\nP,C1,10,FAIL - see NCR, burr\n",
        "Serial,Char,Value,Yes,No\nP,C1,10,,X\n",
        "Serial,Char,Value\nP,C1,10\n\nConforms:,Yes,,No,X\n",
        "Serial,Char,Value,Conforms\nP,C1,10,out of tol (minor)\n",
        "Serial,Char,Value,Finding\nP,C1,10,cracked\n",
        "Serial,Char,Description,Value\nP,C1,thread damaged,10\n",
        "Serial: P\nResult: Rejected (NCR 12)\nChar,Value\nC1,10\n",
        "Serial: P\nChar,Value\nC1,10\n\nOutcome of MRB: scrapped at op 20\n",
        "REJECTED\nSerial,Char,Value\nP,C1,10\n",
        "*** PART REJECTED ***\nSerial,Char,Value\nP,C1,10\n",
    ] {
        assert!(fails_its_part(text), "{text}");
    }
}

#[test]
fn a_file_that_is_refused_for_other_words_does_not() {
    for text in [
        "Serial,Char,Value,Status\nP,C1,10,PASS - see note\n",
        "Serial,Char,Value,Finding\nP,C1,10,no cracks\n",
        "Serial,Char,Description,Value,Foo\nP,C1,Crack test,10,1\n",
        "Crack inspection report\nFoo: bar\nSerial,Char,Value\nP,C1,10\n",
    ] {
        assert!(!fails_its_part(text), "{text}");
    }
}

#[test]
fn a_value_below_a_merged_characteristic_is_judged_as_that_ones() {
    let all = glimpses("Serial,Char,Value\nP,C1,10.0\nP,,11.0\n");
    assert_eq!(Vec::from_iter(all.iter().map(|it| it.characteristic.as_deref())), [Some("C1"); 2]);
}
