//! The read-only web pages. Their files hold nothing of the history, so they need no token; the calls they make do.

use crate::api::Api;
use crate::api::input::NoQuery;
use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Only this node's own files and API, no inline script or style, and no way to turn text into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; \
    trusted-types 'none'";

macro_rules! files {
    ($($media_type:literal: $($name:literal),+;)*) => {
        &[
            ("/", "text/html; charset=utf-8", include_str!("../../../web/index.html")),
            $($((concat!("/web/", $name), $media_type, include_str!(concat!("../../../web/", $name))),)+)*
        ]
    };
}

/// Each file's path, type and content.
const FILES: &[(&str, &str, &str)] = files! {
    "image/svg+xml": "icon.svg";
    "text/css; charset=utf-8": "frame.css", "part.css";
    "text/javascript; charset=utf-8": "api.js", "counts.js", "dom.js", "entries.js", "facts.js", "find.js", "fleet.js", "graph.js",
        "grounds.js", "history.js", "known.js", "main.js", "measurements.js", "originals.js", "part.js", "place.js", "reach.js", "recalls.js",
        "refresh.js", "stamps.js", "words.js";
};

pub(super) fn open_routes() -> Router<Api> {
    FILES.iter().fold(Router::new(), |router, &(path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::REFERRER_POLICY, "no-referrer"),
            // An upgraded node must not run with half of its old modules.
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move |_: NoQuery| (headers, content)))
    })
}
