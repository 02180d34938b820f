# Scans prolonged a takeover with a partial list

- **Found by:** a benchmark, with 30% of the players online and `--hot-set-percent 14`.
- **Symptom:** recovery took 13 to 60 s, against 5.7 s in the previous release.
- **Cause:** after one refused fetch, the claimed slots' scans got 85% of the bytes. The missing keys were the large ones, so the rest allowed only a quarter of the disk's reads, and more fetches were refused.
- **Fix:** the scans' share [falls with the size of the fetches](../read-priorities.md#a-cold-takeover).
- **Test:** `scans_leave_an_overloaded_disk_to_the_fetches_of_large_keys`.
- **Cost:** if all keys are large and in use, fetches alone load them, at 40% of a cloud volume's bandwidth or more.
