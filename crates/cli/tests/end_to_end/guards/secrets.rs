//! Keys and tokens stay with their owner.

use super::assert_served;
use crate::harness::{Site, hold};
use base64::Engine;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[test]
fn no_secret_is_in_a_log_an_answer_or_a_file_that_others_can_read() {
    let site = Site::new();
    let [plant, tablet] = [("plant", "lyon"), ("tablet", "bay-1")].map(|(role, name)| {
        site.run(&format!("enrol fleet --role {role} --name {name} --data {name}")).ok();
        site.serve(name, "--log trace")
    });
    let named = site.run("token add --data lyon erp").ok().trim().to_owned();
    let mut said = String::new();
    for token in [&named, &format!("{named}x"), &plant.token] {
        let bearer = format!("Bearer {token}");
        for target in ["/v1/status", "/metrics", "/v1/nothing"] {
            said += &String::from_utf8_lossy(&plant.call_with("GET", target, &[("Authorization", &bearer)], b"").body);
        }
    }
    plant.accept("k", hold("P", "H-1"));
    assert_served(&tablet, &plant);
    said += &site.run("backup --data lyon --output copy").ok();
    site.run("restore copy --data restored").ok();
    site.run("keygen --data unenrolled").ok();
    let mut secrets = vec![named, plant.token.clone(), tablet.token.clone()];
    [plant, tablet].into_iter().for_each(|node| node.stop());
    said += &(site.read("lyon.log") + &site.read("bay-1.log"));
    assert!(said.contains("TRACE"));

    for folder in ["fleet", "lyon", "bay-1", "unenrolled"] {
        let text = site.read(&format!("{folder}/key")).trim().to_owned();
        let seed = hex::decode(&text[text.len() - 64..]).unwrap();
        let as_numbers = format!("{seed:?}").trim_matches(['[', ']']).to_owned();
        secrets.extend([hex::encode(&seed), base64::prelude::BASE64_STANDARD_NO_PAD.encode(&seed[..30]), as_numbers]);
    }
    let has_secret = |text: &str| secrets.iter().any(|secret| text.contains(secret));
    assert!(!has_secret(&said));
    let mut guarded = files(&site.path(""));
    guarded.retain(|file| has_secret(&String::from_utf8_lossy(&std::fs::read(file).unwrap())));
    assert!(guarded.contains(&site.path("restored/key")) && guarded.contains(&site.path("lyon/api-token")));
    for file in guarded {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", file.display());
    }
}

/// The system gives the files of a process that cannot be dumped to root's group.
#[test]
fn no_command_can_leave_a_core_dump() {
    use std::os::unix::{fs::MetadataExt, process::CommandExt};
    let site = Site::new();
    site.run("enrol fleet --role tablet --name bay-1 --data bay-1").ok();
    for (variable, is_dumpable) in [("NOTHING", false), ("TWINLAW_DUMPABLE", true)] {
        let mut command = site.command("serve --data bay-1 --log off");
        if rustix::process::getegid().is_root() {
            command.gid(1);
        }
        let mut node = command.env(variable, "1").spawn().unwrap();
        let ready = site.run("status --data bay-1 --wait 60").code;
        let group = std::fs::metadata(format!("/proc/{}/status", node.id())).map(|file| file.gid());
        node.kill().and(node.wait()).unwrap();
        assert_eq!((ready, group.unwrap() != 0), (Some(0), is_dumpable));
    }
}
