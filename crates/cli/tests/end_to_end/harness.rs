use crate::openapi;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use twinlaw_node::Running;
use ureq::http::{HeaderMap, Request};

/// Far longer than anything takes. Running out of it means that the thing never happens.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Polls until `outcome` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut outcome: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(outcome) = outcome() {
            return outcome;
        }
        assert!(started.elapsed() < PATIENCE, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(15));
    }
}

/// Waits until whole-history nodes have one history hash.
#[track_caller]
pub fn converge(nodes: &[&Node]) {
    eventually("the nodes had one history", || {
        let hashes: Vec<_> = nodes.iter().map(|node| node.status()["history_hash"].take()).collect();
        hashes.iter().all(|hash| *hash == hashes[0]).then_some(())
    });
}

pub fn measure(part: &str, characteristic: &str, value: &str) -> Value {
    json!({ "kind": "measure", "part": part, "characteristic": characteristic, "value": value, "unit": "mm" })
}

pub fn note(part: &str, text: &str) -> Value {
    json!({ "kind": "note", "part": part, "text": text })
}

pub fn hold(part: &str, reference: &str) -> Value {
    json!({ "kind": "hold", "part": part, "ref": reference, "text": "gauge out of calibration" })
}

/// A plan whose one characteristic, `bore`, is from 9.9 to 10.1 mm.
pub fn revise(part: &str) -> Value {
    let bore = json!({ "characteristic": "bore", "lower": "9.9", "upper": "10.1", "unit": "mm" });
    json!({ "kind": "revise", "part": part, "revision": "A", "characteristics": [bore] })
}

pub fn order(key: &str, step: Value) -> String {
    json!({ "key": key, "by": "quality", "steps": [step] }).to_string()
}

pub fn json_lines(patches: &[Value]) -> String {
    patches.iter().map(|patch| format!("{patch}\n")).collect()
}

pub fn encoded(text: &str) -> String {
    form_urlencoded::byte_serialize(text.as_bytes()).collect()
}

/// A scratch folder with a fleet in `fleet/`. Commands run in it, and each node's data folder has the node's name.
pub struct Site {
    folder: tempfile::TempDir,
    pub fleet_id: String,
    /// Each command gets these variables, and no others that begin with `AWS_`.
    pub environment: Vec<(String, String)>,
    /// The next plant that [`Site::serve`] starts is told to found the fleet.
    pub awaits_founding: AtomicBool,
}

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    /// Standard output, of a command that succeeded.
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.ok()).unwrap()
    }

    /// Asserts an ordinary failure whose message says each of these things.
    #[track_caller]
    pub fn fails(self, says: &[&str]) {
        assert!(self.code == Some(1) && says.iter().all(|words| self.stderr.contains(words)), "{self:?}");
    }
}

impl Site {
    pub fn new() -> Site {
        let (folder, awaits_founding) = (tempfile::tempdir().unwrap(), AtomicBool::new(true));
        let mut site = Site { folder, fleet_id: String::new(), environment: Vec::new(), awaits_founding };
        site.fleet_id = site.run("init fleet").ok().trim().to_owned();
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.path(name), content).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// `line` is split at spaces.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_twinlaw"));
        command.current_dir(self.folder.path()).args(line.split_whitespace());
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_string_lossy().starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.envs(self.environment.iter().cloned());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        self.run_with_input(line, "")
    }

    pub fn run_with_input(&self, line: &str, input: &str) -> Ran {
        let mut child = self.command(line).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        let output = child.wait_with_output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Ran { code: output.status.code(), stdout, stderr }
    }

    /// Enrols and starts a plant, and waits until it is ready.
    pub fn plant(&self, name: &str, peers: &[&Node]) -> Node {
        self.enrol_and_serve("plant", name, peers)
    }

    /// The same for a later plant that is told to found a fleet of its own.
    pub fn lone_plant(&self, name: &str) -> Node {
        self.run(&format!("enrol fleet --role plant --name {name} --data {name}")).ok();
        self.awaits_founding.store(true, Relaxed);
        self.serve(name, "--start-alone")
    }

    /// The same for a tablet. It listens too, so that other tablets can sync with it.
    pub fn tablet(&self, name: &str, peers: &[&Node]) -> Node {
        self.enrol_and_serve("tablet", name, peers)
    }

    fn enrol_and_serve(&self, role: &str, name: &str, peers: &[&Node]) -> Node {
        self.run(&format!("enrol fleet --role {role} --name {name} --data {name}")).ok();
        self.serve(name, &peers.iter().map(|peer| format!("--peer {} ", peer.address)).collect::<String>())
    }

    /// Starts a node that is enrolled, and waits until it is ready. The site's first plant founds the fleet.
    pub fn serve(&self, name: &str, options: &str) -> Node {
        self.serve_with(name, options, &[])
    }

    pub fn serve_with(&self, name: &str, options: &str, environment: &[(&str, PathBuf)]) -> Node {
        let node = self.launch(name, options, environment);
        eventually("the node was ready", || (node.get("/health").status == 200).then_some(()));
        if node.status()["role"] == "plant" && self.awaits_founding.swap(false, Relaxed) {
            self.run(&format!("found --data {name}")).ok();
        }
        node
    }

    /// Does not wait for the node to be ready.
    pub fn launch(&self, name: &str, options: &str, environment: &[(&str, PathBuf)]) -> Node {
        let log_path = self.path(&format!("{name}.log"));
        let log = File::options().create(true).append(true).open(&log_path).unwrap();
        let mut command = self.command(&format!("serve --data {name} --listen 127.0.0.1:0 {options}"));
        command.envs(environment.iter().cloned());
        let mut process = Process { child: command.stderr(log).spawn().unwrap(), log_path };
        let running = eventually("the node listened", || {
            assert_eq!(process.child.try_wait().unwrap(), None, "the node exited");
            Running::find(&self.path(name)).unwrap()
        });
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        Node {
            process,
            agent: config.timeout_global(Some(PATIENCE)).build().into(),
            api: running.api.to_string(),
            address: running.listen.unwrap().to_string(),
            token: self.read(&format!("{name}/api-token")).trim().to_owned(),
        }
    }
}

