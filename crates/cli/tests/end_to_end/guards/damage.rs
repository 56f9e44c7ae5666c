//! Bytes that change on the disk are found, never served, and mended.

use super::noise;
use crate::harness::{Answer, Node, Site, converge, encoded, eventually, hold, json_lines, note};
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const ONE_BIT: &[u8] = &[0x10];
const WIDE: &[u8] = &[0xa5; 300];

fn files(site: &Site, node: &str, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(site.path(&format!("{node}/store"))).unwrap().map(Result::unwrap);
    entries.filter(|entry| entry.file_name().to_str().unwrap().starts_with(prefix)).map(|entry| entry.path()).collect()
}

/// Takes all parity of a node's logs, in files and in heads.
pub(super) fn lose_parity(site: &Site, node: &str) {
    files(site, node, "parity-").into_iter().for_each(|file| fs::remove_file(file).unwrap());
    for path in files(site, node, "").into_iter().filter(|path| head_bytes(path) > 0) {
        fs::File::options().write(true).open(path).unwrap().write_all_at(&[0; 16 * 4368], 4096).unwrap();
    }
}

fn head_bytes(path: &Path) -> u64 {
    if path.file_name().unwrap().to_str().unwrap().contains(".v2.") { 81_920 } else { 0 }
}

/// The middle of what follows the file's head, if it has one.
pub(super) fn middle_of(path: &Path) -> u64 {
    head_bytes(path).midpoint(path.metadata().unwrap().len())
}

/// Flips these bits in the middle of the node's largest file of a kind, and takes the parity that could undo that.
fn scribble(site: &Site, node: &str, prefix: &str, bits: &[u8]) {
    lose_parity(site, node);
    let path = files(site, node, prefix).into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let file = fs::File::options().read(true).write(true).open(&path).unwrap();
    let (middle, mut bytes) = (middle_of(&path), bits.to_vec());
    file.read_exact_at(&mut bytes, middle).unwrap();
    bytes.iter_mut().zip(bits).for_each(|(byte, bits)| *byte ^= bits);
    file.write_all_at(&bytes, middle).unwrap();
}

fn trail(node: &Node, part: &str) -> Answer {
    node.get(&format!("/v1/trail?part={}", encoded(part)))
}

fn faults(node: &Node) -> u64 {
    node.call("POST", "/v1/verify", "").json()["fault_count"].as_u64().unwrap()
}

/// Two plants that hold 100 KiB about P, which a tablet wrote, and an order that builds on it.
fn plants(site: &Site) -> (Node, Node) {
    let graz = site.plant("graz", &[]);
    let (lyon, tablet) = (site.plant("lyon", &[&graz]), site.tablet("writer", &[]));
    tablet.record(&noise("P", 100));
    tablet.sync(&lyon).json();
    eventually("graz had the patches", || (trail(&graz, "P").status == 200).then_some(()));
    lyon.accept("k", hold("P", "H-1"));
    converge(&[&lyon, &graz]);
    (lyon, graz)
}

#[test]
fn a_running_plant_repairs_a_bit_itself_and_more_from_a_peer() {
    let site = Site::new();
    let (lyon, graz) = plants(&site);
    scribble(&site, "lyon", "log", ONE_BIT);
    assert_eq!((faults(&lyon), lyon.status()["recovery"]["repaired_bits"].take()), (0, json!(1)));

    // With no peer, the damage stays, and is passed on to nobody.
    let (sound, graz_address) = (trail(&graz, "P").body, graz.address.clone());
    graz.stop();
    scribble(&site, "lyon", "log", WIDE);
    assert!(faults(&lyon) > 0);
    assert!(lyon.status()["damage"][0].as_str().unwrap().contains("needs a copy from a peer"));
    let tablet = site.tablet("bay-1", &[]);
    tablet.call("PUT", "/v1/worklist", r#"{"all":true}"#).json();
    tablet.sync(&lyon).is_problem(503, "deferred", &["damaged"]);
    let shown = trail(&lyon, "P");
    assert!(shown.status == 503 || shown.body == sound);

    let graz = site.serve("graz", &format!("--peer {} --advertise {graz_address}", lyon.address));
    eventually("the damage was mended", || (lyon.status()["damage"] == json!([])).then_some(()));
    assert_eq!((faults(&lyon), trail(&lyon, "P").body), (0, trail(&graz, "P").body));
    tablet.sync(&lyon).json();
}

#[test]
fn a_plant_that_starts_damaged_catches_up_before_it_answers() {
    for bits in [ONE_BIT, WIDE] {
        let site = Site::new();
        let (lyon, graz) = plants(&site);
        lyon.stop();
        scribble(&site, "lyon", "log", bits);
        let lyon = site.serve("lyon", &format!("--peer {}", graz.address));
        assert_eq!((trail(&lyon, "P").body, faults(&lyon)), (trail(&graz, "P").body, 0));
        assert_eq!(lyon.status()["recovery"]["cut_at"].is_u64(), bits == WIDE);
        assert_eq!(site.run("status --data lyon").ok().contains("was damaged at byte"), bits == WIDE);
        lyon.accept("after", hold("P", "H-2"));
        converge(&[&lyon, &graz]);
    }
}

#[test]
fn a_torn_tail_is_dropped_and_reported() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    plant.accept("k", hold("P", "H-1"));
    let reading = plant.reading("P");
    plant.stop();
    let log = files(&site, "lyon", "log.v").remove(0);
    fs::write(&log, [fs::read(&log).unwrap(), vec![0x11; 500]].concat()).unwrap();
    let plant = site.serve("lyon", "");
    assert_eq!((plant.reading("P"), plant.status()["recovery"]["torn_bytes"].take()), (reading, json!(500)));
}

