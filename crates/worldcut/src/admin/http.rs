//! The HTTP routes of each manager: admin API, health checks, metrics and dashboard.
//!
//! It is a client of the leader like any other tool, so every manager gives the same answers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use worldcut_protocol::ids::{NodeId, ObjectId, Role};
use worldcut_protocol::protocol::admin::{ClusterState, ClusterStatus, Conflict};
use worldcut_protocol::transfers::Key;

use super::client::Rejection;
use super::lookup::ForeignId;
use super::overview::Overview;
use super::transfers::{TooManyRecords, TransferReport};
use super::{AdminClient, SnapshotReport, TransferQuery, metrics, parse_since};
use crate::cluster::{Cluster, Status};
use crate::runtime::Credentials;

/// Health checks and scrapes must answer while there is no leader.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the memory that one request takes in the manager's process.
const MAX_TRANSFER_COUNT: usize = 50_000;
const STATUS_LIFETIME: Duration = Duration::from_millis(250);

/// The path, media type and contents of the dashboard's files. They hold no data of the cluster.
const DASHBOARD_FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("dashboard/index.html")),
    ("/dashboard.css", "text/css", include_str!("dashboard/dashboard.css")),
    ("/dashboard.js", "text/javascript", include_str!("dashboard/dashboard.js")),
    ("/figures.js", "text/javascript", include_str!("dashboard/figures.js")),
    ("/format.js", "text/javascript", include_str!("dashboard/format.js")),
    ("/health.js", "text/javascript", include_str!("dashboard/health.js")),
    ("/map.js", "text/javascript", include_str!("dashboard/map.js")),
    ("/object", "text/html; charset=utf-8", include_str!("dashboard/object.html")),
    ("/object.js", "text/javascript", include_str!("dashboard/object.js")),
    ("/session.js", "text/javascript", include_str!("dashboard/session.js")),
    ("/tables.js", "text/javascript", include_str!("dashboard/tables.js")),
];

#[derive(OpenApi)]
#[openapi(
    info(title = "worldcut admin API", description = "Served by every manager."),
    security(("admin_token" = []))
)]
struct Document;

struct Service {
    cluster: Cluster,
    admin: AdminClient,
    manager: NodeId,
    cached_status: Mutex<Option<(Instant, Result<ClusterStatus, String>)>>,
}

impl Service {
    /// A manager's own certificate does not authorize changes, so they carry the caller's token.
    fn connect_as(&self, Extension(credentials): &Caller) -> AdminClient {
        AdminClient::new(self.admin.connection.get_topology(), credentials)
    }

    /// Shares one answer among many callers, so that probes cannot keep the leader busy.
    async fn get_recent_status(&self) -> anyhow::Result<ClusterStatus> {
        let mut cached = self.cached_status.lock().await;
        let answer = match cached.as_ref() {
            Some((time, answer)) if time.elapsed() < STATUS_LIFETIME => answer,
            _ => {
                let answer = self.admin.with_timeout(PROBE_TIMEOUT).get_status().await;
                &cached.insert((Instant::now(), answer.map_err(|error| format!("{error:#}")))).1
            }
        };
        answer.clone().map_err(anyhow::Error::msg)
    }
}

type ServiceState = State<Arc<Service>>;
type Caller = Extension<Credentials>;
type ApiResult<T> = Result<T, ApiError>;

#[derive(Serialize, ToSchema)]
pub(super) struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    error: String,
}

impl ApiError {
    pub(super) fn new(status: StatusCode, error: impl Into<String>) -> Self {
        Self { status, error: error.into() }
    }
}

impl From<anyhow::Error> for ApiError {
    fn from(error: anyhow::Error) -> Self {
        let status = if error.is::<Rejection>() || error.is::<Conflict>() {
            StatusCode::CONFLICT
        } else if error.is::<ForeignId>() {
            StatusCode::NOT_FOUND
        } else if error.is::<TooManyRecords>() {
            StatusCode::UNPROCESSABLE_ENTITY
        } else {
            StatusCode::SERVICE_UNAVAILABLE
        };
        Self::new(status, format!("{error:#}"))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (self.status, Json(self)).into_response()
    }
}

