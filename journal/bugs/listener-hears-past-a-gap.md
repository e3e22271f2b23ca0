# A listener heard notifications from beyond a gap

- **Found by** tracing an outside test of clients, run by a model, whose listener was cut off three times and missed 22 notifications.
- **How it showed.** A listener was in a transaction while its router lost its connection to a store and made a new one. It then heard 1 and 3, and only after those the `57P02` for the loss of 2.
  A client that resumes from the last that it heard would never fetch 2.
- **Cause.** A session is closed only between transactions, and its mailbox went on collecting until then.
- **Fix.** A mailbox takes nothing once its session is to be closed.
- **Test.** `test/finds/record/listener-hears-past-a-gap.py`.
- **Cost.** None.
- **The 22** were not matched to that run's record. In a like run with 16 flips, two crashes and two pauses of primaries, a listener outside any transaction was closed four times and missed 6 of 2,989.
  Each of its connections heard an unbroken run in order, so all six fell between one connection's last notification and the next one's `LISTEN`.
