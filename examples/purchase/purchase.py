"""Makes idempotent purchases, then checks that each was charged exactly once."""

import argparse
import sys
import time
import uuid
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from redis import exceptions
from redis.cluster import ClusterNode, RedisCluster

PURCHASE_SCRIPT = Path(__file__).with_name("purchase.lua").read_text()
PRICE = 10
RETRY_TIMEOUT_SECONDS = 60
TRANSIENT_ERRORS = (
    exceptions.ClusterError,
    exceptions.ConnectionError,
    exceptions.RedisClusterException,
    exceptions.TimeoutError,
    exceptions.TryAgainError,
)

T = TypeVar("T")


def retry_request(send_request: Callable[[], T]) -> T:
    """Repeats an idempotent request until its outcome is known."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while True:
        try:
            return send_request()
        except (exceptions.RedisError, exceptions.RedisClusterException) as error:
            is_transient = isinstance(error, TRANSIENT_ERRORS) or "UNKNOWNOUTCOME" in str(error)
            if not is_transient or time.monotonic() > deadline:
                raise
        time.sleep(0.1)


def connect_to_cluster(addresses: str) -> RedisCluster:
    """`addresses` has HOST:PORT pairs, separated by commas."""
    pairs = [address.rsplit(":", 1) for address in addresses.split(",")]
    nodes = [ClusterNode(host, int(port)) for host, port in pairs]
    return retry_request(lambda: RedisCluster(startup_nodes=nodes, decode_responses=True))


def purchase_item(client: RedisCluster, player: str, receipt_id: str, item: str, price: int) -> str:
    """Returns "charged", "already-charged" or "insufficient-funds"."""
    keys = [
        f"player:{{{player}}}:{name}" for name in ("balance", "inventory", f"receipt:{receipt_id}")
    ]
    return str(retry_request(lambda: client.eval(PURCHASE_SCRIPT, len(keys), *keys, item, price)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", default="127.0.0.1:6379", help="HOST:PORT, separated by commas")
    parser.add_argument("--player", default=uuid.uuid4().hex, help="ID of a new player")
    parser.add_argument("--count", type=int, default=1000, help="number of purchases")
    options = parser.parse_args()

    client = connect_to_cluster(options.nodes)
    balance_key = f"player:{{{options.player}}}:balance"
    initial_balance = 2 * PRICE * options.count
    retry_request(lambda: client.set(balance_key, initial_balance, nx=True))

    # Each receipt ID is created once, outside every retry loop.
    results = Counter(
        purchase_item(client, options.player, uuid.uuid4().hex, "potion", PRICE)
        for _ in range(options.count)
    )

    balance = int(retry_request(lambda: client.get(balance_key)) or 0)
    charge_count = (initial_balance - balance) // PRICE
    print(f"{options.count} purchases, {charge_count} charges, replies: {dict(results)}")
    sys.exit(charge_count != options.count)


if __name__ == "__main__":
    main()
