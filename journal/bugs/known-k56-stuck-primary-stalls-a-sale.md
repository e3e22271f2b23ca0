# A stuck primary stalls a sale (K56)

- **Found by** an outside test of the sale, run by a model.
- **How it showed.** With the primary's log senders paused, orders waited 6 s. With only its postmaster paused they waited up to 3 s.
- **Cause.** Both were given 5 s.
- **Fix.** A primary whose postmaster the kernel shows as stopped is now killed after 0.4 s, whether or not its open connections answer.
  One whose log has reached no standby's disk for 0.7 s is replaced, unless a machine is slow. That is measured, in `internal/node/postgres/pace.go`: while the log stands still,
  each supervisor times 5 ms of work on a CPU, and a standby's also the flush of a new file. One slow turn starts the count again. The limit of 5 s stays for the slow cases.
- **Not chosen.** A plain short limit would depose an overloaded primary, which has gone 8.7 s without a commit. Quick answers to queries do not rule that out, since the kernel favours
  a sleeper over a lock's holder that it has interrupted. The machine's own figure for pressure counts cores that the store does not use. Looking for stopped senders in `/proc` would pass the script and no real fault.
- **Test.** `test/finds/sale/known-k56-stuck-primary-stalls-a-sale.py`, where the slowest order now takes 1.25 s; `TestLossOfThePrimary/senders_paused`; `BenchmarkOverload` for false failovers. On two cores it had no election in five minutes with 100 busy queries, despite a gap of 10 s, nor in 90 s with 16.
- **On a busy machine** the stall was 6-7 s (`test/finds/sale/stuck-primary-on-a-busy-machine.py`). But log that is flushed needs only the senders, and the kernel shows a starved process as runnable.
  So a primary is also stuck if such log has reached no standby for 0.7 s, and no reading has found a sender runnable. A standby whose receiver is runnable counts as slow. The write then took 1.0 and 1.5 s.
  It still takes 6 s if the standbys are short of CPU too, or if the log is not being flushed.
- **Cost.** A primary whose own disk stalls for 0.7 s, while its standbys' do not, is replaced, and its open transactions get `40001`. Before, they waited up to 5 s.
