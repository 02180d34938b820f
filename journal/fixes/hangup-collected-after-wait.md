# A waiting write executed before its client's hangup was collected

- **Found by** a rerun of the history tester's script (model-run): 1 late write of 33 on an overloaded machine.
- **Symptom.** A transaction that waited for a replica change executed after its client had disconnected. With a brief SIGSTOP of the node and
  4,000 busy connections, 101 of 120 did. Without both, none did.
- **Cause.** A wait tested only a flag, which the reactor sets when it serves the socket's event. It collects 32 events in a round, and serves woken
  connections first. So on a backlogged event loop, the wait ended before the flag was set.
- **Fix.** A write that has waited polls its socket under the lock with which it executes. Polling in each wake-up would cost more, and leave a
  window if the thread is descheduled.
- **Cost.** One system call after each such wait, and one comparison for each write. Speed was not measured.
- **Test.** `disconnection::waiting_write_is_discarded_if_its_hangup_is_behind_other_events`.
- **Note.** The original observation was not traced. That script can also mistake a descheduled node for a hold.
