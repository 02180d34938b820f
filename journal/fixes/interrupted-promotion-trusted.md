# After an interrupted promotion, every later one succeeded

- **Found by:** independent testing (model-run).
- **Symptom:** SIGINT after the fence, a call-off and a later `tercet promote` lost every write in between, with status 0. No exporter could resume.
- **Cause:** a fenced marker's final mark was trusted for ever, and the fence never ended.
- **Fix:** a fence names its promotion, and ends when that leaves the standby's role. The exporter pauses instead of exiting. An unanswered change of the role is reported as unknown.
- **Test:** `interrupted_promotion_is_called_off_and_proves_nothing_later` in `changes/promotion.rs`.
- **Cost:** a repeated promotion needs a running exporter.
