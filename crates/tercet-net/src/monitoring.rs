//! The HTTP endpoints of every role: `/metrics`, `/health` and `/ready`.

use std::io;
use std::sync::Arc;

pub use axum;
use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;

use crate::NodeConfig;
use crate::network::bind_socket;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves the endpoints and `extra_routes` on the current runtime, if `--metrics-listen` is set.
/// `check_readiness` returns the reason why the node is not ready.
pub async fn spawn_server(
    config: &NodeConfig,
    registry: Registry,
    check_readiness: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
    extra_routes: Router,
) -> io::Result<()> {
    let Some(address) = &config.metrics_listen else { return Ok(()) };
    let listener = bind_socket(address).await?;
    let registry = Arc::new(registry);
    let get_metrics = move || async move {
        let mut body = String::new();
        encode(&mut body, &registry).expect("writing to a string cannot fail");
        ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], body)
    };
    let get_readiness = move || async move {
        match check_readiness() {
            Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
        }
    };
    let router = extra_routes
        .route("/metrics", get(get_metrics))
        .route("/health", get(|| async { "ok\n" }))
        .route("/ready", get(get_readiness));
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(())
}
