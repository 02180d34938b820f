# One test for every wait

Several bugs had one cause: a precondition was checked before a wait, and not after it. `client_sessions/wait_states.rs` puts a command,
a script and a transaction into ten waits, and then disconnects the client, revokes the permission, moves the slot or changes a watched key.
It found no further bug. The waits for eviction, for client memory and for a held slot are not in it.
