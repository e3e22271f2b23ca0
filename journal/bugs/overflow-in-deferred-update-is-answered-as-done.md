# An overflow in a deferred update was answered as done

- **Found by:** An outside test of hot rows, run by a model.
- **How it showed:** An update whose new value overflowed, was too long or divided by zero got `UPDATE 1`, and its commit `40001`, on every retry.
- **Cause:** The rehearsal worked out a new value only if a check or `NOT NULL` read it.
- **Fix:** It works out every one, also for a repeat and after the rivals. An error there has the statement run at once.
- **Test:** `test/finds/hot/overflow-in-deferred-update-is-answered-as-done.py`.
- **Cost:** The last updates before a column overflows are holders.
