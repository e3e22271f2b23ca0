# An update that names no row outwaits its lock_timeout (open)

- **Found by:** A test of [roaming](order-fails-beside-a-restock.md).
- **How it shows:** It waits for a checkout that has been shown an id, for up to 1 s, and then succeeds. PostgreSQL gives `55P03`.
- **Cause:** Nobody knows whether it wants that checkout's row. To raise the error would be false for any other row, and to go ahead would fail the checkout.
- **Test:** `test/finds/hot/range-update-outwaits-its-lock-timeout.py` is expected to fail.
