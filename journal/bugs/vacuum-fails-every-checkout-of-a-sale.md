# After a vacuum, every checkout of a sale got `40001`

- **Found by:** An outside test of d156896f.
- **Showed as:** No checkout committed in 1,301 tries, until the next DDL.
- **Cause:** A vacuum clears `relhasrules` with no DDL, so the batch found another definition than the router had read. A refusal did not make the router read it again.
- **Fix:** A refusal now carries its SQLSTATE, and unless other transactions' values caused it, the next try differs. Another definition is read again. Any other failure sends the commit's tables the plain way for 30 s, which gives the true answer.
- **Cost:** One such failure makes a sale slow for that long, on that router.
- **Test:** `test/finds/hot/vacuum-fails-every-checkout-of-a-sale.py`
