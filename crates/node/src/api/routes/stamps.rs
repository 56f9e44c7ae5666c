//! What a person is to sign, and who has a warrant. A signed stamp comes back as a patch or in an order.

use crate::api::Api;
use crate::api::input::{NoQuery, Upload};
use crate::api::problem::{Answer, Problem};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use std::sync::Arc;
use twinlaw_laws::SigningRequest;
use twinlaw_runtime::{Error, ORDER_BYTES_MAX, Roles, Signer, wall_ms};

pub(super) fn routes() -> Router<Api> {
    Router::new().route("/v1/to-sign", post(to_sign)).route("/v1/people", get(people))
}

async fn to_sign(State(api): State<Api>, _: NoQuery, body: Upload<ORDER_BYTES_MAX>) -> Answer<Json<Value>> {
    let parse = move |_: &_| SigningRequest::parse(body.bytes()?).map_err(|bad| Problem::from(Error::from(bad)));
    let asked = Arc::new(api.recalls.run(parse).await?);
    let make = move |runtime: &twinlaw_runtime::Runtime| {
        let signer = Signer { credential: &asked.credential, role: &asked.role, operation: asked.operation.as_deref() };
        let steps = Vec::from_iter(asked.order.steps().map(|(part, step)| (part, &step.action)));
        Ok(Json(json!({ "stamps": runtime.replica().to_sign(&signer, &steps, wall_ms())? })))
    };
    api.recalls.read(make).await
}

async fn people(State(api): State<Api>, _: NoQuery) -> Answer<Json<Value>> {
    let list = |runtime: &twinlaw_runtime::Runtime| {
        let plant = runtime.replica().plant_or("a tablet does not hold the fleet's warrants: ask a plant")?;
        Ok(Json(json!({ "people": plant.people()? })))
    };
    api.recalls.read(list).await
}
