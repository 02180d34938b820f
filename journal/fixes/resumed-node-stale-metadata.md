# A resumed node ran replaced functions and served revoked users

- **Found by:** independent testing (model-run), once. Requests that wait in the paused node's sockets repeat it every time.
- **Symptom:** 8 of 8 FCALLs ran the old library. A disabled user could AUTH, PUBLISH and even ACL SETUSER, in 24 of 24 requests.
- **Cause:** a change does not wait for a node that is down, and commands without keys are not fenced. Changes of users waited for no node.
- **Fix:** after a gap of 200 ms in its own timer, a node reads the topology before it executes commands without keys or starts
  sessions. Changes of users wait for the other nodes as those of functions do. Both also wait until a down node has lost its slots.
- **Tests:** `resumed_node_runs_no_replaced_function`, `resumed_node_serves_no_revoked_user`,
  `revoked_permission_is_in_effect_on_every_node_once_it_is_acknowledged`.
- **Cost:** without controllers, those commands wait 1 s after a pause. An ACL change waits for the takeover of a silent node,
  and gets UNKNOWNOUTCOME after 5 s if its node cannot reach another that is up.
- **Second fix:** independent testing found that a deleted user could recreate itself from a partitioned zone as that healed. Each change
  of metadata now checks the caller against the version that it replaces. Test: `user_that_is_deleted_during_its_request_cannot_recreate_itself`.
- **Later:** [a lease or a peer now confirms them](stale-metadata-without-controllers.md), and [an unreachable peer answers through the controllers](barrier-unreachable-peer.md).
