# The source kept accepting writes after an unplanned promotion

- **Found by:** a review of the documents (model-run).
- **Symptom:** after `promote --abandon-source`, a source that returned acknowledged writes that nothing merges.
- **Cause:** the exporter learned of the promotion, and only exited.
- **Fix:** the promoted role names its source, and a running or restarted exporter demotes that source. The source still accepts writes until an exporter reaches both clusters: to stop earlier, it would need a lease from the other region, whose loss would then stop it.
- **Test:** `returning_source_is_demoted_and_overwrites_nothing` in `changes/promotion.rs`.
- **Cost:** `promote --abandon-source` as a drill now stops the source. `demote --abandon-source` and `promote` do not.

## After an outage of over a day

- **Symptom:** a restarted exporter failed without demoting the source if its reader name had expired or been removed, or if it had other `--slots`. Both clusters then accepted writes for good.
- **Cause:** the name was the evidence that the source had missed the promotion. The source's [list of current standbys](../standby-handover.md#which-of-two-promotions-is-the-later-one) has since taken that role.
- **Fix:** only that list decides.
- **Test:** the second half of `source_refuses_writes_after_an_unplanned_promotion`.

`tercet remove-reader` deliberately leaves that list alone. An operator may remove the stale name of a source that has just returned, and the source would then keep accepting writes that are lost.
The opposite mistake, an exporter that is run against a retired and promoted standby, stops the source until `promote --abandon-standby`, and loses nothing.

## What cannot be fixed

**Before an exporter reaches both clusters.** A source that hears nothing from the other region sees the same in two cases: that region is lost, or it has been promoted. It must accept writes in the first,
since a standby would otherwise only add a way to fail. So it accepts them in the second, and the test above is expected to fail. These options were not built:

| Option | Why not |
|---|---|
| A lease from the standby, which the promotion waits out | The loss of the standby or of the link stops the source |
| A lease from two of three regions | It is correct, but needs a third region and a new role |
| A source that has restarted as a whole waits for an exporter | It misses a partition, and a loss of power would then need the other region |
| `promote --abandon-source` connects to the source | It helps only where a planned failover is possible |

**Two promotions without an exporter between them.** Take a demoted source. In one history its failover is called off, and then the standby is promoted with `--abandon-source`. In the other, the two commands run in the opposite order.
Neither cluster hears of the other, so both histories end in the same two states, and need opposite demotions. Always demoting the source was tried, and [stopped the cluster with the newer writes](exporter-demotes-newer-cluster.md).
The promotions' times would order them, but the later promotion need not have the newer writes, and an exporter would need the right to stop a promoted cluster. So it fails, and names the command to run.
