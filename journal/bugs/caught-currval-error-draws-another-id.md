# Code that caught currval's error drew another id

- **Found by** an outside test of clients and SQL, run by a model.
- **How it showed.** With "`currval`, or else `nextval`" as a default, each transaction of one session got a new batch number.
- **Cause.** A pooled connection lacks the values of earlier transactions. The router counted on seeing the store's `55000`, and a handler caught it.
- **Fix.** When code that may catch it runs, both functions get a body in SQL, and the transaction is told which values its session has. For those the error becomes a refusal that no handler catches. Without a superuser the statement is refused beforehand.
- **Rejected.** Refusing all such statements beforehand would break `INSERT; currval` under `WHEN OTHERS`, which is common. The order of the calls in the text does not show a draw that is skipped.
- **Test.** `test/finds/sql/caught-currval-error-draws-another-id.py`.
- **Cost.** One more query in such a statement's pipeline. From then on each call of either function in that database goes through PL/pgSQL.
- **The first fix,** as an outside test of it found, refused every procedure that commits and may catch the error. Its connection is now told for as long as it runs. `ALTER TABLE` on a temporary table also took any call for a draw. Test: `test/finds/sql/new-refusals-spare-harmless-code.py`.
- **Also:** an outside test of the first fix wrote `procedure-that-reads-its-own-currval-is-refused`, a case of `new-refusals-spare-harmless-code.py`.
