# An appended certificate authority was ignored

- **Found by:** independent testing of the operator's tools (model-run).
- **Symptom:** the first step of replacing the certificates looked healthy, and the second locked the host out.
- **Cause:** the PEM parser skips a section that does not start its line, as after a missing final newline or a byte order mark.
- **Fix:** both are repaired before parsing, in every certificate and key file. A section that is commented out stays ignored.
- **Test:** `loads_authority_appended_without_a_newline_or_with_a_byte_order_mark`.
- **Cost:** none.
