//! What `record` and `plan` ask of a tablet, beyond what the file itself says.

use crate::harness::*;

#[test]
fn a_serial_that_may_be_a_list_must_name_a_part_that_the_tablet_knows_or_follows() {
    let site = Site::new();
    let tablet = site.tablet("bay", &[]);
    let record = |serial: &str, options: &str| {
        site.write("a.csv", format!("Serial,Char,Result\nS9,leak,OK\n{serial},leak,NOK\n"));
        site.run(&format!("record a.csv --again {options}"))
    };
    site.run("follow --data bay 2026-0012").ok();
    record("4711/5822", "--data bay").fails(&["a.csv line 3", "several serial", "--one-serial"]);
    record("2026-0012", "--dry-run").fails(&["--one-serial"]);
    tablet.get("/v1/reading?part=S9").is_problem(404, "no-such-part", &[]);
    record("2026-0012", "--data bay").ok();

    site.run("follow --data bay --all").ok();
    tablet.record(&[note("1001-1250", "a note decides nothing"), measure("7-12", "bore", "10")]);
    record("1001-1250", "--data bay").fails(&["--one-serial"]);
    record("1001-1250", "--data bay --one-serial").ok();
    record("7-12", "--data bay").ok();
}
