# Borrowers fail under a policy

- **Found by:** An outside test, with a crowd under a tenant policy.
- **How it showed:** 99% of the orders got `40001` at `COMMIT`, for as long as the crowd lasted.
- **Cause:** Updates under policies could be batched, and so their rows could be lent. But a batch compares a sight without its client's settings, and a refusal did not count against further loans.
- **Fix:** Such rows are not lent, and a kind whose loans are refused stops borrowing.
- **Test:** `test/finds/hot/borrowers-fail-under-a-policy.py`.
