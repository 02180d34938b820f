# Every client, use and event

The method is that of `clients-silent-nodes.md`, on the commit "Redirect StackExchange.Redis only after it has been notified". Cells are
the gap in seconds / errors, with Valkey 9.1 in parentheses. The load average was 20 to 66 for Tercet's runs and 7 to 43 for Valkey's, and
a handoff in this development build takes up to 0.1 s, so differences of 0.1 to 0.2 s between the systems are within what one run can show.
A silent machine is the median of three runs, or of ten for single commands under 1 s. Clients start anew before the drain and the rolling restart.

The Java, .NET and Go clients and phpredis 6.4 were built from their sources. Lettuce's metrics and native transports and Jedis's multi-database code
were left out, and Lettuce 7.9 ran on Netty 4.1. Lettuce 6.3's pipelines use adaptive refresh.

The cluster clients of Jedis and Lettuce have no transactions. phpredis's has neither pipelines nor sharded subscriptions, and Lettuce 6.3 has no
sharded subscriptions.

| Client | Use | Crash | Silent machine | Return | Drain and stop | Rolling restart | Scale-out |
|---|---|---|---|---|---|---|---|
| redis-py 8.2 | single commands | 0.4 (2.1) | 0.4 (5.1) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.2) | 0.2 (0.1) |
| redis-py 8.2 | pipelines | 0.4 (2.1) | 0.3 (5.2) | 0.2 (0.1) | 0.3 (0.1) | 0.2 (0.1) | 0.2 (0.1) |
| redis-py 8.2 | transactions | 0.4 (2.1) | 0.4 (5.3) | 0.2 (0.2) | 0.2 (0.1) | 0.2 (0.1) | 0.2 (0.2) |
| redis-py 8.2 | subscriptions | 0.5 (5.1) | 10.3 (>20) | 0.1 (0.1) | 0.2 (1.2) | 0.2 (2.4) | 0.2 (>18) |
| ioredis 5.11 | single commands | 0.5 (2.0 / 19) | 0.5 (>20) | 0.1 (0.1) | 0.3 (0.1) | 0.1 (0.1) | 0.2 (0.1) |
| ioredis 5.11 | auto-pipelining | 0.4 (1.9 / 22) | 0.4 / 5 (>20) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.1) | 0.1 (0.1) |
| ioredis 5.11 | auto-pipelining, 12 slots per tick | 0.5 / 7 (>15 / 298) | >20 (>20) | 0.2 / 6 (>21 / 422) | 0.3 / 3 (>11 / 222) | 0.3 / 43 (>13 / 846) | 0.2 / 12 (0.3 / 15) |
| ioredis 5.11 | pipelines | 0.5 (1.9 / 9) | >20 (>20) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.2) | 0.2 (0.1) |
| ioredis 5.11 | transactions | 0.4 (1.9 / 8) | >20 (>20) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.2) | 0.2 (0.1) |
| ioredis 5.11 | subscriptions | 0.5 (2.0) | >20 (>20) | 0.2 (0.1) | 0.4 (1.3) | 0.2 (1.4) | 0.4 (>18) |
| ioredis 6.2 | single commands | 0.5 (1.9 / 19) | 0.5 (>20) | 0.2 (0.1) | 0.3 (0.1) | 0.1 (0.1) | 0.2 (0.1) |
| ioredis 6.2 | auto-pipelining | 0.5 / 2 (1.9 / 1) | 0.4 / 4 (>20) | 0.1 (0.2) | 0.3 (0.1) | 0.1 (0.2) | 0.2 (0.1) |
| ioredis 6.2 | auto-pipelining, 12 slots per tick | 0.3 / 6 (2.0 / 10) | >20 (>20) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.1) | 0.1 (0.1) |
| ioredis 6.2 | pipelines | 0.5 (2.0 / 9) | >20 (>20) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.1) | 0.1 (0.1) |
| ioredis 6.2 | transactions | 0.5 (1.9 / 7) | >20 (>20) | 0.1 (0.1) | 0.3 (0.1) | 0.2 (0.1) | 0.2 (0.1) |
| ioredis 6.2 | subscriptions | 0.5 (2.8) | >20 (>20) | 0.2 (0.1) | 0.3 (0.1) | 0.2 (0.2) | 0.3 (0.2) |
| node-redis 6.4 | single commands | 0.4 (5.8 / 114) | 0.3 / 6 (>20) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.1) | 0.2 (0.1) |
| node-redis 6.4 | pipelines | 0.4 (5.9 / 114) | 0.3 / 4 (>20) | 0.1 (0.1) | 0.2 (0.2 / 1) | 0.1 (0.2 / 9) | 0.2 (0.2 / 6) |
| node-redis 6.4 | transactions | 0.3 / 2 (5.6 / 110) | 0.3 / 4 (>20) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.2) | 0.2 (0.1) |
| node-redis 6.4 | subscriptions | 0.4 (5.7) | 0.4 (>20) | 0.2 (0.1) | 0.3 (0.1) | 0.1 (0.2) | 0.3 (0.1) |
| GLIDE 2.7, Python | single commands | 0.4 / 4 (1.9 / 32) | 7.4 / 130 (7.5 / 130) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.2) | 0.2 (0.1) |
| GLIDE 2.7, Python | pipelines | 0.4 / 3 (2.0 / 34) | 7.4 / 128 (7.3 / 125) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.2) | 0.2 (0.1) |
| GLIDE 2.7, Python | transactions | 0.4 / 4 (2.0 / 34) | 7.4 / 128 (7.3 / 126) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.1) | 0.1 (0.1) |
| GLIDE 2.7, Python | subscriptions | >15 (>15) | >20 (>20) | 0.9 (0.5) | 1.3 (>11) | 3.0 (2.5) | 0.2 (2.6) |
| redis-rs 1.8, async | single commands | 0.4 (1.9) | >20 (>20) | 0.1 (0.1) | 0.2 (0.1) | 0.2 (0.1) | 0.2 (0.1) |
| redis-rs 1.8, async | pipelines | 0.3 (1.9) | >20 (>20) | 0.2 (0.2) | 0.2 (0.1) | 0.1 (0.1) | 0.2 (0.1) |
| redis-rs 1.8, async | transactions | 0.4 (1.9) | >20 (>20) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.1) | 0.2 (0.1) |
| redis-rs 1.8, async | subscriptions | >15 (>15) | >20 (>20) | 0.7 (0.7) | 0.3 (>11) | 0.2 (>19) | 0.3 (>18) |
| go-redis 9.24 | single commands | 0.8 / 2 (1.9 / 26) | 0.4 (5.1) | 0.2 (0.1) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.1) |
| go-redis 9.24 | pipelines | 0.9 / 1 (2.0 / 28) | 5.1 (5.1) | 0.2 (0.1) | 0.2 (0.1) | 0.2 (0.2) | 0.1 (0.1) |
| go-redis 9.24 | transactions | 1.0 / 16 (1.9 / 36) | >20 / 1 (5.1 / 1) | 0.1 (0.1) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.1) |
| go-redis 9.24 | subscriptions | >15 (>15) | >20 (>20) | 0.1 (0.2) | >10 (>11) | 0.3 (1.5) | 0.1 (>19) |
| rueidis 1.0.81 | single commands | 0.5 / 4 (2.0 / 18) | 11.0 / 104 (10.7 / 98) | 0.1 (0.1) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.1) |
| rueidis 1.0.81 | pipelines | 0.6 / 10 (2.1 / 38) | 10.9 / 206 (11.2 / 209) | 0.1 (0.1) | 0.1 (0.1) | 0.2 (0.1) | 0.1 (0.1) |
| rueidis 1.0.81 | transactions | 0.7 / 12 (2.4 / 44) | 10.8 / 204 (10.5 / 200) | 0.1 (0.1) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.1) |
| rueidis 1.0.81 | subscriptions | 0.5 (3.4) | 15.2 (15.4) | 0.3 (0.1) | 0.2 (0.9) | 0.3 (0.4) | 0.2 (0.2) |
| Jedis 5.2 | single commands | 0.6 (1.9 / 2) | 4.3 / 28 (4.3 / 28) | 0.2 (0.1) | 0.2 (0.1) | 0.3 (0.1) | 0.1 (0.1) |
| Jedis 5.2 | pipelines | >15 / 302 (>15 / 306) | >20 / 72 (>20 / 72) | 0.2 (>21 / 432) | >10 / 206 (>11 / 230) | 0.3 / 13 (>19 / 1,731) | 0.1 (>19 / 845) |
| Jedis 5.2 | subscriptions | >15 / 589 (>15 / 594) | >20 (>20) | 0.1 (0.2 / 2) | >10 / 400 (>10 / 398) | 0.3 / 28 (0.4 / 32) | 0.1 (>19 / 1,633) |
| Jedis 8.1 | single commands | 0.4 (1.9 / 4) | 0.3 (4.2 / 28) | 0.1 (0.1) | 0.2 (0.1) | 0.2 (0.1) | 0.1 (0.1) |
| Jedis 8.1 | pipelines | 0.4 / 7 (>15 / 308) | 0.4 / 6 (>20 / 72) | 0.2 (>21 / 432) | 0.2 (>11 / 229) | 0.2 (>19 / 1,731) | 0.1 (>19 / 843) |
| Jedis 8.1 | subscriptions | 0.4 / 12 (>15 / 594) | >20 (>20) | 0.1 (0.2 / 1) | 0.5 (>10 / 398) | 0.6 (0.4 / 32) | 0.1 (>19 / 1,633) |
| Lettuce 6.3 | single commands | >15 (>15) | >20 (>20) | 2.3 (2.3) | >10 (>10) | 0.3 (0.3) | 0.1 (>19 / 846) |
| Lettuce 6.3 | adaptive refresh | 0.7 (>15) | >20 (>20) | 0.2 (2.3) | 0.2 (0.1) | 0.2 (0.2 / 1) | 0.1 (0.3 / 2) |
| Lettuce 6.3 | pipelines | 0.7 (>15) | >20 (>20) | 0.1 (2.3) | 0.1 (0.1) | 0.3 (0.3) | 0.1 (0.3 / 2) |
| Lettuce 7.9 | single commands | 0.9 / 1 (9.1) | >20 (>20) | 0.2 (0.1) | 0.2 (0.1) | 0.3 (0.3) | 0.1 (0.1) |
| Lettuce 7.9 | pipelines | 0.6 (9.1) | >20 (>20) | 0.1 (0.1) | 0.2 (0.1) | 0.2 (0.2) | 0.1 (0.1) |
| Lettuce 7.9 | subscriptions | >15 (>15) | >20 (>20) | 2.4 (>21) | >10 (>11) | 0.4 (>19) | 0.1 (>19) |
| StackExchange.Redis 2.8 | single commands | 0.4 / 4 (1.9 / 56) | 0.3 / 4 (>20 / 292) | 0.1 (0.1) | 0.1 (0.2 / 14) | 0.3 (0.2 / 91) | 0.1 (0.1) |
| StackExchange.Redis 2.8 | pipelines | 0.4 / 3 (2.8 / 54) | 0.3 / 4 (>20 / 292) | 0.2 (0.1) | 0.1 (1.6 / 30) | 0.3 (2.1 / 189) | 0.1 (0.1) |
| StackExchange.Redis 2.8 | transactions | 0.3 / 4 (2.1 / 39) | 0.3 / 6 (>20 / 292) | 0.2 (0.1) | 0.1 (1.3 / 24) | 0.3 (1.4 / 144) | 0.1 (0.2 / 6) |
| StackExchange.Redis 2.8 | subscriptions | 2.8 (5.8) | >20 (>20) | 0.1 (0.1) | 0.2 (0.1) | 0.3 (1.2) | 0.1 (0.1) |
| phpredis 5.3 | single commands | 0.3 (1.9) | >20 (>20) | 0.2 (0.1) | 0.2 (0.1) | 0.3 (0.1) | 0.1 (0.1) |
| phpredis 5.3 | transactions | 0.6 / 3 (2.0 / 35) | >20 (>20) | 0.3 / 1 (0.1) | 0.3 / 1 (0.2 / 1) | 0.5 / 12 (0.2 / 6) | 0.2 / 1 (0.2 / 6) |
| phpredis 6.4 | single commands | 0.3 (1.9) | >20 (>20) | 0.2 (0.1) | 0.1 (0.1) | 0.3 (0.1) | 0.1 (0.1) |
| phpredis 6.4 | transactions | 0.6 / 3 (2.0 / 35) | >20 (>20) | 0.3 / 1 (0.1) | 0.4 / 1 (0.2 / 1) | 0.5 / 13 (0.2 / 6) | 0.2 / 1 (0.2 / 6) |

