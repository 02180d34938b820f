"""Prints how many pipelines of a write and a read return the old value, with reads from replicas.

Usage: split_replica_pipeline.py PORT
"""

import sys

from redis.cluster import LoadBalancingStrategy, RedisCluster

strategy = LoadBalancingStrategy.ROUND_ROBIN_REPLICAS
client = RedisCluster("127.0.0.1", int(sys.argv[1]), load_balancing_strategy=strategy)
stale_count = 0
for _ in range(300):
    pipeline = client.pipeline()
    pipeline.incr("counter")
    pipeline.get("counter")
    written, read = pipeline.execute()
    stale_count += int(read or 0) < written
print(stale_count)
