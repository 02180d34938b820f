# A controller with an old disk waited for a removed member

- **Found by** independent testing of the core (model-run), before any release.
- **Cause.** Since a disk that is not known to be current needs every peer, one from before `replace-controller` waited for a member that no longer exists.
- **Fix.** A peer's answer names its voters, and the controller asks those of the newest log.
- **Test.** `raft::tests::old_disk_does_not_wait_for_a_replaced_member`.