pub(crate) fn build_router(cluster: Cluster, admin: AdminClient, manager: NodeId) -> Router {
    let service = Arc::new(Service { cluster, admin, manager, cached_status: Mutex::default() });
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(get_status))
        .routes(routes!(get_overview))
        .routes(routes!(list_snapshots, create_snapshot))
        .routes(routes!(delete_snapshot))
        .routes(routes!(restore_snapshot))
        .routes(routes!(get_object))
        .routes(routes!(drain_server))
        .routes(routes!(kill_server))
        .routes(routes!(get_metrics))
        .route_layer(middleware::from_fn_with_state(service.clone(), require_token))
        .routes(routes!(check_liveness))
        .routes(routes!(check_readiness))
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("admin_token", scheme);

    let mut router = router.route("/openapi.json", get(async move || Json(document)));
    for (path, media_type, contents) in DASHBOARD_FILES {
        let policy = "default-src 'self'; img-src data:; frame-ancestors 'none'";
        let headers =
            [(header::CONTENT_TYPE, media_type), (header::CONTENT_SECURITY_POLICY, policy)];
        router = router.route(path, get((headers, contents)));
    }
    let router = router.layer(middleware::map_response(convert_error_body));
    router.layer(middleware::map_response(forbid_caching)).with_state(service)
}

/// Without this header, a browser answers from its cache after Back, however old the entry is.
async fn forbid_caching(response: Response) -> impl IntoResponse {
    ([(header::CACHE_CONTROL, "no-store")], response)
}

/// Gives the router's and the extractors' own refusals, which are plain text, the body of any other.
async fn convert_error_body(response: Response) -> Response {
    let media_type = response.headers().get(header::CONTENT_TYPE);
    if !response.status().is_client_error() || media_type.is_some_and(|it| it == "application/json")
    {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let text = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
    let error = match text.is_empty() {
        true => parts.status.to_string(),
        false => String::from_utf8_lossy(&text).into_owned(),
    };
    parts.headers.remove(header::CONTENT_TYPE);
    parts.headers.remove(header::CONTENT_LENGTH);
    let error = ApiError::new(parts.status, error);
    (parts, error).into_response()
}

async fn require_token(State(service): ServiceState, mut request: Request, next: Next) -> Response {
    let authorization = request.headers().get(header::AUTHORIZATION);
    let token = authorization
        .and_then(|value| str::from_utf8(value.as_bytes()).ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("Bearer"))
        .map(|(_, token)| token.trim_start_matches(' '));
    if let Some(credentials) = token.and_then(|token| service.cluster.verify_admin_token(token)) {
        request.extensions_mut().insert(credentials);
        return next.run(request).await;
    }
    let error = "expected `Authorization: Bearer` with the contents of credentials/admin-token";
    ([(header::WWW_AUTHENTICATE, "Bearer")], ApiError::new(StatusCode::UNAUTHORIZED, error))
        .into_response()
}

fn parse_server(name: &str) -> ApiResult<NodeId> {
    let server = name.parse().ok().filter(|node: &NodeId| node.role == Role::Server);
    server
        .ok_or_else(|| ApiError::new(StatusCode::BAD_REQUEST, format!("{name:?} is not a server")))
}

/// Answers while this manager's process runs.
#[utoipa::path(get, path = "/healthz", security(()),
    responses((status = OK, description = "Succeeded")))]
async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Succeeds while the world runs and a gateway answers.
#[utoipa::path(get, path = "/readyz", security(()),
    responses((status = OK, description = "Succeeded"),
        (status = SERVICE_UNAVAILABLE, description = "Not ready")))]
async fn check_readiness(State(service): ServiceState) -> (StatusCode, &'static str) {
    match service.get_recent_status().await {
        Ok(status) if metrics::count_gateways(&status) == 0 => {
            (StatusCode::SERVICE_UNAVAILABLE, "no gateway\n")
        }
        Ok(status) if status.state == ClusterState::Running => (StatusCode::OK, "ok\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not running\n"),
    }
}

/// Metrics in the OpenMetrics format. The leader reports those of every node.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, description = "Succeeded", body = String)))]
async fn get_metrics(State(service): ServiceState) -> ApiResult<impl IntoResponse> {
    let status = service.get_recent_status().await.ok();
    let media_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(([(header::CONTENT_TYPE, media_type)], metrics::encode_metrics(service.manager, status)?))
}

/// The same as `status --json`.
#[utoipa::path(get, path = "/api/status",
    responses((status = OK, description = "Succeeded", body = Status)))]
async fn get_status(State(service): ServiceState) -> ApiResult<Json<Status>> {
    Ok(Json(service.cluster.get_status_reader().get_status(&service.admin).await?))
}

/// Everything that the dashboard shows.
#[utoipa::path(get, path = "/api/overview",
    responses((status = OK, description = "Succeeded", body = Overview)))]
async fn get_overview(State(service): ServiceState) -> ApiResult<Json<Overview>> {
    let admin = service.admin.with_timeout(PROBE_TIMEOUT);
    let (answer, snapshots) =
        match tokio::try_join!(service.get_recent_status(), admin.list_snapshots()) {
            Ok((status, snapshots)) => (Ok(status), snapshots),
            Err(error) => (Err(error), Vec::new()),
        };
    let status = service.cluster.get_status_reader().build_status(answer.as_ref())?;
    Ok(Json(Overview::new(status, answer.ok(), snapshots, &service.cluster)))
}

