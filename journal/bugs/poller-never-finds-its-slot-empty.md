# A poller never finds its slot empty

- **Found by:** An outside test.
- **Showed as:** A job that reads a `test_decoding` slot through a router until it is empty never ends.
- **Cause:** The router commits a write after each read, and the next read returns that write.
- **Fix:** Open.
- **Test:** `test/finds/clients/poller-never-finds-its-slot-empty.py`
