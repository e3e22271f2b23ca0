# Infinite interval becomes finite after reverse

- **Found by:** An outside test of the operator's tools, run by a model.
- **How it showed:** An interval `infinity`, stored on PostgreSQL 18, was 178956970 years after a reversal to 15.
- **Cause:** Rows travelled in binary, and the older version reads those bytes as a finite value.
- **Fix:** Between two major versions rows travel as text. The older store refuses the value, so the relay stops and the reversal is refused until the
  row is changed.
- **Test:** `TestAValueThatTheFollowersVersionLacksIsNotMisread`.
- **Cost:** A slower copy between major versions.
