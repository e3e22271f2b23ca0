# A stuck primary stalls a sale (K56, open in part)

- **Found by** an outside test of the sale, run by a model.
- **How it shows.** With the primary's log senders paused, orders wait 6 s. With only its postmaster paused they waited up to 3 s.
- **Cause.** Both were given 5 s.
- **Fix.** A primary whose postmaster the kernel shows as stopped is now killed after 0.4 s, whether or not its open connections answer.
- **Still open.** A primary that answers and commits nothing looks like one whose disk or standbys are slow. To keep 2 s it would have to be deposed after about 0.3 s
  without a commit, which a busy store reaches with no fault, and each false failover fails its open transactions. That was reasoned, and not tried. Looking for stopped
  senders in `/proc` would pass the script and no real fault of the kind.
- **Test.** `test/finds/sale/known-k56-stuck-primary-stalls-a-sale.py`, which is expected to fail.
