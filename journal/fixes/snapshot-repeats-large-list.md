# A live export or continuous backup prepared a large list once for each preceding slot

- **Found by:** independent review of the export (model-run).
- **How it showed:** with a list of 40 million elements, the copy advanced by one slot every 7 s, and had written 25 million elements after 150 s.
- **Cause:** a storage node sends small slots in one response with the start of the next, so they waited while it folded the list. By then the pause for reading logs was due.
  The reader took one slot, dropped the rest, and asked again.
- **Fix:** the wait for a response counts towards the pause only after that response is used up. The export then took 77 s, 50 of them in the target's scripts; 5 million elements take about 10 s.
- **Wrong guess:** quadratic work in the exporter.
- **Test:** `snapshot_uses_every_slot_of_a_late_response`.
- **Cost:** the pause can come one response later.
