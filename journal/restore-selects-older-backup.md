# A read error or tied clocks selected an older backup

- **Found by:** independent testing of the operator's tools (model-run); the case of the clocks by reading the same code.
- **How it showed:** after an S3 outage of 2 to 3 s, 2 of 10 restores had old values and status 0.
- **Cause:** a backup whose last manifest was unreadable ranked first, so that the restore would fail on it. If the second read succeeded, it stayed first. A disputed time ranked like any other.
- **Fix:** the first rank is only an upper bound. A backup that loads completely is ranked again, by its last undisputed time. Without one, it must be selected or excluded with `--backup-name`.
- **Tests:** `transient_read_error_does_not_select_an_older_backup`, `disputed_times_do_not_select_an_older_backup`.
- **Cost:** the manifests of such a backup can be read twice.
