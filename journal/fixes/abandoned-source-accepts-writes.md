# The source kept accepting writes after an unplanned promotion

- **Found by:** a review of the documents (model-run).
- **Symptom:** after `promote --abandon-source`, a source that returned acknowledged writes that nothing merges.
- **Cause:** the exporter learned of the promotion, and only exited.
- **Fix:** the promoted role names its source, and a running or restarted exporter demotes that source. The source still accepts writes until an exporter reaches both clusters: to stop earlier, it would need a lease from the other region, whose loss would then stop it.
- **Test:** `returning_source_is_demoted_and_overwrites_nothing` in `changes/promotion.rs`.
- **Cost:** `promote --abandon-source` as a drill now stops the source. `demote --abandon-source` and `promote` do not.
