# An old slot returned with a silent gap

- **Found by:** an outside test of clients, run by a model.
- **Showed as:** after a switchover and back, 100 of 102 events were skipped.
- **Cause:** a demoted node kept its logical slots. It had come to drop them within a second of following, which a quick promotion could still beat.
- **Fix:** they are removed before it starts as a standby.
- **Test:** `test/finds/clients/old-slot-returns-with-a-silent-gap.py`.
