//! What `GET /metrics` reports.

use super::Api;
use crate::transport::Traffic;
use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use std::borrow::Cow;
use std::sync::atomic::AtomicU64;
use std::time::Instant;
use twinlaw_history::Role;
use twinlaw_runtime::{ArchiveStatus, Status, WriterStatus, wall_ms};

/// The status lists a refusal until the node stops, but an alert on it must end once its cause has.
const REFUSAL_SHOWN_MS: u64 = 600_000;

#[derive(Debug, Clone, PartialEq, Eq, Hash, prometheus_client::encoding::EncodeLabelSet)]
struct Call {
    /// One of the router's own paths, never text from a client.
    route: Cow<'static, str>,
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

    /// A call that began at `started` has been answered.
    pub fn note(&self, route: Cow<'static, str>, status: StatusCode, started: Instant) {
        let (call, seconds) = (Call { route, status: status.as_u16() }, started.elapsed().as_secs_f64());
        tracing::debug!(route = &*call.route, status = call.status, seconds, "answered");
        self.requests.get_or_create(&call).observe(seconds);
    }

    /// In the OpenMetrics text format.
    pub fn render(&self, status: &Status, writers: &[WriterStatus], waiting_requests: usize) -> String {
        let mut registry = Registry::with_prefix("twinlaw");
        let losses = status.recovery.losses.len() + status.recovery.journal.len();
        let refused_at_ms = status.exchange.refusals.iter().map(|refusal| refusal.last_at_ms);
        let refused = ConstCounter::new(status.exchange.refusals_total);
        registry.register("history_refusals", "Refusals of history, by this node and of it", refused);
        for (name, help, value) in [
            ("ready", "1 once the node has caught up and answers", u64::from(status.ready)),
            ("entries", "Entries held", status.entries),
            ("unsent_entries", "Entries and photos saved here and not yet at a plant", status.unsent),
            ("log_bytes", "Size of the log", status.log_bytes),
            ("index_bytes", "Size of the indexes", status.index_bytes),
            ("refusals", "Refusals of the last 10 minutes that the status lists", recent(refused_at_ms, wall_ms())),
            ("deferred", "Suffixes that wait for a cause", status.exchange.deferred.len() as u64),
            ("stranded", "Suffixes with a cause that no node has given", status.exchange.stranded.len() as u64),
            ("forks", "Writers whose chain has forked", status.forks.len() as u64),
            ("damaged", "Stretches of the log that are damaged and not yet mended", status.damage.len() as u64),
            ("disk_problem", "1 if the disk keeps the node from saving history", status.disk_problem.is_some().into()),
            ("losses", "Losses from the disk that no operator has accepted", losses as u64),
            ("out_of_touch", "1 if releases wait for other plants", (!status.out_of_touch_with.is_empty()).into()),
            ("releases_stopped", "1 if this build cannot read the fleet's schema", status.releases_stopped.into()),
            ("orders_waiting", "Orders that have no answer yet", status.orders_waiting as u64),
            (
                "queued_suffixes",
                "Suffixes that peers offer and this node has yet to fetch",
                status.exchange.queued as u64,
            ),
            ("spreading_suffixes", "Suffixes that some plant lacks", status.exchange.spreading as u64),
            ("waiting_requests", "Reads that wait for history to arrive", waiting_requests as u64),
        ] {
            registry.register(name, help, ConstGauge::new(value));
        }
        status.archive.iter().for_each(|archive| register_archive(&mut registry, archive));
        if let Some(budget) = &status.budget {
            registry.register(
                "budget_bytes",
                "The disk that this tablet is to stay within",
                ConstGauge::new(budget.budget_bytes),
            );
            registry.register("budget_used_bytes", "What its store takes of that", ConstGauge::new(budget.used_bytes));
        }
        if let Some(days) = status.disk_days_left {
            registry.register("disk_days_left", "How long the room lasts if nothing is dropped", ConstGauge::new(days));
        }
        if let Some(bytes) = status.disk_free_bytes {
            registry.register("disk_free_bytes", "Room that is left for the store", ConstGauge::new(bytes));
        }
        registry.register("build_info", "The build's version", labelled("version", [(status.version, 1.0)]));
        register_others(&mut registry, status, writers);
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

fn recent(refused_at_ms: impl Iterator<Item = i64>, now_ms: i64) -> u64 {
    refused_at_ms.filter(|at_ms| at_ms.abs_diff(now_ms) < REFUSAL_SHOWN_MS).count() as u64
}

/// One gauge for each value of a label. Where a value comes twice, the greater figure counts.
fn labelled<'a>(
    label: &'static str,
    figures: impl IntoIterator<Item = (&'a str, f64)>,
) -> Family<[(&'static str, String); 1], Gauge<f64, AtomicU64>> {
    let family = Family::<_, Gauge<f64, AtomicU64>>::default();
    for (name, figure) in figures {
        let gauge = family.get_or_create(&[(label, name.to_owned())]);
        gauge.set(figure.max(gauge.get()));
    }
    family
}

fn register_archive(registry: &mut Registry, archive: &ArchiveStatus) {
    let sound = archive.places.iter().filter(|place| place.problem.is_none()).count();
    for (name, help, value) in [
        ("archive_era", "The latest era that is known to be attested", archive.era.into()),
        ("archive_floor_era", "The era from which dropped history is read", archive.floor_era.into()),
        ("archive_floor_bytes", "Where the log begins", archive.floor_bytes),
        ("archive_unarchived_bytes", "Log that is in no attested era", archive.unarchived_bytes),
        ("archive_store_bytes", "Size of the store, less its cache", archive.store_bytes),
        ("archive_budget_bytes", "The disk budget", archive.budget_bytes),
        ("archive_sound_places", "Different archives that answer", sound as u64),
        ("archive_bad_copies", "Copies that are known to be missing or damaged", archive.bad_copies),
        ("archive_mended_copies", "Bad copies mended since the start", archive.mended_copies),
        ("archive_stalled", "1 if history cannot be fetched, archived or dropped", archive.stalled.is_some().into()),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_others(registry: &mut Registry, status: &Status, writers: &[WriterStatus]) {
    let plants = || status.exchange.peers.iter().filter(|peer| peer.role == Some(Role::Plant));
    let peers = || plants().filter_map(|peer| Some((peer.name.as_deref()?, peer)));
    let ages = labelled("plant", peers().filter_map(|(name, peer)| Some((name, peer.behind_s?))));
    registry.register("plant_behind_seconds", "Age of the oldest history that a plant is not known to hold", ages);
    let entries = labelled("plant", peers().filter_map(|(name, peer)| Some((name, peer.behind_entries? as f64))));
    registry.register("plant_behind_entries", "Entries that have come here since then", entries);

    // Every plant knows of every tablet, so each names only its own.
    let deliveries = writers.iter().filter(|it| !it.revoked).filter_map(|it| Some((&*it.name, it.witness.as_ref()?)));
    let own = deliveries.filter(|(_, it)| it.by == status.name).map(|(name, it)| (name, it.at_ms as f64 / 1e3));
    let help = "When a tablet last delivered, if that was to this node";
    registry.register("tablet_delivered_timestamp_seconds", help, labelled("tablet", own));

    let times = &status.exchange.catch_up;
    registry.register("catch_ups", "Exchanges with a tablet that ended level", ConstCounter::new(times.count));
    let ranks = [("median", times.median_ms), ("p99", times.p99_ms), ("max", times.max_ms)];
    let seconds = labelled("rank", ranks.map(|(rank, ms)| (rank, ms as f64 / 1e3)));
    registry.register("catch_up_seconds", "How long the last 1,000 of them took", seconds);
}

/// Times each call.
pub(crate) async fn observe(State(api): State<Api>, request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("unknown", MatchedPath::as_str).to_owned();
    let started = Instant::now();
    let response = next.run(request).await;
    api.metrics.note(route.into(), response.status(), started);
    response
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_refusal_counts_for_ten_minutes_also_if_the_clock_is_set_back() {
        let counts = [1_000_000, 1_599_999, 1_600_000, 0].map(|now_ms| super::recent([1_000_000].into_iter(), now_ms));
        assert_eq!(counts, [1, 1, 0, 0]);
    }
}
