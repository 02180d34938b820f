# Every process needed the password file

- **Found by:** independent testing (model-run).
- **Symptom:** after `default` had a new password and the obsolete file was deleted, no node started and `tercet status` failed.
- **Cause:** the file was read with the certificates, for every role.
- **Fix:** it is read where it is used: by a command that logs in without `--compute-password-file`, and by compute nodes. Those accept its absence once the controllers store a changed `default`.
  Their initial `default` is then disabled, so a missing file can never mean "no password".
- **Wrong first attempt:** ignoring the file whenever `default` had changed. A tester then restored older users, and every node that had restarted refused all logins.
- **Tests:** `password_file_is_needed_only_by_compute_nodes_until_the_default_user_has_changed`, `restore_of_the_initial_default_user_reaches_a_node_that_started_without_it`.
- **Cost:** a compute node reports a missing file only once it has reached the controllers.
