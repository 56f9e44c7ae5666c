//! The API of a plant with no peers, over bare sockets.

use super::*;
use crate::tokens::{Access, Caller};
use crate::transport::Transport;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use twinlaw_history::{Identity, Role, SecretKey};
use twinlaw_runtime::Config;

struct Plant {
    api: Api,
    address: SocketAddr,
    /// The named token `erp`.
    token: String,
    _scratch: tempfile::TempDir,
}

impl Plant {
    async fn start() -> Plant {
        let (scratch, root) = (tempfile::tempdir().unwrap(), Identity::found(SecretKey::from_seed([0; 32])));
        let identity = root.enrol_with_secret(SecretKey::from_seed([1; 32]), "lyon", Role::Plant).unwrap();
        let folder = DataFolder::create(scratch.path(), &identity).unwrap();
        let (replica, tokens) = (Arc::new(folder.open_replica().unwrap()), Tokens::open(&folder).unwrap());
        let token = tokens.add(&Caller { name: "erp".into(), access: Access::ReadWrite, may: Vec::new() }).unwrap();
        let runtime =
            Runtime::start(replica, Config { start_alone: true, ..Config::default() }, Transport::new(&identity).0);
        let server = Server::bind("127.0.0.1:0", &ApiSecurity::default(), &folder).unwrap();
        let (address, api) = (server.local_address(), Shared::start(runtime, folder, tokens, Traffic::default()));
        tokio::spawn(server.run(api.clone(), std::future::pending()));
        while !api.runtime.replica().is_ready() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Plant { api, address, token, _scratch: scratch }
    }

    fn request(&self, call: &str, connection: &str, body: &str) -> String {
        let headers = format!("Authorization: Bearer {}\r\nConnection: {connection}", self.token);
        format!("{call} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
    }

    async fn begin(&self, call: &str, body: &str) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut stream = socket.connect(self.address).await.unwrap();
        stream.write_all(self.request(call, "close", body).as_bytes()).await.unwrap();
        stream
    }

    async fn ask(&self, call: &str, body: &str) -> String {
        rest_of(self.begin(call, body).await).await
    }

    /// Puts part A on hold, with this many kilobytes of text.
    async fn hold(&self, kilobytes: usize) {
        let text = || String::from_iter((0..1_000).map(|_| fastrand::alphanumeric()));
        let step = |index| serde_json::json!({"kind": "hold", "part": "A", "ref": format!("H{index}"), "text": text()});
        let order = serde_json::json!({"key": "k", "by": "q", "steps": Vec::from_iter((0..kilobytes).map(step))});
        let answer = self.ask("POST /v1/orders", &order.to_string()).await;
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
    }
}

impl Drop for Plant {
    fn drop(&mut self) {
        self.api.runtime.stop();
    }
}

async fn rest_of(mut stream: TcpStream) -> String {
    let mut bytes = Vec::new();
    let _ = stream.read_to_end(&mut bytes).await;
    String::from_utf8_lossy(&bytes).into_owned()
}

#[tokio::test]
async fn a_download_breaks_off_once_its_token_is_removed() {
    let plant = Plant::start().await;
    plant.hold(5_000).await;
    let mut downloads = Vec::new();
    for (call, body) in [
        ("POST /v1/send", "{}"),
        ("GET /v1/export?part=A", ""),
        ("GET /v1/reading?part=A", ""),
        ("GET /v1/trail?part=A", ""),
    ] {
        let (whole, mut stream) = (plant.ask(call, body).await.len(), plant.begin(call, body).await);
        stream.read_u8().await.unwrap();
        downloads.push((call, whole, stream));
    }
    plant.api.tokens.remove("erp").unwrap();
    for (call, whole, stream) in downloads {
        let size = rest_of(stream).await.len();
        assert!(whole > 3_000_000 && size < whole / 2, "{call}: {size} of {whole} bytes");
    }
}

#[tokio::test]
async fn a_refusal_that_leaves_a_body_unread_says_that_the_connection_ends() {
    let plant = Plant::start().await;
    for (call, is_sent, status) in
        [("POST /v1/none", false, "404"), ("POST /v1/orders?x=1", false, "400"), ("POST /v1/orders", true, "400")]
    {
        let request = plant.request(call, "keep-alive", "{}");
        let mut stream = TcpStream::connect(plant.address).await.unwrap();
        stream.write_all(&request.as_bytes()[..request.len() - if is_sent { 0 } else { 2 }]).await.unwrap();
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(stream.read_u8().await.unwrap());
        }
        let head = String::from_utf8(head).unwrap();
        assert!(head.contains(status) && head.contains("connection: close") != is_sent, "{call}: {head}");
    }
}

#[tokio::test]
async fn a_node_that_is_stuck_shows_no_history() {
    let plant = Plant::start().await;
    plant.hold(1).await;
    let (go_on, may_go_on) = std::sync::mpsc::channel::<()>();
    plant.api.runtime.retire(Vec::new(), false, Box::new(move |_| _ = may_go_on.recv()));
    while plant.api.runtime.require_running().is_ok() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for call in ["GET /health", "GET /v1/reading?part=A", "GET /v1/parts", "GET /v1/export?part=A"] {
        let answer = plant.ask(call, "").await;
        assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("stuck"), "{call}: {answer}");
    }
    assert!(plant.ask("GET /v1/progress", "").await.starts_with("HTTP/1.1 200"));
    drop(go_on);
}

