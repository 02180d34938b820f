# DEL deleted one key and replied TRYAGAIN

- **Found by:** independent testing of commands and of residency (model-run).
- **Symptom:** `DEL small big` deleted `small` while `big` was a loading hash without a known live field.
- **Cause:** the handler learned that `big` was undecided after its first write.
- **Fix:** a write that uses a partial key looks up all of its keys first.
- **Test:** `refused_deletion_of_two_keys_deletes_neither`.
