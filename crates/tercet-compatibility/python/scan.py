"""Prints the number of distinct keys that redis-py's `scan_iter` lists.

Usage: scan.py RESUME_FILE PORT [COUNT]
The scan pauses after its first key, until RESUME_FILE exists. With COUNT, the client then
reloads its slot map.
"""

import sys
import time
from pathlib import Path

import redis.cluster

resume_file, port = Path(sys.argv[1]), int(sys.argv[2])
count = int(sys.argv[3]) if len(sys.argv) > 3 else None
client = redis.cluster.RedisCluster("127.0.0.1", port)
scan = client.scan_iter(count=count)
keys = {next(scan)}
print("paused", flush=True)
while not resume_file.exists():
    time.sleep(0.01)
if count:
    # A redirect for another request has the same effect.
    client.nodes_manager.initialize()
keys.update(scan)
print(f"listed {len(keys)} keys")
