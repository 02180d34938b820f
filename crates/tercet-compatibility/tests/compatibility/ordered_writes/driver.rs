//! Sends requests through the real client libraries, with their default settings.
//!
//! A driver is a server for one library. It reads one JSON [`Request`] per line, and writes one
//! line for each, in the same order: an array with a reply for each command, `null` for an aborted
//! transaction, or `{"error": MESSAGE}`. An element of the array can be such an error too.

use std::collections::HashMap;
use std::process::Command;
use std::sync::Arc;

use redis::cluster_async::ClusterConnection;
use redis::cluster_routing::{Route, SingleNodeRoutingInfo, SlotAddr};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use tercet_testkit::Cluster;

use crate::build_script_command;

/// The interface of the library that sends a request's commands.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Api {
    Command,
    Pipeline,
    /// The library adds MULTI and EXEC. It uses the WATCH that precedes it on its client.
    Transaction,
    Watch,
    /// MULTI, commands and an EXEC with conditions, as a pipeline for the second one's slot.
    Conditional,
}

#[derive(Deserialize, Serialize)]
pub struct Request {
    /// Requests with the same ID share a client object.
    pub client_id: usize,
    pub api: Api,
    pub commands: Vec<Vec<String>>,
}

#[derive(Clone, Debug)]
pub struct Library {
    pub name: String,
    program: Program,
}

#[derive(Clone, Debug)]
enum Program {
    Script(&'static str),
    Executable(String),
    RedisRs,
}

impl Library {
    /// `EXTRA_DRIVER=NAME=PATH` adds a driver, and `LIBRARIES=NAME,NAME` selects some.
    pub fn list_selected() -> Vec<Self> {
        let [javascript, python] = ["nodejs/driver.js", "python/driver.py"].map(Program::Script);
        let mut programs = vec![
            ("ioredis-5", javascript.clone()),
            ("ioredis-6", javascript.clone()),
            ("node-redis", javascript),
            ("glide", python.clone()),
            ("redis-py", python.clone()),
            ("redis-py-asyncio", python),
            ("redis-rs", Program::RedisRs),
        ];
        let extra_driver = std::env::var("EXTRA_DRIVER").unwrap_or_default();
        let extra_driver = extra_driver.split_once('=');
        programs.extend(extra_driver.map(|(name, path)| (name, Program::Executable(path.into()))));
        if let Ok(names) = std::env::var("LIBRARIES") {
            programs.retain(|(name, _)| names.split(',').any(|selected| selected == *name));
        }
        assert!(!programs.is_empty(), "LIBRARIES names no driver");
        programs.into_iter().map(|(name, program)| Self { name: name.into(), program }).collect()
    }

    /// Whether it sends commands in the order of their calls if the caller awaits none of them.
    pub fn orders_concurrent_commands(&self) -> bool {
        matches!(self.program, Program::Script(path) if path.ends_with(".js"))
    }

    /// Whether it sends one pipeline's commands to their several owners.
    pub fn splits_pipelines(&self) -> bool {
        !self.orders_concurrent_commands() && self.has_multi_slot_pipelines()
    }

    pub fn has_multi_slot_pipelines(&self) -> bool {
        !matches!(self.program, Program::RedisRs)
    }

    /// Returns the port on which the driver will listen.
    pub fn start_driver(&self, cluster: &mut Cluster, runtime: &tokio::runtime::Runtime) -> u16 {
        let (listen_port, cluster_port) = (cluster.allocate_port(), cluster.port());
        let mut command = match &self.program {
            Program::Script(path) => build_script_command(path),
            Program::Executable(path) => Command::new(path),
            Program::RedisRs => {
                runtime.spawn(serve_redis_rs(listen_port, cluster_port));
                return listen_port;
            }
        };
        command.args([&self.name, &listen_port.to_string(), &cluster_port.to_string()]);
        cluster.processes_mut().spawn(&mut command, &self.name);
        listen_port
    }
}

async fn serve_redis_rs(listen_port: u16, cluster_port: u16) {
    let listener = TcpListener::bind(("127.0.0.1", listen_port)).await.unwrap();
    let seed_url = format!("redis://127.0.0.1:{cluster_port}");
    let client = redis::cluster::ClusterClient::new([seed_url]).unwrap();
    let connections = Arc::new(Mutex::new(HashMap::new()));
    loop {
        let (reader, mut writer) = listener.accept().await.unwrap().0.into_split();
        let (client, connections) = (client.clone(), connections.clone());
        tokio::spawn(async move {
            let mut lines = BufReader::new(reader).lines();
            while let Ok(Some(line)) = lines.next_line().await {
                let request: Request = serde_json::from_str(&line).unwrap();
                let mut connections = connections.lock().await;
                let connection = match connections.get(&request.client_id) {
                    Some(connection) => ClusterConnection::clone(connection),
                    None => client.get_async_connection().await.unwrap(),
                };
                connections.insert(request.client_id, connection.clone());
                drop(connections);
                let response = send_with_redis_rs(connection, request).await;
                let response = response.unwrap_or_else(|error| json!({"error": error.to_string()}));
                writer.write_all(format!("{response}\n").as_bytes()).await.unwrap();
            }
        });
    }
}

async fn send_with_redis_rs(
    mut connection: ClusterConnection,
    Request { api, commands, .. }: Request,
) -> redis::RedisResult<Value> {
    let last_key = commands.iter().rev().nth(1).and_then(|words| words.get(1));
    let mut commands = commands.iter().map(|words| redis::cmd(&words[0]).arg(&words[1..]).clone());
    if let Api::Command | Api::Watch = api {
        let reply = commands.next().unwrap().query_async(&mut connection).await?;
        return Ok(json!([convert_reply(reply)]));
    }
    let mut pipeline = redis::pipe();
    commands.for_each(|command| _ = pipeline.add_command(command));
    if api == Api::Transaction {
        pipeline.atomic();
    } else if api == Api::Conditional {
        // The library would take the first condition's keyword for a key.
        let route = SingleNodeRoutingInfo::SpecificNode(Route::with_key(
            last_key.unwrap(),
            SlotAddr::Master,
        ));
        let count = pipeline.len();
        let replies = connection.route_pipeline(pipeline, 0, count, route).await?;
        return Ok(convert_reply(redis::Value::Array(replies).extract_error()?));
    }
    Ok(convert_reply(pipeline.query_async(&mut connection).await?))
}

fn convert_reply(reply: redis::Value) -> Value {
    match reply {
        redis::Value::Nil => Value::Null,
        redis::Value::Int(number) => number.into(),
        redis::Value::Array(replies) => replies.into_iter().map(convert_reply).collect(),
        reply => redis::from_redis_value::<String>(reply).unwrap().into(),
    }
}
