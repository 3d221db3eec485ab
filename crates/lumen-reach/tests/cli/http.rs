//! The managers' HTTP listener.

use serde_json::Value;
use ureq::Agent;
use ureq::http::Request;

use crate::support::{TestCluster, wait_until};

/// Returns the status code and the body.
pub fn send_request(method: &str, url: &str, token: &str, body: &str) -> (u16, String) {
    let agent: Agent =
        Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
    let request = Request::builder().method(method).uri(url);
    let request = request.header("Authorization", format!("Bearer {token}"));
    let request = request.header("Content-Type", "application/json");
    let response = agent.run(request.body(body).unwrap()).unwrap();
    (response.status().as_u16(), response.into_body().read_to_string().unwrap())
}

pub fn find_endpoint(cluster: &TestCluster) -> (String, String) {
    let url = cluster.run_json("status")["dashboard"].as_str().unwrap().to_owned();
    (url, std::fs::read_to_string(cluster.get_directory().join("credentials/admin-token")).unwrap())
}

#[test]
fn every_operation_but_the_health_checks_needs_the_token() {
    let cluster = TestCluster::start("");
    let (url, token) = find_endpoint(&cluster);
    let (_, document) = send_request("GET", &format!("{url}/openapi.json"), "", "");
    let document: Value = serde_json::from_str(&document).unwrap();
    let paths = document["paths"].as_object().unwrap();
    assert!(paths.contains_key("/api/snapshots/{id}/restore"));
    for (path, operations) in paths {
        let expected = if ["/healthz", "/readyz"].contains(&path.as_str()) { 200 } else { 401 };
        let url = format!("{url}{}", path.replace("{id}", "1").replace("{name}", "server-0"));
        for method in operations.as_object().unwrap().keys() {
            for token in ["", &token[1..]] {
                assert_eq!(
                    send_request(&method.to_uppercase(), &url, token, "").0,
                    expected,
                    "{path}"
                );
            }
        }
    }
    assert_eq!(
        send_request("POST", &format!("{url}/api/servers/server-0/kill"), &token, "").0,
        403
    );
}

#[test]
fn snapshots_are_created_and_deleted_and_readiness_follows_the_quorum() {
    let cluster = TestCluster::start("--no-restart");
    let (url, token) = find_endpoint(&cluster);
    let call =
        |method, path: &str, body| send_request(method, &format!("{url}{path}"), &token, body);
    let (_, snapshot) = call("POST", "/api/snapshots", r#"{"name": "from-http"}"#);
    let id = serde_json::from_str::<Value>(&snapshot).unwrap()["id"].take();
    assert!(call("GET", "/api/snapshots", "").1.contains("from-http"));
    assert_eq!(call("DELETE", &format!("/api/snapshots/{id}"), "").0, 204);
    // The newest complete snapshot is listed even if it is not retained.
    cluster.run_command("snapshot create");
    assert!(!cluster.run_command("snapshot list").contains("from-http"));
    assert_eq!(call("POST", "/api/snapshots/999999/restore", "").0, 409);
    assert_eq!(call("GET", "/api/objects/99999", "").0, 404);
    assert!(call("GET", "/metrics", "").1.contains("worldcut_manager_has_leader 1"));

    cluster.kill_nodes(|node| node["role"] == "manager" && node["name"] != "manager-0");
    wait_until(|| call("GET", "/readyz", "").0 == 503);
    assert_eq!(call("GET", "/healthz", "").0, 200);
    assert!(call("GET", "/metrics", "").1.contains("worldcut_manager_has_leader 0"));
}

#[test]
fn readiness_and_a_metric_follow_the_gateways() {
    let cluster = TestCluster::start("--no-restart");
    let (url, token) = find_endpoint(&cluster);
    let get = |path: &str| send_request("GET", &format!("{url}{path}"), &token, "");
    cluster.kill_nodes(|node| node["role"] == "gateway");
    wait_until(|| get("/readyz") == (503, "no gateway\n".into()));
    let leader = cluster.list_nodes().into_iter().find(|node| node["leader"] == true).unwrap();
    let metrics_url = format!("{}/metrics", leader["url"].as_str().unwrap());
    assert!(send_request("GET", &metrics_url, &token, "").1.contains("worldcut_gateways_up 0"));
    cluster.run_command("node start gateway-2");
    wait_until(|| get("/readyz").0 == 200);
}

#[test]
fn a_token_that_an_editor_saved_replaces_the_old_one() {
    let cluster = TestCluster::start("");
    let (url, old_token) = find_endpoint(&cluster);
    let get_code = |token| send_request("GET", &format!("{url}/api/status"), token, "").0;
    let path = cluster.get_directory().join("credentials/admin-token");
    std::fs::write(&path, "\u{feff}new-token\r\n").unwrap();
    wait_until(|| get_code("new-token") == 200);
    assert_eq!(get_code(&old_token), 401);
    std::fs::write(&path, "\n").unwrap();
    wait_until(|| get_code("new-token") == 401);
    assert_eq!(get_code(""), 401);
}

#[test]
fn a_malformed_request_gets_an_error_in_json() {
    let cluster = TestCluster::start("--set cluster.machines=1");
    let (url, token) = find_endpoint(&cluster);
    for (method, path, body, expected) in [
        ("POST", "/api/snapshots", "{", "EOF"),
        ("POST", "/api/snapshots", r#"{"Name": "a"}"#, "unknown field"),
        ("DELETE", "/api/snapshots/latest", "", "latest"),
        ("PUT", "/api/snapshots", "", "Method Not Allowed"),
        ("GET", "/api/snapshot", "", "Not Found"),
    ] {
        let (_, text) = send_request(method, &format!("{url}{path}"), &token, body);
        let error = serde_json::from_str::<Value>(&text).expect(&text)["error"].to_string();
        assert!(error.contains(expected), "{method} {path}: {error}");
    }
}
