# Four JSON replies differed from the modules'

- **Found by:** independent testing with the inputs of Valkey JSON's test suite (model-run).
- **Symptom:** `JSON.ARRLEN` of a missing legacy path and `JSON.ARRINDEX` of a missing key gave null instead of an error. A slice up to 2^63 - 1 was refused. `JSON.DEBUG DEPTH` of `{}` gave 1 instead of 0.
- **Cause:** both commands shared the rules of `JSON.OBJLEN`, the parser had the 53-bit limit of RFC 9535, and the depth counted empty collections.
- **Fix:** both are errors, an index of 64 bits is clamped, and the depth is the length of the longest path.
- **Tests:** the JSON transcript, and `selects_with_either_syntax`.
- **Cost:** eight cases of the JSONPath compliance suite expect an error above 53 bits, and are now excluded.
