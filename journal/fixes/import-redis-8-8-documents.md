# No document of Redis 8.8 could be imported

Found by independent testing (model-run), with inputs from public bug reports. `RESTORE`, `tercet import` and `--verify` failed with "not supported in encoding version 4".

**Cause.** That release stores a document as CBOR with typed arrays, and the decoder knew only the text of version 3.

**Fix.** The decoder converts CBOR to text. An element of 16 or 32 bits becomes the shortest number that rounds to it, as in the module's `JSON.GET`.

**Test.** `document_of_redis_8_8_is_decoded`. One payload is from the real module; the others follow its source and the RFCs.

**Remains.** Version 5, which no release has yet, is refused by name.
