# One SETBIT blocked every flush

Found by an independent review of the fixes for full disks (model-run). After `SETBIT key 4000000000 1` with 477 MiB free, every flush failed, and deleting other keys freed nothing.

**Cause.** The flush folds the short record into a value of 500 MB. After incompressible blocks, the compressor skipped it.

**Fix.** A block is never skipped if one of eight samples is all zeros. The value then takes 2 MB.

**Test.** `zeros_are_compressed_among_incompressible_values`.
