# An order got 40001 behind one that went on to read

- **Found by:** [A sale through a split](../no-failed-orders.md), with a function in the default of the checkout's last insert.
- **How it showed:** Two checkouts are shown ids after their deferred updates of one row. The first then runs a real statement. The second fails.
- **Cause:** The first turns holder and may draw again, which passes later tickets. A kind that does so is soon kept from tickets, but not its first few, nor those that test whether it has changed.
- **Fix:** No ticket is issued behind one of those, until it asks to commit.
- **Test:** `test/finds/hot/order-fails-behind-one-that-reads.py`.
