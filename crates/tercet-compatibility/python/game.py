"""Sessions, purchases, a leaderboard and functions through redis-py. Usage: game.py PORT"""

import sys
from pathlib import Path

import pytest
from redis import ResponseError, WatchError
from redis.cluster import ClusterPipeline, RedisCluster

PLAYER_COUNT = 20
PURCHASE_SCRIPT = (Path(__file__).parent.parent / "purchase.lua").read_text()


def check_session(client: RedisCluster, player: str) -> None:
    key = f"{{{player}}}:session"
    assert client.set(key, player, ex=600)
    assert client.expire(key, 6000)
    assert client.get(key) == player
    assert client.ttl(key) in range(601, 6001)


def check_purchases(client: RedisCluster, player: str, digest: str) -> None:
    keys = [f"{{{player}}}:{name}" for name in ("balance", "inventory", "receipts")]
    balance, inventory, receipts = keys

    def commit_purchase(pipeline: ClusterPipeline, receipt_id: str) -> object:
        pipeline.multi()
        pipeline.decrby(balance, 10)
        pipeline.hincrby(inventory, "sword", 1)
        pipeline.rpush(receipts, receipt_id)
        return pipeline.execute()

    client.set(balance, 100)
    with client.pipeline(transaction=True) as pipeline:
        assert commit_purchase(pipeline, "multi") == [90, 1, 1]
    with client.pipeline(transaction=True) as pipeline:
        pipeline.watch(balance)
        assert pipeline.get(balance) == "90"
        assert commit_purchase(pipeline, "watch") == [80, 2, 2]
    with client.pipeline(transaction=True) as pipeline:
        pipeline.watch(balance)
        client.incrby(balance, 5)
        with pytest.raises(WatchError):
            commit_purchase(pipeline, "conflict")
    assert client.evalsha(digest, 3, *keys, 10, "sword", "script") == 75
    with pytest.raises(ResponseError, match="insufficient balance"):
        client.evalsha(digest, 3, *keys, 1000, "sword", "refused")
    assert client.hgetall(inventory) == {"sword": "3"}
    assert client.lrange(receipts, 0, -1) == ["multi", "watch", "script"]


def check_leaderboard(client: RedisCluster, players: list[str]) -> None:
    with client.pipeline() as pipeline:
        for score, player in enumerate(players):
            pipeline.zincrby("leaderboard", score + 0.5, player)
        pipeline.execute()
    assert client.zrevrange("leaderboard", 0, 2) == players[:-4:-1]
    assert client.zrevrank("leaderboard", players[0]) == PLAYER_COUNT - 1
    assert client.zscore("leaderboard", players[1]) == 1.5


def check_functions(client: RedisCluster, players: list[str]) -> None:
    """redis-py sends each FUNCTION command to every node, although the first one suffices."""
    library = """#!lua name=game
        redis.register_function('read', function(keys) return redis.call('GET', keys[1]) end)"""
    client.function_load(library)
    for player in players:
        assert client.fcall("read", 1, f"{{{player}}}:session") == player
    with pytest.raises(ResponseError, match="already exists"):
        client.function_load(library)
    client.function_delete("game")
    with pytest.raises(ResponseError, match="not found"):
        client.function_delete("game")


def main() -> None:
    client = RedisCluster(host="127.0.0.1", port=int(sys.argv[1]), decode_responses=True)
    digest = client.script_load(PURCHASE_SCRIPT)
    players = [f"player{index}" for index in range(PLAYER_COUNT)]
    for player in players:
        check_session(client, player)
        check_purchases(client, player, digest)
    check_leaderboard(client, players)
    check_functions(client, players)


if __name__ == "__main__":
    main()
