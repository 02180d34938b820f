# One rule for the errors that libraries retry

## Problem

A retryable error promised that neither the request nor a later one had executed *on its slot*. Several libraries repeat more than that.

| Library | Repeats | Seen |
|---|---|---|
| go-redis 9.24 | All of a node's commands, if the first gets TRYAGAIN or CLUSTERDOWN | One INCR applied 4 times, with no fault, behind a read of an evicted key |
| redis-rs 1.8 | The pipeline, after any retryable error | `INCR, GET` twice, when the INCR had committed and the GET's confirmation failed |
| valkey-py 6.2 | The pipeline, on all nodes, after CLUSTERDOWN | `GET a, INCR b` through a storage outage of 3.5 s: applied twice, with success |
| redis-py 8.2 | Each command that got any error, UNKNOWNOUTCOME included, if the first error is CLUSTERDOWN | The same. It was found by reading the source for valkey-py's case |

Errors were also chosen in four places. Those of scripts and of pending replies missed rules that the others had.

## Decision

A library gets a retryable error only if all that it then sends again was not executed. `ClientProfile::choose_error` applies that to every refusal, in one of three ways.

| What the library repeats | Means |
|---|---|
| Later requests | They are refused too. If one has executed, the error becomes UNKNOWNOUTCOME |
| Earlier requests | Behind an executed write, the error becomes ERR |
| Requests to other nodes, which this node cannot see | It gets another error, after which it repeats only the refused request |

With the real redis-py 8.2.1 and valkey-py 6.2.0, the INCR above is now applied once, and reports UNKNOWNOUTCOME.

## Options not taken

- **Refusing all slots only behind go-redis's first command.** A node cannot tell the first command: a push or a partial request looks like an unanswered one.
- **An error that go-redis does not retry.** Single commands would lose their retries after each crash.
- **ASK to the node itself for go-redis.** It repeats only that command, so no gap between segments would matter. But it does not back off, and the application would see a redirect for an outage. Not built.
- **A redirect to another zone for valkey-py**, as after 1.5 s in a partition. Before that time a node cannot know that it is cut off, and a storage outage has no such zone.
- **go-redis's rule for every unknown library.** On a shared connection, one cold key would refuse all callers. An unknown library gets only redis-rs's rule and forwarding.
- **Keeping the self-redirect for ioredis 5.** Its repeated read has the same bytes as a second read that must see a write in between ([details](fixes/self-redirect-reorders-read.md)).
  Without the redirect it leaves a silent node only with `slotsRefreshInterval`. A wrong answer is worse.

## Left

Redisson repeats every failed command of a batch if the first error is retryable, by its source. It sends no name, and a node has sent that error before it knows the outcome of a later write.
Redisson also repeats unanswered commands after a closed connection, so its batches are not applied at most once on any server.
The rule for redis-rb 4, which executes nothing behind a refusal, would cover it. But it would apply to every client without a name, and delay their healthy slots by 50 ms after each redirect.

ioredis's auto-pipelining fails with "All keys in the pipeline should belong to the same slots allocation group" in planned moves: 19 of 115,104 calls in 7 moves. It queues commands for a node while that node's
previous pipeline runs, and checks their slots against its map before it sends them. The reply that changes the map belongs to such a pipeline, so delaying it only lengthens the queue. No change of the server was tried.
