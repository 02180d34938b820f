//! The controller's HTTP endpoints: metrics, readiness and the read-only status page.

mod metrics;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tercet_controller_client::ControllerClient;
use tercet_net::Network;
use tercet_net::monitoring::axum::Router;
use tercet_net::monitoring::axum::body::Bytes;
use tercet_net::monitoring::axum::extract::State;
use tercet_net::monitoring::axum::http::StatusCode;
use tercet_net::monitoring::axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use tercet_net::monitoring::axum::response::{IntoResponse, Response};
use tercet_net::monitoring::axum::routing::get;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::Controller;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the load that viewers put on the leader.
const STATUS_CACHE_DURATION: Duration = Duration::from_millis(500);
const ASSETS: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("status.html")),
    ("/status.css", "text/css; charset=utf-8", include_str!("status.css")),
    ("/status.js", "text/javascript; charset=utf-8", include_str!("status.js")),
];

pub async fn spawn_server(controller: &Arc<Controller>, network: Network) -> io::Result<()> {
    let mut registry = Registry::with_prefix("tercet_controller");
    registry.register_collector(Box::new(metrics::ControllerCollector(controller.clone())));

    let cache = StatusCache { controller: controller.clone(), network, entry: Mutex::default() };
    let mut routes =
        Router::new().route("/status.json", get(get_status)).with_state(Arc::new(cache));
    for (path, content_type, body) in ASSETS {
        routes = routes.route(path, get(async move || build_response(content_type, body.into())));
    }
    let node = controller.node.clone();
    let check_readiness = move || node.check_readiness().map_err(|error| error.to_string());
    let registry = Arc::new(registry.into());
    tercet_net::monitoring::spawn_server(&controller.config.node, registry, check_readiness, routes)
        .await
}

struct StatusCache {
    controller: Arc<Controller>,
    network: Network,
    /// The time and the result of the last request to the leader.
    entry: Mutex<(Option<Instant>, Option<Bytes>)>,
}

/// Every controller asks the leader, so the page works on followers too.
async fn get_status(State(cache): State<Arc<StatusCache>>) -> Response {
    let (time, json) = &mut *cache.entry.lock().await;
    if time.is_none_or(|time| time.elapsed() > STATUS_CACHE_DURATION) {
        let client =
            ControllerClient::spawn(cache.network.clone(), cache.controller.node.get_members());
        let status = timeout(STATUS_TIMEOUT, client.get_status()).await.ok();
        // The names of keys can be secrets, and this page needs no credentials.
        *json = status
            .map(|status| tercet_cluster::ClusterStatus {
                hot_keys: Vec::new(),
                large_keys: Vec::new(),
                ..status
            })
            .map(|status| serde_json::to_vec(&status).expect("a status is serializable").into());
        *time = Some(Instant::now());
    }
    match json {
        Some(json) => build_response("application/json", json.clone()),
        None => (StatusCode::SERVICE_UNAVAILABLE, "the controllers have no leader").into_response(),
    }
}

fn build_response(content_type: &'static str, body: Bytes) -> Response {
    let headers = [
        (CONTENT_TYPE, content_type),
        (CACHE_CONTROL, "no-store"),
        (CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (headers, body).into_response()
}
