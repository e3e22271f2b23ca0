# check blocked a flip for a trigger that notifies

- **Found by:** Moving EverShop's orders.
- **How it showed:** An order's trigger writes an event, whose own trigger notifies. `check` said that two stores could not prepare, though only the event's must decide.
- **Cause:** The recorded traffic had every table of a statement that notifies as one whose store does.
- **Fix:** A notification from the trigger of a table whose triggers use no other table counts for that table alone.
- **Test:** `TestATriggerNotifiesInItsOwnStore` in `internal/sql/analyze`.