/// Killed when dropped, as in a crash. A failing test shows its log.
struct Process {
    child: Child,
    log_path: PathBuf,
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("{}:\n{}", self.log_path.display(), fs::read_to_string(&self.log_path).unwrap_or_default());
        }
    }
}

pub struct Node {
    process: Process,
    agent: ureq::Agent,
    pub api: String,
    /// Where it listens for peers.
    pub address: String,
    pub token: String,
}

pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
}

impl Answer {
    #[track_caller]
    pub fn text(&self) -> &str {
        assert_eq!(self.status, 200, "{}", String::from_utf8_lossy(&self.body));
        str::from_utf8(&self.body).unwrap()
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(self.text()).unwrap()
    }

    /// Asserts an error with this status and code, whose detail says each of these things.
    #[track_caller]
    pub fn is_problem(&self, status: u16, code: &str, says: &[&str]) {
        let problem: Value = serde_json::from_slice(&self.body).unwrap();
        assert_eq!((self.status, problem["code"].as_str()), (status, Some(code)), "{problem}");
        assert!(says.iter().all(|words| problem["detail"].as_str().unwrap().contains(words)), "{problem}");
    }
}

impl Node {
    /// Sends exactly these headers, so no token unless they have one.
    #[track_caller]
    pub fn call_with(&self, method: &str, target: &str, headers: &[(&str, &str)], body: &[u8]) -> Answer {
        let request = Request::builder().method(method).uri(format!("http://{}{target}", self.api));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let response = match body {
            [] if method == "GET" => self.agent.run(request.body(()).unwrap()),
            _ => self.agent.run(request.body(body).unwrap()),
        };
        let (head, mut content) = response.unwrap().into_parts();
        let content = content.with_config().read_to_vec().unwrap();
        let answer = Answer { status: head.status.as_u16(), headers: head.headers, body: content };
        openapi::check(method, target, body, &answer);
        answer
    }

    #[track_caller]
    pub fn call(&self, method: &str, target: &str, body: impl AsRef<[u8]>) -> Answer {
        self.call_with(method, target, &[("Authorization", &format!("Bearer {}", self.token))], body.as_ref())
    }

    #[track_caller]
    pub fn get(&self, target: &str) -> Answer {
        self.call("GET", target, "")
    }

    #[track_caller]
    pub fn status(&self) -> Value {
        self.get("/v1/status").json()
    }

    #[track_caller]
    pub fn record(&self, patches: &[Value]) -> Value {
        self.call("POST", "/v1/patches", json_lines(patches)).json()
    }

    /// Submits an order of one step, and asserts that it is accepted.
    #[track_caller]
    pub fn accept(&self, key: &str, step: Value) -> Value {
        let answer = self.call("POST", "/v1/orders", order(key, step)).json();
        assert_eq!(answer["verdict"], "accepted", "{answer}");
        answer
    }

    #[track_caller]
    pub fn reading(&self, part: &str) -> Value {
        self.get(&format!("/v1/reading?part={}", encoded(part))).json()
    }

    /// Waits until a part's reading has this status.
    #[track_caller]
    pub fn await_status(&self, part: &str, status: &str) {
        eventually(&format!("{part} read {status}"), || {
            let answer = self.get(&format!("/v1/reading?part={}", encoded(part)));
            (answer.status == 200 && answer.json()["status"] == status).then_some(())
        });
    }

    pub fn sync(&self, peer: &Node) -> Answer {
        self.call("POST", "/v1/sync", json!({ "peer": peer.address }).to_string())
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.process.child)
    }

    /// Sends SIGTERM, and asserts a clean exit.
    #[track_caller]
    pub fn stop(mut self) {
        kill_process(self.pid(), Signal::TERM).unwrap();
        assert!(eventually("the node stopped", || self.process.child.try_wait().unwrap()).success());
    }
}
