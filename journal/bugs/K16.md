# A cancel missed an update that came while holders relayed its row

- **Found by:** The project's own records, and once by the generated checkouts on a busy machine.
- **How it showed:** An update behind a holder was answered at once, where PostgreSQL waits and gives `57014`.
- **Cause:** For 250 ms after one holder had left a row to the next, an update with no timeout did not wait. That is the likely cause of the failed run.
- **Fix:** It always waits for the present holder. It also did not ask for 50 ms after a batch had passed the row, since a rehearsal could not tell a batch's lock from
  a client's. Each batch now holds an advisory lock on its own transaction id, which the rehearsal tries for the row's `xmax`.
- **Test:** The transcript `a_row_keeps_changing_hands`, and `test/finds/hot/update-passes-holder-in-a-sale.py`.
- **Cost:** Such an update waits for one holder.
