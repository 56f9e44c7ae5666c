//! Enrolling, starting, stopping and crashing.

use crate::harness::{Site, eventually, hold, measure, note};

#[test]
fn what_was_acknowledged_survives_a_kill_and_a_stop() {
    let site = Site::new();
    let (plant, tablet) = (site.plant("lyon", &[]), site.tablet("bay-1", &[]));
    plant.accept("k", hold("P", "H-1"));
    tablet.record(&[measure("P", "bore", "10.0")]);
    let readings = [plant.reading("P"), tablet.reading("P")];
    drop((plant, tablet));
    for _ in 0..2 {
        for (name, reading) in ["lyon", "bay-1"].into_iter().zip(&readings) {
            let node = site.serve(name, "");
            assert_eq!(node.reading("P"), *reading);
            node.stop();
            assert!(!site.path(name).join("node.json").exists());
        }
    }
}

#[test]
fn a_command_says_when_no_node_runs() {
    let site = Site::new();
    site.run("status --data nowhere").fails(&["nowhere is not a data folder"]);
    let tablet = site.tablet("bay-1", &[]);
    tablet.record(&[note("P", "t")]);
    site.run("send --data bay-1 --output shift").ok();
    assert_eq!(site.run("verify --data bay-1 --json").json()["entries"], 1);
    drop(tablet);
    assert!(site.path("bay-1/node.json").exists());
    site.run("read --data bay-1 P").fails(&["no node is running at bay-1"]);
    site.run("status --data bay-1 --wait 0").fails(&["no node was ready"]);
    assert!(site.run("verify --data bay-1").ok().starts_with("sound"));
}

#[test]
fn a_stop_answers_the_reads_that_wait() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    let request =
        format!("GET /v1/reading?part=P&wait_ms=30000 HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", plant.token);
    let mut socket = std::net::TcpStream::connect(&plant.api).unwrap();
    std::io::Write::write_all(&mut socket, request.as_bytes()).unwrap();
    eventually("it waited", || plant.get("/metrics").text().contains("waiting_requests 1").then_some(()));
    plant.stop();
    let answer = std::io::read_to_string(socket).unwrap();
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("stopping"), "{answer}");
}

#[test]
fn a_draining_plant_fails_its_health_check_and_takes_orders_until_a_second_signal() {
    let site = Site::new();
    site.plant("lyon", &[]).stop();
    assert!(site.run("serve --data lyon --drain soon").stderr.contains("such as 10s"));
    let plant = site.serve("lyon", "--drain 1h");
    eventually("it was healthy", || (plant.get("/health").status == 200).then_some(()));
    rustix::process::kill_process(plant.pid(), rustix::process::Signal::TERM).unwrap();
    eventually("it drained", || (plant.get("/health").status != 200).then_some(()));
    plant.get("/health").is_problem(503, "stopping", &["another"]);
    plant.accept("k", hold("P", "H-1"));
    let mut socket = std::net::TcpStream::connect(&plant.api).unwrap();
    std::io::Write::write_all(&mut socket, b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    assert!(std::io::read_to_string(socket).unwrap().contains("connection: close"));
    plant.stop();
}

#[test]
fn a_device_is_enrolled_without_its_key_leaving_it() {
    let site = Site::new();
    let key = site.run("keygen --data bay-1").ok();
    assert_eq!(site.run("keygen --data bay-1").ok(), key);
    site.run("serve --data bay-1").fails(&["not a data folder"]);
    site.run(&format!("enrol fleet --role tablet --name bay-1 --key {key} --output grant")).ok();

    site.run("keygen --data bay-2").ok();
    site.run("accept --data bay-2 grant").fails(&["another key"]);
    site.run(&format!("accept --data bay-1 grant --fleet {}", "0".repeat(64))).fails(&["another fleet"]);
    site.run(&format!("accept --data bay-1 grant --fleet {}", site.fleet_id)).ok();
    let (plant, tablet) = (site.plant("lyon", &[]), site.serve("bay-1", ""));
    tablet.record(&[note("P", "t")]);
    assert_eq!(tablet.sync(&plant).json()["sent"], 1);
}

#[test]
fn a_port_that_is_taken_is_named() {
    let site = Site::new();
    let plant = site.plant("lyon", &[]);
    site.run("enrol fleet --role tablet --name bay-1 --data bay-1").ok();
    site.run(&format!("serve --data bay-1 --api {}", plant.api)).fails(&["cannot listen on", &plant.api]);
}

/// The sample unit gives `--api` and `--listen`, and the operator's options after them.
#[test]
fn the_later_of_two_addresses_counts() {
    let site = Site::new();
    site.run("enrol fleet --role tablet --name bay-1 --data bay-1").ok();
    let tablet = site.serve("bay-1", "--api 127.0.0.1:1 --api 127.0.0.1:0");
    assert!(!tablet.api.ends_with(":1"), "{}", tablet.api);
}

#[test]
fn a_replacement_founds_no_fleet_even_with_a_new_plant_whose_folder_was_copied() {
    let site = Site::new();
    for data in ["lyon", "replacement"] {
        let key = site.run(&format!("keygen --data {data}")).ok();
        site.run(&format!("enrol fleet --role plant --name lyon --key {} --output grant", key.trim())).ok();
        site.run(&format!("accept --data {data} grant")).ok();
    }
    site.run("enrol fleet --role plant --name graz --data made").ok();
    let copied = std::process::Command::new("cp").arg("-pR").args([site.path("made"), site.path("graz")]).status();
    assert!(copied.unwrap().success());
    assert_eq!(site.serve("lyon", "").status()["ready"], true);
    let replacement = site.launch("replacement", "", &[]);
    let graz = site.launch("graz", &format!("--peer {}", replacement.address), &[]);
    for plant in [&graz, &replacement] {
        eventually("the plant waits", || {
            plant.status()["waiting_for"].as_str()?.contains("has lost its store").then_some(())
        });
    }
}

#[test]
fn an_enrolment_that_failed_makes_no_replacement_of_the_next() {
    let site = Site::new();
    site.write("file", "");
    site.run("enrol fleet --role plant --name lyon --data file/lyon").fails(&["file"]);
    let again = site.run("enrol fleet --role plant --name lyon --data lyon");
    assert_eq!((again.code, &*again.stderr), (Some(0), ""));
    site.serve("lyon", "");
}
