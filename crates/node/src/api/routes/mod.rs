//! The calls, one file for each group. A new one also needs its entry in `openapi.json`: the tests check each answer
//! against that file.

mod exchange;
mod export;
mod loads;
mod observing;
mod order_stream;
mod orders;
mod reads;
mod recalls;
mod stamps;
mod tables;
mod upkeep;
mod web;
mod work_list;
mod writes;

use super::problem::{Answer, Problem};
use super::{Api, access, limits, metrics};
use axum::Router;
use axum::http::{HeaderValue, Method, Request, Uri, header};
use axum::middleware::from_fn_with_state;
use axum::response::Response;
use hyper::body::Incoming;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use std::convert::Infallible;
use twinlaw_runtime::{At, Code, FrontierFile, KnownAt};

/// Answers requests.
#[derive(Clone)]
pub(crate) struct Routes {
    router: TowerToHyperService<Router>,
    /// Orders go straight to it. The router and its layers would take longer than judging one does.
    plant: Option<Api>,
}

impl From<Router> for Routes {
    fn from(router: Router) -> Routes {
        Routes { router: TowerToHyperService::new(router), plant: None }
    }
}

impl Routes {
    pub fn new(api: &Api) -> Routes {
        Routes { plant: Some(api.clone()), ..router(api).into() }
    }

    pub async fn answer(&self, request: Request<Incoming>) -> Result<Response, Infallible> {
        let (head, body) = request.into_parts();
        let (body, progress) = super::unread::follow(body);
        let request = Request::from_parts(head, body);
        let mut response = match &self.plant {
            Some(api) if orders::is_one(&request) => orders::answer(api, request).await,
            _ => self.router.call(request).await?,
        };
        progress.announce(&mut response);
        // Answers carry users' text and bytes, which a browser must not take for a page.
        response.headers_mut().insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        Ok(response)
    }
}

fn router(api: &Api) -> Router {
    let guarded = Router::new()
        .merge(exchange::routes())
        .merge(export::routes())
        .merge(loads::routes())
        .merge(observing::routes())
        .merge(order_stream::routes())
        .merge(orders::routes())
        .merge(reads::routes())
        .merge(recalls::routes())
        .merge(stamps::routes())
        .merge(tables::routes())
        .merge(upkeep::routes())
        .merge(work_list::routes())
        .merge(writes::routes())
        .route_layer(from_fn_with_state(api.clone(), access::check));
    // Nothing outside `guarded` may show any of the history.
    guarded
        .merge(observing::open_routes())
        .merge(web::open_routes())
        .fallback(async |uri: Uri| Problem::new(Code::NoSuchCall, format!("there is no call {}", uri.path())))
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            Problem::new(Code::WrongMethod, format!("{} does not take {method}", uri.path()))
        })
        .layer(from_fn_with_state(api.clone(), metrics::observe))
        .with_state(api.clone())
}

fn at(basis: Option<String>, frontier: Option<FrontierFile>) -> Answer<At> {
    match (basis, frontier) {
        (None, None) => Ok(At::Latest),
        (Some(basis), None) => basis.parse().map(At::Basis).map_err(|cause| Problem::bad_input(format!("{cause}"))),
        (None, Some(frontier)) => Ok(At::Frontier(frontier)),
        (Some(_), Some(_)) => Err(Problem::bad_input("give a basis or a frontier, not both")),
    }
}

/// The headers of an answer for `known_at`.
fn dating(known: Option<&KnownAt>) -> Option<[(&'static str, String); 2]> {
    known.map(|it| [("twinlaw-learnt-later", it.later.to_string()), ("twinlaw-undated", it.undated.to_string())])
}

fn page_limit(asked: Option<usize>) -> Answer<usize> {
    let limit =
        Some(asked.unwrap_or(limits::PAGE_PARTS_DEFAULT)).filter(|limit| (1..=limits::PAGE_PARTS).contains(limit));
    limit.ok_or_else(|| Problem::bad_input(format!("limit is from 1 to {}", limits::PAGE_PARTS)))
}

/// Bytes that are already in their final form.
fn typed<B>(content_type: &'static str, body: B) -> ([(header::HeaderName, &'static str); 1], B) {
    ([(header::CONTENT_TYPE, content_type)], body)
}
