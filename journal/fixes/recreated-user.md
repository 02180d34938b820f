# A deleted user's connection became that of a new user

- **Found by:** independent testing of commands, clients and the control plane (model-run).
- **Symptom:** after DELUSER and SETUSER reached a node in one update, the old connection had the new permissions.
- **Cause:** users were matched by name.
- **Fix:** each user has a random creation ID, stored after the list of users, where older releases ignore it.
- **Tunnels:** a forwarded request carries the ID too (`remote_user_does_not_match_a_later_user_of_its_name`).
- **Test:** `connection_of_a_deleted_user_closes_although_its_name_is_in_use_again`.
- **Notes:** a change through a node of an older release drops the IDs. Such users match by name, as before.