/// The retained snapshots and the newest complete one, oldest first.
#[utoipa::path(get, path = "/api/snapshots",
    responses((status = OK, description = "Succeeded", body = [SnapshotReport]),
        (status = "default", description = "Failed", body = ApiError)))]
async fn list_snapshots(State(service): ServiceState) -> ApiResult<Json<Vec<SnapshotReport>>> {
    Ok(Json(service.admin.list_snapshots().await?.into_iter().map(Into::into).collect()))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewSnapshot {
    /// Makes every server rewrite all of its state.
    #[serde(default)]
    full: bool,
    /// Keeps the snapshot until it is deleted.
    name: Option<String>,
}

/// Waits for a new retained snapshot.
#[utoipa::path(post, path = "/api/snapshots", request_body = NewSnapshot,
    responses((status = OK, description = "Succeeded", body = SnapshotReport),
        (status = "default", description = "Failed", body = ApiError)))]
async fn create_snapshot(
    caller: Caller,
    State(service): ServiceState,
    Json(NewSnapshot { full, name }): Json<NewSnapshot>,
) -> ApiResult<Json<SnapshotReport>> {
    Ok(Json(service.connect_as(&caller).create_snapshot(full, true, name).await?.into()))
}

/// Stops retaining a snapshot.
#[utoipa::path(delete, path = "/api/snapshots/{id}", params(("id" = u64, Path)),
    responses((status = NO_CONTENT, description = "Succeeded"),
        (status = "default", description = "Failed", body = ApiError)))]
async fn delete_snapshot(
    caller: Caller,
    State(service): ServiceState,
    Path(id): Path<u64>,
) -> ApiResult<StatusCode> {
    service.connect_as(&caller).delete_snapshot(id).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Rolls the whole world back, and returns the new snapshot that republishes the old one.
#[utoipa::path(post, path = "/api/snapshots/{id}/restore", params(("id" = u64, Path)),
    responses((status = OK, description = "Succeeded", body = SnapshotReport),
        (status = "default", description = "Failed", body = ApiError)))]
async fn restore_snapshot(
    caller: Caller,
    State(service): ServiceState,
    Path(id): Path<u64>,
) -> ApiResult<Json<SnapshotReport>> {
    Ok(Json(service.connect_as(&caller).restore_snapshot(id).await?.into()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Period {
    since: Option<String>,
}

/// An object's holdings, and its records as in `transfers list --json`.
#[utoipa::path(get, path = "/api/objects/{id}",
    params(("id" = String, Path), ("since" = Option<String>, Query, description = "An age or a time")),
    responses((status = OK, description = "Succeeded", body = Object),
        (status = "default", description = "Failed", body = ApiError)))]
async fn get_object(
    State(service): ServiceState,
    Path(id): Path<ObjectId>,
    Query(Period { since }): Query<Period>,
) -> ApiResult<Json<TransferReport>> {
    let min_unix_time_ms = since.as_deref().map_or(Ok(0), parse_since);
    let min_unix_time_ms = min_unix_time_ms
        .map_err(|error| ApiError::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    let query = TransferQuery {
        key: Key::Object(id),
        min_unix_time_ms,
        max_record_count: MAX_TRANSFER_COUNT,
    };
    Ok(Json(service.admin.search_transfers(query).await?))
}

/// Waits until every shard has moved off a server.
#[utoipa::path(post, path = "/api/servers/{name}/drain", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "Succeeded"),
        (status = "default", description = "Failed", body = ApiError)))]
async fn drain_server(
    caller: Caller,
    State(service): ServiceState,
    Path(name): Path<String>,
) -> ApiResult<StatusCode> {
    service.connect_as(&caller).drain_server(parse_server(&name)?).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Kills a server's process. It is forbidden unless `demo` runs the cluster.
#[utoipa::path(post, path = "/api/servers/{name}/kill", params(("name" = String, Path)),
    responses((status = NO_CONTENT, description = "Succeeded"),
        (status = "default", description = "Failed", body = ApiError)))]
async fn kill_server(
    State(service): ServiceState,
    Path(name): Path<String>,
) -> ApiResult<StatusCode> {
    if !service.cluster.directory.is_demo() {
        return Err(ApiError::new(StatusCode::FORBIDDEN, "servers can be killed only in `demo`"));
    }
    service.cluster.signal_node(parse_server(&name)?, crate::cluster::Signal::KILL)?;
    Ok(StatusCode::NO_CONTENT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_records_are_no_failure_of_the_cluster() {
        let error = ApiError::from(anyhow::Error::new(TooManyRecords(MAX_TRANSFER_COUNT)));
        assert_eq!(error.status, StatusCode::UNPROCESSABLE_ENTITY);
    }
}