#[tokio::test]
async fn a_head_that_cannot_be_parsed_gets_a_problem_also_after_an_answer() {
    let plant = Plant::start().await;
    let long = |bytes| plant.request(&format!("GET /v1/reading?part={}", "A".repeat(bytes)), "close", "");
    for (head, code) in
        [(long(70_000), "too-large"), (long(300_000), "too-large"), ("what?\r\n\r\n".into(), "bad-input")]
    {
        for answers in 0..3 {
            let mut stream = TcpStream::connect(plant.address).await.unwrap();
            for _ in 0..answers {
                stream.write_all(plant.request("GET /health", "keep-alive", "").as_bytes()).await.unwrap();
                while stream.read_u8().await.unwrap() != b'}' {}
            }
            stream.write_all(head.as_bytes()).await.unwrap();
            let answer = rest_of(stream).await;
            let (headers, body) = answer.split_once("\r\n\r\n").unwrap();
            assert!(headers.contains("application/problem+json"), "{answer}");
            assert_eq!(serde_json::from_str::<serde_json::Value>(body).unwrap()["code"], code);
        }
    }
}

#[tokio::test]
async fn the_limit_on_a_head_is_exact_however_it_is_read() {
    let plant = Plant::start().await;
    let head = |padding| plant.request("GET /health", &format!("close\r\nPadding: {}", "x".repeat(padding)), "");
    let room = (128 << 10) - head(0).len();
    for (padding, status) in [(room, 200), (room + 1, 413), (room + 10_000, 413)] {
        let mut stream = TcpStream::connect(plant.address).await.unwrap();
        stream.write_all(head(padding).as_bytes()).await.unwrap();
        let answer = rest_of(stream).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{padding}: {answer}");
    }
}

#[tokio::test]
async fn a_token_that_has_just_been_used_orders_nothing_and_learns_nothing_once_it_is_removed() {
    let hold = r#"{"key":"k2","by":"q","steps":[{"kind":"hold","part":"B","ref":"H","text":"t"}]}"#;
    for body in [hold, "{"] {
        let plant = Plant::start().await;
        plant.hold(1).await;
        plant.api.tokens.remove("erp").unwrap();
        let answer = plant.ask("POST /v1/orders", body).await;
        assert!(answer.starts_with("HTTP/1.1 401"), "{answer}");
        assert!(!plant.has("B"));
    }
}

impl Plant {
    /// Opens a stream of orders whose body comes in chunks.
    async fn open_stream(&self) -> TcpStream {
        let head = self
            .request("POST /v1/order-stream", "close", "")
            .replace("Content-Length: 0", "Transfer-Encoding: chunked");
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        stream
    }

    fn has(&self, part: &str) -> bool {
        self.api.runtime.replica().reading(part, &twinlaw_runtime::At::Latest).is_ok()
    }
}

async fn send_chunk(stream: &mut TcpStream, text: &str) {
    stream.write_all(format!("{:x}\r\n{text}\r\n", text.len()).as_bytes()).await.unwrap();
}

fn hold_line(part: &str) -> String {
    format!(r#"{{"key":"{part}","by":"q","steps":[{{"kind":"hold","part":"{part}","ref":"H","text":"t"}}]}}"#) + "\n"
}

#[tokio::test]
async fn a_stream_answers_before_its_body_ends_and_stops_once_its_token_is_removed() {
    let plant = Plant::start().await;
    let (mut stream, mut answered) = (plant.open_stream().await, Vec::new());
    send_chunk(&mut stream, &hold_line("A")).await;
    while !answered.ends_with(b"}}\n") {
        answered.push(stream.read_u8().await.unwrap());
    }
    plant.api.tokens.remove("erp").unwrap();
    send_chunk(&mut stream, &hold_line("B")).await;
    let rest = rest_of(stream).await;
    assert!([r#""line":2"#, "unauthorized", r#""stopped":true"#].iter().all(|it| rest.contains(it)), "{rest}");
    assert_eq!(["A", "B"].map(|part| plant.has(part)), [true, false]);
}

#[tokio::test]
async fn a_line_that_a_broken_connection_cut_is_no_order() {
    let plant = Plant::start().await;
    let mut stream = plant.open_stream().await;
    send_chunk(&mut stream, &(hold_line("A") + hold_line("B").trim_end())).await;
    while stream.read_u8().await.unwrap() != b'}' {}
    stream.shutdown().await.unwrap();
    rest_of(stream).await;
    while plant.api.order_streams.available_permits() < limits::ORDER_STREAMS {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    plant.hold(1).await;
    assert!(!plant.has("B"));
}

/// It lasts for [`limits::STALL_TIME`].
#[tokio::test]
async fn a_stream_whose_answers_are_not_read_stops_taking_lines_and_says_so() {
    let plant = Plant::start().await;
    let (mut stream, bad_lines) = (plant.open_stream().await, "?\n".repeat(1 << 19));
    for _ in 0..32 {
        send_chunk(&mut stream, &bad_lines).await;
    }
    send_chunk(&mut stream, &hold_line("A")).await;
    send_chunk(&mut stream, "").await;
    let answers = rest_of(stream).await;
    assert!(answers.len() < 32 << 20 && answers.contains("the answers were not read") && !plant.has("A"));
}
