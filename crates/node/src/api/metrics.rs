//! What `GET /metrics` reports.

use super::Api;
use crate::transport::Traffic;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use prometheus_client::encoding::text;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use std::time::Instant;
use twinlaw_runtime::Status;

#[derive(Debug, Clone, PartialEq, Eq, Hash, prometheus_client::encoding::EncodeLabelSet)]
struct Call {
    /// One of the router's own paths, never text from a client.
    route: String,
    status: u16,
}

pub(crate) struct Metrics {
    pub traffic: Traffic,
    requests: Family<Call, Histogram>,
}

impl Metrics {
    pub fn new(traffic: Traffic) -> Metrics {
        let requests = Family::<_, _>::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.0, 16)));
        Metrics { traffic, requests }
    }

    /// In the OpenMetrics text format.
    pub fn render(&self, status: &Status, waiting_requests: usize) -> String {
        let mut registry = Registry::with_prefix("twinlaw");
        for (name, help, value) in [
            ("ready", "1 once the node has caught up and answers", u64::from(status.ready)),
            ("entries", "Entries held", status.entries),
            ("unsent_entries", "Entries and photos saved here and not yet at a plant", status.unsent),
            ("log_bytes", "Size of the log", status.log_bytes),
            ("index_bytes", "Size of the indexes", status.index_bytes),
            ("refusals", "Refused suffixes that the status lists", status.exchange.refusals.len() as u64),
            ("deferred", "Suffixes that wait for a cause", status.exchange.deferred.len() as u64),
            ("stranded", "Suffixes with a cause that no node has given", status.exchange.stranded.len() as u64),
            ("forks", "Writers whose chain has forked", status.forks.len() as u64),
            ("damaged", "Stretches of the log that are damaged and not yet mended", status.damage.len() as u64),
            ("out_of_touch", "1 if releases wait for other plants", (!status.out_of_touch_with.is_empty()).into()),
            ("releases_stopped", "1 if this build cannot read the fleet's schema", status.releases_stopped.into()),
            ("orders_waiting", "Orders that have no answer yet", status.orders_waiting as u64),
            (
                "queued_suffixes",
                "Suffixes that peers offer and this node has yet to fetch",
                status.exchange.queued as u64,
            ),
            ("waiting_requests", "Reads that wait for history to arrive", waiting_requests as u64),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        let Traffic { links, sent_bytes, received_bytes, received_messages, failed_handshakes } = self.traffic.clone();
        registry.register("links", "Links to peers that are up", links);
        registry.register("peer_sent_bytes", "Bytes of messages sent to peers", sent_bytes);
        registry.register("peer_received_bytes", "Bytes of messages received from peers", received_bytes);
        registry.register("peer_received_messages", "Messages received from peers", received_messages);
        registry.register("failed_handshakes", "Connections that did not become links", failed_handshakes);
        registry.register("http_request_duration_seconds", "Time to answer a call", self.requests.clone());
        let mut rendered = String::new();
        text::encode(&mut rendered, &registry).expect("a string takes any text");
        rendered
    }
}

/// Times each call.
pub(crate) async fn observe(State(api): State<Api>, request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("unknown", MatchedPath::as_str).to_owned();
    let started = Instant::now();
    let response = next.run(request).await;
    let (call, seconds) = (Call { route, status: response.status().as_u16() }, started.elapsed().as_secs_f64());
    tracing::debug!(route = call.route, status = call.status, seconds, "answered");
    api.metrics.requests.get_or_create(&call).observe(seconds);
    response
}
