//! Calls to the node that runs on a data folder.

use crate::output;
use anyhow::{Context, Result, anyhow};
use serde_json::Value;
use std::io::Read;
use std::path::Path;
use twinlaw_node::Running;
use twinlaw_runtime::folder::DataFolder;
use ureq::AsSendBody;
use ureq::http::{Method, Request, request};

/// An error that the node answered.
#[derive(Debug, thiserror::Error, serde::Deserialize)]
#[error("{} ({code})", output::safe(detail))]
pub struct Problem {
    pub code: String,
    detail: String,
    /// As it came.
    #[serde(skip)]
    pub text: String,
}

pub struct Client {
    agent: ureq::Agent,
    origin: String,
    authorization: String,
}

/// A successful answer whose body has not been read.
pub struct Answer(ureq::Body);

impl Client {
    /// None if no node runs on the folder.
    pub fn find(data: &Path) -> Result<Option<Client>> {
        let folder = DataFolder::open(data)?;
        let Some(running) = Running::find(data)? else { return Ok(None) };
        // A proxy from the environment must never see the token.
        let agent = ureq::Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false).build();
        let (origin, authorization) = (format!("http://{}", running.api), format!("Bearer {}", folder.api_token()?));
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

    pub fn run(&self, request: request::Builder, body: impl AsSendBody) -> Result<Answer> {
        let response = self.agent.run(request.body(body)?).context("the node did not answer")?;
        let (status, answer) = (response.status(), Answer(response.into_body()));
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
}

impl Answer {
    pub fn reader(self) -> impl Read {
        self.0.into_reader()
    }

    pub fn text(self) -> Result<String> {
        std::io::read_to_string(self.reader()).context("the node's answer broke off")
    }

    pub fn json(self) -> Result<Value> {
        Ok(twinlaw_laws::json_value(self.text()?.as_bytes())?)
    }
}
