# A released store cannot be operated

- **Found by:** An outside test.
- **How it showed:** `status` failed, and `rotate-secret` hung and put cleave's schema back.
- **Cause:** Both wanted a lease and control members, and such a store has neither.
- **Fix:** With a file that names only stores they ask the nodes, and the commands for moves refuse it.
- **Test:** `teams/released-store-cannot-be-operated.py`.
