# A released store kept cleave's moddatetime

- **Found by:** An outside test, by a model.
- **Showed as:** A stamp with a precision got 0A000.
- **Cause:** Nothing put the extension's function back.
- **Fix:** The release does.
- **Test:** `operator/released-store-keeps-cleaves-moddatetime.py`.
