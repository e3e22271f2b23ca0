# Batches fail for half a second after a table comes back

- **Found by:** A sale day's slowest orders, which all followed the flip after a reversal. The store's log had 14 spoilt batches in a row.
- **How it showed:** Orders took up to 650 ms after a stall of 63 ms. No answer was wrong.
- **Cause:** The queue keeps a row's version for up to 2 s, and the relay had rewritten the rows meanwhile. Each new try had further rows with old versions.
- **Fix:** The queue forgets a table's rows when the table leaves their store.
- **Test:** `TestARowIsLookedAtAnewOnceItsTableHasBeenAway`.
