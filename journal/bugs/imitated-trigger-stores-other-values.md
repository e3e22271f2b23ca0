# Imitated trigger stores other values

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** Eight triggers stored other values, or missed an error.
- **Cause:** The router imitated PL/pgSQL from regular expressions.
- **Fix:** The only trigger that it stands in for is an unconditional `NEW.column := now()`, or `moddatetime`, on a table with no partitions. A
  session with `array_nulls` off defers nothing.
- **Test:** `test/finds/hot/imitated-trigger-stores-other-values.py`.
- **Cost:** A table with any other trigger, such as a version counter or a guard that raises, is no longer batched.
