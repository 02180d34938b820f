"""Prints the number of distinct keys that redis-py's `scan_iter` lists.

Usage: scan.py RESUME_FILE PORT
The scan pauses after its first key, until RESUME_FILE exists.
"""

import sys
import time
from pathlib import Path

import redis.cluster

resume_file, port = Path(sys.argv[1]), int(sys.argv[2])
scan = redis.cluster.RedisCluster("127.0.0.1", port).scan_iter()
keys = {next(scan)}
print("paused", flush=True)
while not resume_file.exists():
    time.sleep(0.01)
keys.update(scan)
print(f"listed {len(keys)} keys")
