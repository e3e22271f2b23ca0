# A notification that was bound and never executed was sent

- **Found by:** a tester, by comparison with one PostgreSQL.
- **Showed as:** A listener heard it.
- **Cause:** A router holds a client's own notification while a trigger may yet choose the store. It did so at `Bind`.
- **Fix:** A portal that is only bound is opened in its store.
- **Cost:** That store then has to decide the commit.
- **Test:** `clients/bind-alone-sends-a-notification.py`
