//! The controller's HTTP endpoints.

use std::io;
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use prometheus_client::registry::Registry;
use tercet_net::monitoring::axum::Router;

use crate::Controller;

pub async fn spawn_server(controller: &Arc<Controller>) -> io::Result<()> {
    let node = controller.node.clone();
    let check_readiness = move || {
        let metrics = node.get_raft().map_err(|error| error.to_string())?.metrics();
        let has_leader = metrics.borrow_watched().current_leader.is_some();
        if has_leader { Ok(()) } else { Err("the controllers have no leader".to_owned()) }
    };
    tercet_net::monitoring::spawn_server(
        &controller.config.node,
        Registry::default(),
        check_readiness,
        Router::new(),
    )
    .await
}
