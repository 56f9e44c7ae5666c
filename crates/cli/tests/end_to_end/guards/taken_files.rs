//! Another program removes a running node's files.

use crate::harness::{Site, json_lines, note};

#[test]
fn a_tablet_whose_store_is_emptied_acknowledges_nothing_more_and_a_backup_saves_the_rest() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    tablet.record(&[note("P", "sealed")]);
    tablet.sync(&plant).json();
    tablet.record(&[note("P", "unsealed")]);
    for file in std::fs::read_dir(site.path("bay-1/store")).unwrap() {
        // The node may have renamed a draft meanwhile.
        let path = file.unwrap().path();
        assert!(std::fs::remove_file(&path).is_ok() || path.extension() == Some("new".as_ref()), "{path:?}");
    }
    let says = ["has been removed or replaced"];
    tablet.call("POST", "/v1/patches", json_lines(&[note("P", "refused")])).is_problem(503, "storage", &says);
    tablet.get("/health").is_problem(503, "storage", &says);
    assert!(site.run("status --data bay-1").ok().contains(says[0]));
    assert_eq!(site.run("verify --data bay-1").code, Some(3));

    site.run("backup --data bay-1 --output backup").ok();
    drop(tablet);
    site.run("restore backup --data restored").ok();
    site.serve("restored", "").sync(&plant).json();
    let trail = site.run("trail --data lyon P").ok();
    assert!(trail.contains("unsealed") && !trail.contains("refused"), "{trail}");
}

#[test]
fn a_tablet_whose_folder_is_moved_shows_what_is_unsent_and_a_backup_saves_that() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    tablet.record(&[note("P", "unsent")]);
    std::fs::rename(site.path("bay-1"), site.path("moved")).unwrap();
    let refused = tablet.call("POST", "/v1/patches", json_lines(&[note("P", "refused")]));
    refused.is_problem(503, "storage", &["Back the node up"]);
    assert_eq!(tablet.get("/v1/status").json()["unsent"], 1);
    assert!(tablet.get("/metrics").text().contains("twinlaw_disk_problem 1\n"));

    site.run("backup --data moved --output backup").ok();
    drop(tablet);
    site.run("restore backup --data restored").ok();
    site.serve("restored", "").sync(&plant).json();
    assert!(site.run("trail --data lyon P").ok().contains("unsent"));
}
