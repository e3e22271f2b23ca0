# A feed in text got bytes that are no text

- **Found by:** an outside test, run by a model.
- **Showed as:** a reader of `test_decoding` failed to decode the first commit through a router, each time that it reconnected.
- **Cause:** that plugin passes on every message in the log, and a commit's receipt was random bytes.
- **Fix:** a receipt is in hexadecimal. Only the router that has left one looks for it, so no version needs to read another's.
- **Cost:** 16 more bytes of log for each commit.
- **Test:** `test/finds/clients/text-feed-gets-bytes-that-are-no-text.py`.