#[test]
fn a_damaged_or_deleted_index_is_made_again() {
    let site = Site::new();
    let (mut plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    // More than a checkpoint's worth of log, in enough lanes to fill a few blocks of the index.
    let parts: Vec<_> = (0..100).map(|number| format!("P-{number}")).collect();
    tablet.record(&parts.iter().flat_map(|part| noise(part, 120)).collect::<Vec<_>>());
    tablet.sync(&plant).json();
    eventually("there was an index", || files(&site, "lyon", "index.checkpoint").pop());
    let readings = |plant: &Node| -> Vec<Value> {
        let read = |part| {
            let answer = plant.get(&format!("/v1/reading?part={part}"));
            (answer.status != 200).then(|| answer.is_problem(503, "damaged", &["index"]));
            (answer.status == 200).then(|| answer.json())
        };
        parts.iter().map(|part| eventually("the part could be read", || read(part))).collect()
    };
    let (sound, rebuilds) =
        (readings(&plant), || site.read("lyon.log").matches("rebuilding the damaged index").count());
    for (running, bits) in [(true, ONE_BIT), (true, WIDE), (false, ONE_BIT), (false, WIDE)] {
        let before = rebuilds();
        drop(plant);
        (!running).then(|| scribble(&site, "lyon", "index.segment", bits));
        plant = site.serve("lyon", "");
        running.then(|| scribble(&site, "lyon", "index.segment", bits));
        assert!(readings(&plant) == sound);
        eventually("the rebuilding was logged", || (rebuilds() > before).then_some(()));
        eventually("the index was saved", || files(&site, "lyon", "index.checkpoint").pop());
    }
    for prefix in ["index.segment", "index"] {
        drop(plant);
        files(&site, "lyon", prefix).into_iter().for_each(|file| fs::remove_file(file).unwrap());
        plant = site.serve("lyon", "");
        assert!(readings(&plant) == sound && faults(&plant) == 0);
    }
}

/// Its lanes came in unsealed packs, which no peer has a copy of. It has an unsent patch that builds on them.
#[test]
fn a_work_list_tablet_fetches_damaged_lanes_again() {
    for running in [true, false] {
        let site = Site::new();
        let ((lyon, _graz), mut tablet) = (plants(&site), site.tablet("bay-1", &[]));
        tablet.call("PUT", "/v1/worklist", r#"{"parts":["P"]}"#).json();
        tablet.sync(&lyon).json();
        tablet.record(&[note("P", "on top")]);
        scribble(&site, "bay-1", "log", WIDE);
        if running {
            assert!(faults(&tablet) > 0);
            eventually("the tablet opened its data again", || {
                site.read("bay-1.log").matches("serving").nth(1).map(drop)
            });
        } else {
            drop(tablet);
            tablet = site.serve("bay-1", "");
        }
        let recovery = tablet.status()["recovery"].take();
        assert!(recovery["cut_at"].is_u64() && recovery["journal"][0].as_str().unwrap().contains("new ids"));
        eventually("the patch was delivered", || (tablet.sync(&lyon).status == 200).then_some(()));
        assert!(trail(&lyon, "P").text().contains("on top"));
        assert_eq!((trail(&tablet, "P").body, faults(&tablet)), (trail(&lyon, "P").body, 0));
    }
}

#[test]
fn a_tablet_goes_on_with_what_can_be_read_of_its_journal() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    let earlier = tablet.record(&[note("P", "before"), note("untouched", "before")])["ids"].take();
    tablet.record(&[noise("P", 20), noise("Q", 20)].concat());
    let later = json_lines(&[note("P", "after"), note("Q", "after"), note("untouched", "after")]);
    let later = tablet.call("POST", "/v1/patches", later).json()["ids"].take();
    drop(tablet);
    scribble(&site, "bay-1", "journal", WIDE);
    let damaged = fs::read(&files(&site, "bay-1", "journal")[0]).unwrap();

    let tablet = site.serve("bay-1", "");
    let said = tablet.status()["recovery"]["journal"].take();
    let kept = &files(&site, "bay-1", "damaged-journal")[0];
    assert!(said[0].as_str().unwrap().contains(kept.file_name().unwrap().to_str().unwrap()), "{said}");
    let kept = fs::read(kept).unwrap();
    assert!(kept.len() > 40 << 10 && damaged.windows(kept.len()).any(|bytes| bytes == kept));
    assert!(site.run("status --data bay-1").ok().contains("record them again"));
    tablet.record(&[note("P", "going on")]);
    drop(tablet);

    let tablet = site.serve("bay-1", "");
    assert_eq!(tablet.sync(&plant).json()["sent"], 6);
    let trails = ["P", "Q", "untouched"].map(|part| trail(&plant, part).text().to_owned()).concat();
    assert_eq!(trails.matches(r#""after""#).count(), 3);
    assert!([&earlier[0], &earlier[1], &later[2]].iter().all(|id| trails.contains(id.as_str().unwrap())));
}
