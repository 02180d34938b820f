//! Sessions, the three kinds of purchase and a leaderboard, with each client's default settings.

use std::io::Write;
use std::process::{Command, Stdio};

use redis::AsyncCommands;
use tercet_testkit::{Cluster, Value};

use crate::{build_script_command, run_program};

const PLAYER_COUNT: usize = 20;
const PURCHASE_SCRIPT: &str = include_str!("../../purchase.lua");

fn get_keys(player: &str) -> [String; 4] {
    ["session", "balance", "inventory", "receipts"].map(|name| format!("{{{player}}}:{name}"))
}

/// Yields each player's name and score.
fn list_players() -> impl Iterator<Item = (String, f64)> {
    (0..PLAYER_COUNT).map(|index| (format!("player{index}"), index as f64 + 0.5))
}

/// Calls `run_client` with a new cluster's port, then checks the data that every client must leave.
fn check_game(run_client: impl FnOnce(&str)) {
    let cluster = Cluster::start();
    run_client(&cluster.port().to_string());
    let mut client = cluster.connect();
    for (player, score) in list_players() {
        let [session, balance, inventory, receipts] = &get_keys(&player);
        assert_eq!(client.call(["GET", session]), player.as_str().into());
        assert_eq!(client.call(["GET", balance]), "75".into());
        assert_eq!(client.call(["HGET", inventory, "sword"]), "3".into());
        let expected_receipts = Value::Array(["multi", "watch", "script"].map(Value::from).into());
        assert_eq!(client.call(["LRANGE", receipts, "0", "-1"]), expected_receipts);
        assert_eq!(
            client.call(["ZSCORE", "leaderboard", &player]),
            score.to_string().as_str().into()
        );
    }
}

#[test]
fn serves_redis_py() {
    check_game(|port| _ = run_program(build_script_command("python/game.py").arg(port)));
}

#[test]
fn serves_ioredis() {
    check_game(|port| {
        _ = run_program(build_script_command("nodejs/game.js").args(["ioredis", port]))
    });
}

#[test]
fn serves_node_redis() {
    check_game(|port| {
        _ = run_program(build_script_command("nodejs/game.js").args(["node-redis", port]))
    });
}

#[test]
fn serves_redis_rs() {
    check_game(|port| run_redis_rs(port).unwrap());
}

#[tokio::main(flavor = "current_thread")]
async fn run_redis_rs(port: &str) -> redis::RedisResult<()> {
    let client = redis::cluster::ClusterClient::new([format!("redis://127.0.0.1:{port}")])?;
    let (connection, other_connection) =
        (&mut client.get_async_connection().await?, &mut client.get_async_connection().await?);
    let script = redis::Script::new(PURCHASE_SCRIPT);
    for (player, score) in list_players() {
        let [session, balance, inventory, receipts] = &get_keys(&player);
        () = connection.set_ex(session, &player, 600).await?;
        assert!(connection.expire::<_, bool>(session, 6000).await?);
        assert!(connection.ttl::<_, i64>(session).await? > 600);

        let commit_purchase = async |connection: &mut redis::cluster_async::ClusterConnection,
                                     receipt_id: &str| {
            let mut transaction = redis::pipe();
            transaction
                .atomic()
                .decr(balance, 10)
                .hincr(inventory, "sword", 1)
                .rpush(receipts, receipt_id);
            transaction.query_async::<Option<(i64, i64, i64)>>(connection).await
        };
        () = connection.set(balance, 100).await?;
        assert_eq!(commit_purchase(connection, "multi").await?, Some((90, 1, 1)));
        redis::cmd("WATCH").arg(balance).exec_async(connection).await?;
        assert_eq!(connection.get::<_, i64>(balance).await?, 90);
        assert_eq!(commit_purchase(connection, "watch").await?, Some((80, 2, 2)));
        redis::cmd("WATCH").arg(balance).exec_async(connection).await?;
        () = other_connection.incr(balance, 5).await?;
        assert_eq!(commit_purchase(connection, "conflict").await?, None);
        let new_balance: i64 = script
            .key(&[balance, inventory, receipts])
            .arg((10, "sword", "script"))
            .invoke_async(connection)
            .await?;
        assert_eq!(new_balance, 75);

        assert_eq!(connection.zincr::<_, _, _, f64>("leaderboard", &player, score).await?, score);
        assert_eq!(connection.zrevrank::<_, _, i64>("leaderboard", &player).await?, 0);
    }
    assert_eq!(
        connection.zrevrange::<_, Vec<String>>("leaderboard", 0, 1).await?,
        ["player19", "player18"]
    );
    Ok(())
}

#[test]
fn serves_valkey_cli() {
    let script = PURCHASE_SCRIPT.replace('\n', "\\n");
    let (mut input, mut expected) = (String::new(), String::new());
    for (player, score) in list_players() {
        let [session, balance, inventory, receipts] = get_keys(&player);
        let purchase =
            format!("MULTI\nDECRBY {balance} 10\nHINCRBY {inventory} sword 1\nRPUSH {receipts}");
        input += &format!(
            "SET {session} {player} EX 600\nGET {session}\nSET {balance} 100\n{purchase} multi\nEXEC\n\
             WATCH {balance}\n{purchase} watch\nEXEC\n\
             EVAL \"{script}\" 3 {balance} {inventory} {receipts} 5 sword script\n\
             ZINCRBY leaderboard {score} {player}\nZREVRANGE leaderboard 0 0\n"
        );
        let queued = "OK QUEUED QUEUED QUEUED";
        expected +=
            &format!("OK {player} OK {queued} 90 1 1 OK {queued} 80 2 2 75 {score} {player} ");
    }
    check_game(|port| {
        let mut child = Command::new("valkey-cli")
            .args(["-c", "-p", port])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        let output = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
        let replies: Vec<_> =
            output.lines().filter(|line| !line.starts_with("-> Redirected")).collect();
        assert_eq!(replies.join(" "), expected.trim_end());
    });
}
