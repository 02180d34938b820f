//! The HTTP endpoints of every role: `/metrics`, `/health` and `/ready`.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

pub use axum;
use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::NodeConfig;
use crate::network::{ACCEPT_RETRY_DELAY, bind_socket, compute_connection_limit};

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const MAX_CONNECTION_COUNT: usize = 64;

/// Serves the endpoints and `extra_routes` on the current runtime, if `--metrics-listen` is set.
/// `check_readiness` returns the reason why the node is not ready. There are no metrics until `registry` is set.
pub async fn spawn_server(
    config: &NodeConfig,
    registry: Arc<OnceLock<Registry>>,
    check_readiness: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
    extra_routes: Router,
) -> io::Result<()> {
    let Some(address) = &config.metrics_listen else { return Ok(()) };
    let listener = bind_socket(address).await?;
    let get_metrics = move || async move {
        let mut body = String::new();
        encode(&mut body, registry.get().unwrap_or(&Registry::default()))
            .expect("writing to a string cannot fail");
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
    tokio::spawn(serve_connections(listener, router));
    Ok(())
}

/// At the limit, a new connection replaces the oldest. Idle connections thus neither use up the
/// node's files nor keep probes and scrapes out.
async fn serve_connections(listener: TcpListener, router: Router) {
    let max_connection_count = compute_connection_limit(MAX_CONNECTION_COUNT);
    let mut tasks = VecDeque::<JoinHandle<hyper::Result<()>>>::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection on --metrics-listen");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == max_connection_count
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
            // Its socket is closed only once the task has ended.
            _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
        tasks.push_back(tokio::spawn(connection));
    }
}
