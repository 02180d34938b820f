"""Prints the messages of shard channels through redis-py, with default settings.

Usage: subscription.py PORT CHANNEL...
"""

import sys

import redis.cluster

port, *channels = sys.argv[1:]
subscriber = redis.cluster.RedisCluster("127.0.0.1", int(port)).pubsub()
subscriber.ssubscribe(*channels)
while True:
    message = subscriber.get_sharded_message(timeout=0.1)
    if message and message["type"] == "smessage":
        print(message["data"].decode(), flush=True)
