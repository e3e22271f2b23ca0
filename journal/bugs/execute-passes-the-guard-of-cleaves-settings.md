# `EXECUTE` passed the guard of cleave's settings

- **Found by** an outside test, run by a model.
- **How it showed.** Any role could `SET cleave.catalog` by a statement that it had prepared in the protocol.
- **Cause.** The guard saw the `EXECUTE`, and not what it stood for.
- **Fix.** It sees each expansion too. Dynamic SQL could always do as much, so [every setting was forged](../untrusted-input.md#forged-settings) to see what that gives. One gave something: see [the loss](forged-relay-hides-a-write-from-a-move.md).
- **Cost.** None.
- **Test.** `clients/execute-passes-the-guard-of-cleaves-settings.py`.
