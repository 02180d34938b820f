# One call to a standby needed more keys than fit in its memory

- **Found by:** independent testing (model-run).
- **Symptom:** after one SETBIT on each of eight bitmaps of 75 MB in one slot, every run of the exporter failed on a standby of 1 GiB. With less memory the slot stayed locked for good,
  so `promote --abandon-source` failed while the status was `healthy`. One script that unlinked 25,000 keys did the same.
- **Cause:** the exporter merged the records of up to eight keys, whatever their size. The standby fetched each deleted key. And it protected only a command's declared keys from eviction, so the call evicted what it had just fetched, without end.
- **Fix:** a call needs no more whole keys than one of its records. A deletion needs no fetch. All keys that a command requires are pinned, so it runs or gets `OOM`.
- **Tests:** `separate_writes_reach_the_standby_although_their_keys_together_exceed_its_memory`, `one_write_deletes_more_keys_than_fit_in_the_memory_of_the_standby`, `standby_evicts_no_key_of_the_write_that_it_is_applying`.
- **Cost:** updates of different lists, streams or strings of one slot take separate calls, in the same pipeline. That was not timed.
