# All groups waited in one line for their first connection

- **Found by:** Reading, while giving the pool a statement's table.
- **Showed as:** Nothing that was seen. One group's overload would have been shed from every group in its store, though the manual says that each has its own queue.
- **Cause:** The pool took the group from a note that is made only once a transaction has a connection.
- **Fix:** Every statement leaves its plan for the pool when it begins.
- **Test:** `TestAGroupWaitsInItsOwnLine`
