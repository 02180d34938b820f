# A cut-over with many expiring hashes took seconds

- **Found by:** measuring [the fix](import-skipped-expired-fields.md) that caused it: 5.2 s instead of 0.8 s with 50,000 hashes.
- **Cause:** every uncertain key was written again, in the order of names, which took about one transaction for each.
- **Fix:** small hashes are first read from Tercet, and written only if a field or a deadline differs. The keys are ordered by slot.
  On a loaded machine, a debug build then took 1.5 s, and the release build before it 3.1 s (one run each).
- **Test:** `cut_over_rewrites_only_the_uncertain_hashes_that_differ`.
- **Cost:** a read of each hash that does differ.
