# STANDBY bypassed key patterns, and could stop a promoted cluster

- **Found by:** independent testing (model-run).
- **Symptom:** a user with `+@write` changed any key of a standby. The exporter's user made a promoted cluster a standby again, and read its strings.
- **Cause:** APPLY and GET were in `@write`, and took any key as the marker. Only the tool checked the transitions of the role, and APPLY and METADATA also accepted a demoted cluster's role.
- **Fix:** the subcommands need `~*`, are not in `@write`, and accept only the slot's marker. The node checks each transition, and refuses APPLY and METADATA unless it follows a source. A cluster without a role is refused if the node that is asked has keys.
- **Test:** `changes/standby_access.rs`.
- **Cost:** none for the documented user.
