# A later TCP segment overtook a refused command

- **Found by** reading the project's own records, and reproduced by independent testing (model-run).
- **Symptom.** The second half of a pipeline, sent 5 ms after the first, executed although the first got MOVED.
- **Cause.** An empty socket was taken for the end of a pipeline.
- **Fix.** A pipeline ends after 50 ms without input, confirmed by a read. The last byte of an error other than MOVED is withheld
  until then, so that an immediate retry is not refused again. RESP has no delimiter, so a longer gap cannot be detected.
- **Tests.** `pipeline_end::refusal_covers_a_later_segment_of_its_pipeline`; `refusal_covers_a_segment_that_is_delayed_for_long`
  is an expected failure.
