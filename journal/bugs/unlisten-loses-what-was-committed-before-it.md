# `UNLISTEN` lost notifications that had been committed before it

- **Found by:** An outside test of d156896f.
- **Showed as:** 16-28% never arrived, with no fault.
- **Cause:** PostgreSQL hands a listener what was committed before its statement. A router passed that on a moment later, and threw away what was still on its way at an `UNLISTEN`.
- **Fix:** Each transaction of a session that listens begins with a round of the hub, which asks every store for what it has committed. Doing so only at the `UNLISTEN` could not tell, in a block, what had come before `BEGIN`.
- **Cost:** Such a session's transactions take one more round trip, which they share, and two if a notification was on its way. A store that hangs delays one of them by 2 s.
- **Test:** `test/finds/clients/unlisten-loses-what-was-committed-before-it.py`
