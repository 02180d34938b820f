"""Exchanges one item of a seller for one of a buyer, or finishes sellers' interrupted trades."""

import argparse
import json
import uuid
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from purchase import connect_to_cluster, retry_request
from redis.cluster import RedisCluster

TRADE_SCRIPT = Path(__file__).with_name("trade.lua").read_text()


@dataclass(frozen=True)
class Trade:
    id: str
    seller: str
    offered_item: str
    buyer: str
    requested_item: str


def run_step(client: RedisCluster, trade: Trade, player: str, step: str, decision: str = "") -> str:
    keys = [f"player:{{{player}}}:{name}" for name in ("inventory", "escrows", f"trade:{trade.id}")]
    arguments = [step, trade.id, json.dumps(asdict(trade)), decision]
    return str(retry_request(lambda: client.eval(TRADE_SCRIPT, len(keys), *keys, *arguments)))


def finish_trade(client: RedisCluster, trade: Trade, is_accepting: bool) -> str:
    """Returns "accepted" or "declined". An earlier decision overrides `is_accepting`."""
    decision = run_step(client, trade, trade.buyer, "accept" if is_accepting else "cancel")
    run_step(client, trade, trade.seller, "settle", decision)
    # The seller's escrow is removed last, so that a recovery finds every unfinished trade.
    run_step(client, trade, trade.buyer, "close")
    run_step(client, trade, trade.seller, "close")
    return decision


def execute_trade(client: RedisCluster, trade: Trade) -> str:
    if trade.seller == trade.buyer:
        raise ValueError(f"seller and buyer are both {trade.seller!r}")
    state = run_step(client, trade, trade.seller, "offer")
    return finish_trade(client, trade, is_accepting=state == "offered")


def recover_trades(client: RedisCluster, seller: str) -> None:
    """Cancels the seller's undecided trades and completes the others. Safe at any time."""
    escrows = retry_request(partial(client.hvals, f"player:{{{seller}}}:escrows"))
    for terms in escrows:
        finish_trade(client, Trade(**json.loads(terms)), is_accepting=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", default="127.0.0.1:6379", help="HOST:PORT, separated by commas")
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--trade", nargs=4, metavar=("SELLER", "ITEM", "BUYER", "ITEM"))
    action.add_argument("--recover", nargs="+", metavar="SELLER")
    options = parser.parse_args()

    client = connect_to_cluster(options.nodes)
    if options.trade:
        print(execute_trade(client, Trade(uuid.uuid4().hex, *options.trade)))
    for seller in options.recover or []:
        recover_trades(client, seller)


if __name__ == "__main__":
    main()
