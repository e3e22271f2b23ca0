# Deferred writes fill the router

- **Found by:** A trial of the router's budget under a limit of 3 GiB.
- **Showed as:** A hundred orders that each inserted 15 MB behind a hot update ended the router.
- **Cause:** Only each statement's size and their number were bounded.
- **Fix:** Beyond 256 KiB a transaction, all share 32 MiB. One that finds no room runs its statements at once. That trial now takes 299 MiB.
- **Cost:** Such a transaction becomes a holder.
- **Test:** `test/finds/hot/deferred-writes-fill-the-router.py`
