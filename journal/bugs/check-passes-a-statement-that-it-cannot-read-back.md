# Check passes a statement that it cannot read back

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** A recorded write or lock of two stores passed if it had `::varchar(n)`, the operator `?` or over 8,000 characters.
- **Cause:** Its shape did not parse, and that was taken for no refusal.
- **Fix:** Routers record such a statement with a dummy for each value, which parses. One of over 64 kB, without its long lists, is still missed.
- **Test:** `operator/check-passes-a-statement-that-it-cannot-read-back.py`
- **Cost:** None.