## Cells that are worse than Valkey's

| Cell | Why |
|---|---|
| phpredis transactions, return and rolling restart | One error per move on both systems, and slots move back here |
| ioredis 6 auto-pipelining, crash: 2 to 4 errors against 1 | The node's slots go to two successors. See `clients-forwarding.md` |
| go-redis pipelines and transactions, silent machine: over 20 s in 5 of 12 runs against 0 of 6 | It asked the silent node for the map; see `clients-silent-nodes.md`. With 30 clients in four runs, 19 of 120 took over 12 s, against 15 of 120 |
| redis-py pipelines, silent machine: 10.3 s in one of six runs, against 5.2 s | Presumably the same |
| GLIDE subscriptions, return and rolling restart: 0.9 to 3.0 s against 0.5 to 2.6 s | The phase of its check every 3 s |
| Lettuce 7, crash: one error against none | One run; its gap is 0.9 s against 9.1 s |

## Settings, and replica reads

With the settings of `docs/clients.md`, through a crash, return, drain and rolling restart: Jedis 5.2's pipelines had a gap of at most 0.4 s and
errors only in the crash. The subscriptions of go-redis and Jedis 5.2 had gaps of at most 0.4 s, and Jedis reported each closed connection.

Nine clients read from replicas through a drain and return. Only Jedis 5.2 had errors (53 and 75; Valkey: 82 and 121), because
`JedisClusterInfoCache` never removes a closed pool from a slot's replicas.
