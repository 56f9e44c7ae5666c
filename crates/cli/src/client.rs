//! Calls to the node that runs on a data folder.

use crate::output;
use anyhow::{Context, Result, anyhow};
use serde_json::{Value, json};
use std::io::Read;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use twinlaw_node::Running;
use twinlaw_runtime::folder::DataFolder;
use ureq::AsSendBody;
use ureq::http::{Method, Request, request};

/// A call may rightly take hours, so it has no limit of its own. While it lasts, the node is asked this often whether it is
/// alive, and has this long to say so.
const ASKING_TIME: Duration = Duration::from_secs(5);
const SILENT_TIME: Duration = Duration::from_secs(30);

const VERSION_TIME: Duration = Duration::from_secs(2);

/// The first node that has answered this command.
static ANSWERED: OnceLock<Client> = OnceLock::new();

/// What a command that has failed adds to its error if its node runs another release. Such a node may refuse a sound request, or
/// leave something out of its answer, and no command makes up for that.
pub fn other_release() -> Option<String> {
    let (node, own) = (ANSWERED.get()?, env!("CARGO_PKG_VERSION"));
    let request = node.agent.get(format!("{}/v1/status", node.origin)).header("Authorization", &node.authorization);
    let mut answer = request.config().timeout_global(Some(VERSION_TIME)).build().call().ok()?;
    let status: Value = serde_json::from_reader(answer.body_mut().as_reader()).ok()?;
    let version = output::safe(status["version"].as_str().filter(|it| *it != own)?);
    Some(format!(
        "the node runs release {version}, and this command is of {own}. If the two have not understood each other, run the \
         node and the command from the same program"
    ))
}

/// An error that the node answered.
#[derive(Debug, thiserror::Error, serde::Deserialize)]
#[error("{} ({code})", output::safe(detail))]
pub struct Problem {
    pub code: String,
    pub detail: String,
    /// As it came.
    #[serde(skip)]
    pub text: String,
}

#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    origin: String,
    authorization: String,
}

/// A successful answer whose body has not been read.
pub struct Answer {
    pub headers: ureq::http::HeaderMap,
    body: ureq::BodyReader<'static>,
    _watch: Watch,
}

/// Ends the command if the node falls silent before this is dropped. A call that is blocked cannot be ended otherwise.
struct Watch {
    _ended: mpsc::Sender<()>,
}

impl Client {
    /// None if no node runs on the folder.
    pub fn find(data: &Path) -> Result<Option<Client>> {
        let folder = DataFolder::open(data)?;
        let Some(api) = Running::find_api(data)? else { return Ok(None) };
        // A proxy from the environment must never see the token.
        let agent = ureq::Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false).build();
        let (origin, authorization) = (format!("http://{api}"), format!("Bearer {}", folder.api_token()?));
        Ok(Some(Client { agent: agent.into(), origin, authorization }))
    }

    pub fn connect(data: &Path) -> Result<Client> {
        let shown = data.display();
        Client::find(data)?.ok_or_else(|| anyhow!("no node is running at {shown}: start one with `twinlaw serve`"))
    }

    pub fn request(&self, method: Method, path: &str) -> request::Builder {
        let request = Request::builder().method(method).uri(format!("{}{path}", self.origin));
        request.header("Authorization", &self.authorization)
    }

    /// Whether the node says within `limit` that it is ready, or that only its full disk is in the way. An error if it says nothing.
    pub fn is_ready(&self, limit: Duration) -> Result<bool, ureq::Error> {
        let request = self.agent.get(format!("{}/health", self.origin));
        let status = request.config().timeout_global(Some(limit)).build().call()?.status();
        Ok(status.is_success() || status == ureq::http::StatusCode::INSUFFICIENT_STORAGE)
    }

    fn watch(&self) -> Watch {
        let (node, (ended, has_ended)) = (self.clone(), mpsc::channel());
        std::thread::spawn(move || {
            let lasts = |time| has_ended.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
            while lasts(ASKING_TIME) {
                // Twice, since the first may have run out while this command was itself suspended.
                let is_silent = |_| matches!(node.is_ready(SILENT_TIME / 2), Err(ureq::Error::Timeout(_)));
                if (0..2).all(is_silent) && lasts(Duration::ZERO) {
                    output::tell(&format!(
                        "error: the node has not answered for {SILENT_TIME:?}; the request may or may not have taken effect"
                    ));
                    std::process::exit(1);
                }
            }
        });
        Watch { _ended: ended }
    }

    pub fn run(&self, request: request::Builder, body: impl AsSendBody) -> Result<Answer> {
        let watch = self.watch();
        let response = self.agent.run(request.body(body)?).context("the node did not answer")?;
        ANSWERED.get_or_init(|| self.clone());
        let (head, body) = response.into_parts();
        let (status, answer) = (head.status, Answer { headers: head.headers, body: body.into_reader(), _watch: watch });
        if status.is_success() {
            return Ok(answer);
        }
        let text = answer.text()?;
        let problem: Problem = serde_json::from_str(&text).with_context(|| format!("the node answered {status}"))?;
        Err(Problem { text, ..problem }.into())
    }

    pub fn get(&self, path: &str) -> Result<Answer> {
        self.run(self.request(Method::GET, path), ())
    }

    pub fn post(&self, path: &str, body: impl AsSendBody) -> Result<Answer> {
        self.run(self.request(Method::POST, path), body)
    }

    pub fn send_json(&self, method: Method, path: &str, body: &Value) -> Result<Answer> {
        self.run(self.request(method, path).header("Content-Type", "application/json"), body.to_string())
    }

    pub fn post_json(&self, path: &str, body: &Value) -> Result<Answer> {
        self.send_json(Method::POST, path, body)
    }

    /// A view of what is recorded already, even on a part that the tablet withholds. It is not for showing.
    pub fn read_held(&self, path: &str, part: &str) -> Result<Answer> {
        match self.post_json(path, &json!({ "part": part })) {
            Err(error) if error.downcast_ref().is_some_and(|problem: &Problem| problem.code == "deferred") => {
                self.post_json(path, &json!({ "part": part, "as_held": true }))
            }
            answer => answer,
        }
    }
}

impl Read for Answer {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.body.read(buffer)
    }
}

impl Answer {
    pub fn reader(self) -> impl Read {
        self
    }

    pub fn text(self) -> Result<String> {
        std::io::read_to_string(self.reader()).context("the node's answer broke off")
    }

    pub fn json(self) -> Result<Value> {
        Ok(twinlaw_laws::json_value(self.text()?.as_bytes())?)
    }
}
