# A live export skipped writes after `--accept-data-loss`

- **Found by:** independent testing of the operator's tools (model-run).
- **How it showed:** the cut-over completed, but the target lacked new writes and kept lost ones.
- **Cause:** a marker named only an LSN, which the slot had reused.
- **Fix:** markers also name the record's epoch, and a slot whose log has another there is copied again, as in a backup. The previous release reads such a marker as no position, and copies the slot.
- **Test:** `slot_whose_lsns_are_reused_after_a_data_loss_is_copied_again`.
