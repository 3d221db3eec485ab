//! Serves the playable page, and does for it what a studio's login service would.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use worldcut::admin::AdminClient;
use worldcut::cli::{Options, print_json, print_line};
use worldcut::cluster::{Cluster, Signal};
use worldcut::{ObjectId, ZONE_SIZE};
use worldcut_protocol::ids::{NodeId, Role};
use worldcut_protocol::protocol::session::Principal;

use super::page_state::PageState;
use crate::workload::{Layout, Workload};

/// The path, media type and contents of the page's files. `page/sdk` is the compiled TypeScript
/// SDK: `npm run embed` in `sdk/typescript` writes it, so that cargo needs no Node.js.
const PAGE_FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/play.css", "text/css", include_str!("page/play.css")),
    ("/play.js", "text/javascript", include_str!("page/play.js")),
    ("/buttons.js", "text/javascript", include_str!("page/buttons.js")),
    ("/history.js", "text/javascript", include_str!("page/history.js")),
    ("/login.js", "text/javascript", include_str!("page/login.js")),
    ("/offers.js", "text/javascript", include_str!("page/offers.js")),
    ("/own-offers.js", "text/javascript", include_str!("page/own-offers.js")),
    ("/plaza.js", "text/javascript", include_str!("page/plaza.js")),
    ("/scene.js", "text/javascript", include_str!("page/scene.js")),
    ("/steps.js", "text/javascript", include_str!("page/steps.js")),
    ("/sdk/client.js", "text/javascript", include_str!("page/sdk/client.js")),
    ("/sdk/outcomes.js", "text/javascript", include_str!("page/sdk/outcomes.js")),
    ("/sdk/selection.js", "text/javascript", include_str!("page/sdk/selection.js")),
    ("/sdk/session.js", "text/javascript", include_str!("page/sdk/session.js")),
    ("/sdk/socket.js", "text/javascript", include_str!("page/sdk/socket.js")),
    ("/sdk/subscriptions.js", "text/javascript", include_str!("page/sdk/subscriptions.js")),
    ("/sdk/timeouts.js", "text/javascript", include_str!("page/sdk/timeouts.js")),
    ("/sdk/view.js", "text/javascript", include_str!("page/sdk/view.js")),
];

/// Trusted types make the browser refuse any string that would be parsed as markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; connect-src 'self' ws: wss:; \
    img-src data:; frame-ancestors 'none'; require-trusted-types-for 'script'";

struct Service {
    cluster: Cluster,
    admin: AdminClient,
    /// The characters that no bot plays. Logins take them in turn.
    characters: Vec<ObjectId>,
    page_state: Mutex<PageState>,
}

type ServiceState = State<Arc<Service>>;
type ApiResult<T> = Result<T, (StatusCode, String)>;

/// Prints the page's address, and serves it until the future is dropped.
///
/// Every path starts with a random key, so the machine's other users and the browser's other
/// pages can neither log in nor kill a server.
pub async fn serve_page(cluster: &Cluster, options: &Options) -> Result<()> {
    let workload = Workload::parse(cluster.get_config().get_parameters())?;
    let layout = Layout::new(&workload, cluster.get_topology().map);
    let mut page_state = PageState::load(cluster.get_directory())?;
    let listener = page_state.bind_listener().await?;
    page_state.save(cluster.get_directory())?;
    let prefix = format!("/{}/", page_state.key);
    let service = Service {
        cluster: cluster.clone(),
        admin: cluster.connect_admin().await?,
        characters: layout.list_players().skip(workload.get_max_player_count() as usize).collect(),
        page_state: Mutex::new(page_state),
    };
    let mut router = Router::new()
        .route("/api/login", post(log_in))
        .route("/api/login/{actor}", post(log_in))
        .route("/api/world", get(get_world))
        .route("/api/servers/{index}/kill", post(kill_server));
    for &(path, media_type, contents) in PAGE_FILES {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        ];
        router = router.route(path, get((headers, contents)));
    }
    let router = Router::new().nest(&prefix, router.with_state(Arc::new(service)));

    let url = format!("http://{}{prefix}", listener.local_addr()?);
    match options.is_json {
        true => print_json(&json!({"play": url}))?,
        false => print_line(format_args!("play        {url}"))?,
    }
    Ok(axum::serve(listener, router).await?)
}

fn convert_error(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}

fn take_character(service: &Service) -> Result<ObjectId> {
    let mut page_state = service.page_state.lock().unwrap();
    let index = page_state.login_count.checked_rem(service.characters.len());
    let index = index.context("bots play every character; lower `load.players`")?;
    page_state.login_count += 1;
    page_state.save(service.cluster.get_directory())?;
    Ok(service.characters[index])
}

/// Logs in as `previous_actor` unless a bot plays it, and otherwise as the next character.
async fn log_in(
    State(service): ServiceState,
    previous_actor: Option<Path<u64>>,
) -> ApiResult<Json<Value>> {
    let Service { cluster, characters, .. } = &*service;
    let actor = match previous_actor.map(|Path(id)| ObjectId(id)) {
        Some(actor) if characters.contains(&actor) => actor,
        _ => take_character(&service).map_err(convert_error)?,
    };
    let token = cluster.issue_token(actor, Principal::Player).map_err(convert_error)?;
    Ok(Json(json!({"actor": actor, "token": token, "gateways": cluster.list_gateway_urls()})))
}

/// Returns the map, with the server that runs each shard and cell. A whole zone is one cell.
async fn get_world(State(service): ServiceState) -> ApiResult<Json<Value>> {
    let status = service.admin.get_status().await.map_err(convert_error)?;
    let last_rollback = status.list_lossy_rollbacks().next_back().map_or(0, |it| it.generation);
    let placement = status.placement.context("the world is starting").map_err(convert_error)?;
    let map = placement.topology.map;
    let zones = map.list_shards().map(|shard| {
        let area = map.get_zone_area(shard);
        let split = status.split_zones.iter().find(|zone| zone.split.zone == shard);
        let cells = split.map_or(vec![(shard, area)], |zone| zone.split.layout.list_cells(area));
        let cells = cells.iter().map(|(host, area)| {
            let server = placement.shards[host.to_index()].server;
            json!({"min": area.min, "max": area.max, "server": server.index})
        });
        let server = placement.shards[shard.to_index()].server.index;
        json!({"shard": shard, "origin": area.min, "server": server, "cells": Vec::from_iter(cells)})
    });
    Ok(Json(json!({
        "size": map.get_size(),
        "zone_size": ZONE_SIZE,
        "zones": Vec::from_iter(zones),
        "rollback_generation": last_rollback,
        "snapshot": status.newest_complete_snapshot,
    })))
}

async fn kill_server(State(service): ServiceState, Path(index): Path<u32>) -> ApiResult<()> {
    let server = NodeId::new(Role::Server, index);
    service.cluster.signal_node(server, Signal::KILL).map_err(convert_error)
}
