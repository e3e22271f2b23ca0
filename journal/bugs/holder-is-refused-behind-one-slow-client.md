# A holder was refused behind one slow client, or led into a deadlock

- **Found by:** The queue's simulation, with 5 of 120 seeds.
- **How it showed:** As the line behind a row that was held for 3 s cleared, one of its holders got `40001` for an overload. And two holders deadlocked whom the queue had let in together.
- **Cause:** For a moment such a line looks like a sale. A second holder could overtake the first on a row which that one locks after another.
- **Fix:** Nobody is refused for 250 ms after a long hold. Two holders share only the row that each locks first.
- **Test:** `TestProgress` in `internal/hot/queue`.
