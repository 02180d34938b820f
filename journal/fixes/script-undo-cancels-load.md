# Undoing a script cancelled the load that it needed

Found by independent testing of commands and of residency (model-run). A script that changed over 512 members of a loading key and then needed all of it got TRYAGAIN for as long as it was retried, and so did other clients.

**Cause.** The 513th change had no undo record, so the rollback dropped the partial entry and revoked its ticket.

**Fix.** A key keeps 16,384 undo records per log record, more than a script that can be undone has effects. The limit of 512 applies only to committed reads.

**Rejected.** Keeping the ticket while dropping the entry: the entry also holds the committed updates since the load began, so those would be lost. Forbidding the restart would lock the slot for the whole load.

**Test.** `undone_script_does_not_cancel_the_load_that_it_needs`
