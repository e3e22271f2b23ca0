# Progress stayed at 0% for a table with no statistics

- **Found by:** A test of the dashboard, run by a model.
- **Showed as:** A table that was moved just after it was filled showed 0% and no time left for its whole copy.
- **Cause:** The mover read the count of rows once, and got 0.
- **Fix:** Once more rows have been copied than were expected, it goes by the rows in the pages so far.
- **Test:** `TestATableWithNoStatisticsIsSizedUpByItsCopy`.
