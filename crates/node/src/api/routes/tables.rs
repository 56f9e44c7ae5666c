//! Tables for analysis.

use crate::api::Api;
use crate::api::crowding::Holds;
use crate::api::input::{FieldsQuery, JsonUpload, NoQuery};
use crate::api::problem::{Answer, Problem};
use crate::api::table::Making;
use axum::body::Body;
use axum::extract::State;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use futures_util::{StreamExt, stream};
use std::collections::BTreeMap;
use twinlaw_history::entry::{Fields, Time};
use twinlaw_laws::rows::Selection;
use twinlaw_runtime::{Error, FrontierFile, Runtime};
use twinlaw_tables::{Format, GROUP_BYTES, Table};

pub(super) fn routes() -> Router<Api> {
    Router::new().route("/v1/table", get(by_query).post(by_body))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Asked {
    table: Table,
    format: Option<Format>,
    prefix: Option<String>,
    characteristic: Option<String>,
    gauge: Option<String>,
    since: Option<String>,
    until: Option<String>,
    open: Option<bool>,
    /// Only a body can have these two.
    fields: Option<BTreeMap<String, String>>,
    frontier: Option<FrontierFile>,
}

async fn by_query(
    State(api): State<Api>,
    version: Version,
    FieldsQuery(asked, fields): FieldsQuery<Asked>,
) -> Answer<Response> {
    table(api, version, asked, fields).await
}

async fn by_body(State(api): State<Api>, version: Version, _: NoQuery, body: JsonUpload) -> Answer<Response> {
    let asked: Asked = api.reads.run(move |_| body.json()).await?;
    let fields = Fields::sought(asked.fields.iter().flatten().map(|(name, text)| (&**name, &**text)));
    let fields = fields.map_err(|cause| Problem::bad_input(format!("the body: {cause}")))?;
    table(api, version, asked, fields).await
}

pub(super) fn time(name: &str, text: Option<String>) -> Answer<Option<Time>> {
    text.map(|text| twinlaw_laws::instant(&text).map_err(|cause| Problem::bad_input(format!("{name}: {cause}"))))
        .transpose()
}

async fn table(api: Api, version: Version, asked: Asked, fields: Fields) -> Answer<Response> {
    let Asked { table, format, prefix, characteristic, gauge, since, until, open, frontier, .. } = asked;
    let (format, prefix, open) = (format.unwrap_or_default(), prefix.unwrap_or_default(), open.unwrap_or_default());
    if open && matches!(table, Table::Measurements | Table::Releases | Table::Stamps) {
        return Err(Problem::bad_input("open is for findings and dispositions"));
    }
    if table == Table::Releases && (characteristic.is_some() || gauge.is_some()) {
        return Err(Problem::bad_input("a release has no characteristic and no gauge"));
    }
    if format == Format::Csv && version < Version::HTTP_11 {
        return Err(Problem::bad_input("CSV that broke off would look whole over HTTP/1.0: use HTTP/1.1, or Parquet"));
    }
    let selection = Selection {
        characteristic,
        gauge,
        fields,
        goes_by_part: Some(twinlaw_files::marks_a_part),
        since: time("since", since)?,
        until: time("until", until)?,
        open,
    };
    let begin = move |runtime: &Runtime| Ok(runtime.replica().begin_survey(&prefix, &selection, frontier.as_ref())?);
    let survey = api.recalls.read(begin).await?;
    let headers = [
        (header::CONTENT_TYPE.as_str(), format.media_type().to_owned()),
        ("twinlaw-frontier", survey.frontier.to_string()),
    ];
    let mut making = Making::new(api, survey, table, format)?;
    // An error can be answered only before the first piece. A later one breaks the answer off.
    let first = making.piece().await?;
    let later = stream::try_unfold(making, |mut making| async move {
        let piece = making.piece().await.map_err(|Problem(error)| error);
        piece
            .inspect_err(|error: &Error| tracing::warn!(%error, "a table broke off"))
            .map(|piece| Some((piece?, making)))
    });
    let body = Body::from_stream(stream::iter(first.map(Ok)).chain(later));
    Ok((headers, Extension(Holds(2 * GROUP_BYTES)), body).into_response())
}
