# Half-copied slots were served after a drill, and by a standby's standby

- **Found by:** independent testing (model-run).
- **Symptom:** `demote --abandon-source` and `promote` exited with 0 although 8,384 slots had not been copied. A standby of such a standby answered nil instead of `LOADING`.
- **Cause:** only the promotion of a standby checked the markers, and an exporter skipped its source's markers.
- **Fix:** the demotion fences the exporters and checks the markers, as an unplanned promotion does. An exporter applies no snapshot or record that its source's marker calls incomplete, and asks for the slot again each second.
- **Test:** `incomplete_slots_are_neither_read_nor_promoted` and `standby_of_a_standby_takes_only_complete_slots`.
- **Cost:** the demotion of an incomplete standby, or of one with full disks, needs `--accept-incomplete-slots`. The exporter looks at each record's keys once more; speed was not measured.
