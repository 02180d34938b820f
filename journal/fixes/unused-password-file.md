# Every process needed the password file

- **Found by:** independent testing (model-run).
- **Symptom:** after `default` had a new password and the obsolete file was deleted, no node started and `tercet status` failed.
- **Cause:** the file was read with the certificates, for every role.
- **Fix:** it is read where it is used: by a command that logs in without `--compute-password-file`, and by a compute node while the controllers store no changed `default`.
  Otherwise that node's initial `default` is disabled, so a missing file can never mean "no password".
- **Test:** `password_file_is_needed_only_by_compute_nodes_until_the_default_user_has_changed`.
- **Cost:** a compute node reports a missing file only once it has reached the controllers.
