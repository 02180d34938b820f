# After an interrupted `--finish`, the next one called a complete run incomplete

Found by independent testing (model-run), from reading the code. That invites a second run over live data.

**Cause.** `--finish` deletes the guards that are its evidence, slot by slot.

**Fix.** It marks all guards as finished before it deletes any. If only such guards remain, a later `--finish` only deletes them.

**Test.** `interrupted_finish_can_be_repeated`

**Cost.** One more write for each slot.
