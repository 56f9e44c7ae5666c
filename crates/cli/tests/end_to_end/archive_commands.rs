//! `twinlaw archive`, on what a real plant has archived.

use crate::harness::{Site, eventually, hold, measure, revise};
use base64::Engine;
use serde_json::json;
use std::path::{Path, PathBuf};

fn files(path: &Path) -> Vec<PathBuf> {
    path.read_dir().map_or(vec![path.into()], |all| all.flat_map(|entry| files(&entry.unwrap().path())).collect())
}

#[test]
fn an_archive_is_listed_verified_mended_and_exported_from_with_no_node() {
    let site = Site::new();
    ["a", "b", "new"].into_iter().for_each(|name| std::fs::create_dir(site.path(name)).unwrap());
    site.run("enrol fleet --role plant --name lyon --data lyon").ok();
    let (lyon, bay) = (site.serve("lyon", "--archive a --archive b --disk-budget 32MiB"), site.tablet("bay", &[]));
    lyon.accept("plan", revise("SN-1"));
    lyon.accept("hold", hold("SN-1", "H-1"));
    bay.record(&[measure("SN-1", "bore", "10.2")]);
    for era in 1..=3 {
        let mut photo = vec![0; 700_000];
        fastrand::Rng::with_seed(era).fill(&mut photo);
        let base64 = base64::engine::general_purpose::STANDARD.encode(photo);
        let attachment = json!({"name": "a.png", "type": "image/png", "base64": base64});
        bay.record(&[json!({"kind": "note", "part": "SN-2", "text": "", "attachment": attachment})]);
        bay.sync(&lyon).json();
        eventually("the era is attested", || (lyon.status()["archive"]["era"].as_u64() >= Some(era)).then_some(()));
    }
    let reading = site.run("read --data lyon SN-1 --json").ok();
    drop((lyon, bay));

    let run = |words: &str| site.run(&format!("archive {words} --fleet {}", site.fleet_id));
    let list = run("list --archive a --json").json();
    assert!(list["eras"].as_array().unwrap().len() >= 2 && list["attesters"] == json!(["lyon"]), "{list}");
    assert!(run("verify --archive a --archive b").ok().contains("are whole"));
    run("verify --archive a --from 90").fails(&["no era"]);
    run("list --archive new").fails(&["no era that a plant of this fleet has signed"]);
    site.run(&format!("archive list --archive a --fleet {}", Site::new().fleet_id)).fails(&["another fleet"]);

    let largest = files(&site.path("a")).into_iter().max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    std::fs::write(&largest, "damaged").unwrap();
    for places in ["--archive a", "--archive a --archive b"] {
        let ran = run(&format!("verify {places}"));
        assert!(ran.code == Some(3) && ran.stdout.contains("gave other bytes"), "{ran:?}");
    }
    assert_eq!(std::fs::read(&largest).unwrap(), b"damaged");
    assert_eq!(run("mend --archive a --archive new").code, Some(3));
    assert!(!site.path("new/id").exists());
    assert_eq!(run("mend --archive a --archive b --json").json()["copied"], 1);
    run("mend --archive a --archive new").ok();
    run("verify --archive new").ok();

    site.run("enrol fleet --role tablet --name auditor --data auditor").ok();
    site.run("archive export --archive new --data auditor SN-1 --output part").ok();
    assert_eq!(site.run(&format!("replay part --fleet {}", site.fleet_id)).ok(), reading);
    site.run("archive export --archive new --data auditor SN-9 --output none").fails(&["SN-9"]);
}
