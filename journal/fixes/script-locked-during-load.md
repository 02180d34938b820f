# A script locked its slot for the whole load of a large key

- **Found by:** independent testing of residency (model-run).
- **Symptom:** after a script had written 100 kB, other keys of the slot got no reply for 15 s.
- **Cause:** more than 64 KiB of changes, or a change without an undo record after an uncommitted one, was never undone.
- **Fix:** such changes are undone on an offload thread, after the slot's earlier records have committed. The script or
  transaction starts over if the load is short, and gets TRYAGAIN otherwise.
- **Test:** `script_that_has_written_much_does_not_lock_its_slot_while_a_key_loads`.
- **Notes:** reloading the slot instead cancels the load at every retry. The load under the lock remains if a changed
  key without an undo record shares its 28-bit fingerprint with another changed key.
