# A policy judged a write across stores at a later moment

- **Found by:** An outside test of clients and SQL, run by a model.
- **How it showed:** A false `42501`, from a policy that compares the new row with a table that changes together with its source.
- **Cause:** As for [defaults](write-across-stores-stores-half-a-transaction.md). The policy runs inside the final statement, which cannot have the cut's snapshot.
- **Fix:** Before it uses a fetched row, the final statement proves that the policy's tables are as they were on the cut, and else starts over from a savepoint. The proof is a digest of their rows' versions, or that
  another connection has held them in `SHARE` mode all along. The tries take turns with the two, and tables over 16 MB begin with the lock.
- **Why both:** The cut holds back the very commit that then lands before the final statement, so beside a steady writer a digest alone nearly always fails. The lock alone cannot be had
  beside a long writer, or once the transaction has written the table itself.
- **What failed:** Refusing it as defaults are. That also refused the usual policy, which looks its user up in a table.
- **Still refused:** A policy with dynamic SQL, whose tables are not known, and a cursor `FOR UPDATE`, which cannot start over.
- **Test:** `test/finds/sql/policy-of-write-across-stores-sees-a-later-moment.py`.
- **Cost:** For such statements only: a round trip, and two scans of the policy's tables or one new connection.
