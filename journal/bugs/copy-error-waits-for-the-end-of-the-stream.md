# A failed `COPY` kept its locks until its client stopped sending

- **Found by:** An outside test, from users' reports about other proxies.
- **Showed as:** No error until CopyDone, and locks held in other stores meanwhile.
- **Cause:** The store waits for a Sync after an error, and the router sent one only at the end of the client's data. It also held data back until it had 64 KiB.
- **Fix:** The store's error ends the feeding at once, and the session drops the rest. Data is passed on whenever the router would otherwise wait for more.
- **Test:** `test/finds/clients/copy-error-waits-for-the-end-of-the-stream.py`
