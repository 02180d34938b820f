# A read error or tied clocks selected an older backup

- **Found by:** independent testing of the operator's tools (model-run); the case of the clocks by reading the same code.
- **How it showed:** after an S3 outage of 2 to 3 s, 2 of 10 restores had old values and status 0.
- **Cause:** a backup whose last manifest was unreadable ranked first, so that the restore would fail on it. If the second read succeeded, it stayed first. A disputed time ranked like any other.
- **Fix:** the first rank is only an upper bound. A backup that loads completely is ranked again, by its last undisputed time. If one that ends with disputed times does not rank first, the restore fails.
- **Failed attempt:** failing only for a backup without any undisputed time. Independent review (model-run) showed that a backup which ended just before the tie then won over one that continued through it.
  The same held between a backup and a second command's continuation of it, so `--backup-name` can now select either.
- **Tests:** `transient_read_error_does_not_select_an_older_backup`, `disputed_times_do_not_select_an_older_{backup,continuation}`.
- **Cost:** the manifests of such a backup can be read twice. While a location keeps an older backup that ended in a tie, a restore needs `--backup-name` or `--time`.
