# A restore lacked subscriptions, and a later store's roles

- **Found by:** A review of the manual, by a model.
- **Showed as:** Subscriptions were left out in silence, and such a role had no attributes.
- **Cause:** The backup shared seeding's options, and read only the first store's roles.
- **Fix:** Both are written. Subscriptions come back disabled, as from `pg_dump`.
- **Test:** `backup/restore-lacks-subscriptions-and-a-later-stores-roles.py`.
