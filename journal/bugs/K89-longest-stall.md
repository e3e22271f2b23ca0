# K89 longest stall

- **Found by:** A review of the tests.
- **How it showed:** No test showed that the command reports the stall of a flip's longest attempt.
- **Cause:** Only the flip's transcripts checked it.
- **Fix:** A test makes one attempt wait out its patience, and lets the next pass.
- **Test:** `TestFlipNamesASlowWriterAndGoesOnAfterIt`.
- **Cost:** None.
