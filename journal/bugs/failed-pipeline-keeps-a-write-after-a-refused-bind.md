# A failed pipeline kept a write after a refused Bind

- **Found by** an outside test, run by a model.
- **How it showed.** A portal named as a held cursor got `42P03`. In the session's next pipeline, each write in that store committed by itself.
- **Cause.** The Bind asked the store for its cursors outside a transaction. That participant counted as begun, and nothing ended it.
- **Fix.** Opening a participant begins the session's transaction, whoever asks. A comparison of 29 errors in 5 places then found more: `LOCK` and `DECLARE` passed in a pipeline outside a block, `DISCARD ALL` silently dropped what came before it, and a Describe or Close of an unknown kind raised nothing. Random pipelines showed that a Bind with the wrong number of parameters passed too, unless a store ran it.
- **Cost.** None.
- **Test.** `clients/failed-pipeline-keeps-a-write-after-a-refused-bind.py` and `clients/any-error-in-a-pipeline-fails-its-transaction.py`.
