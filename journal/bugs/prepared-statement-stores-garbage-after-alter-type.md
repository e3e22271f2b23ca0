# A prepared INSERT stored other values after ALTER TYPE

- **Found by** an outside test of clients, run by a model.
- **How it showed.** A binary 200 was stored as 9.9e-322.
- **Cause.** Each new parse in a store inferred the parameters' types again.
- **Fix.** A named statement is described at Parse, and every later parse carries those types.
- **Test.** `test/finds/clients/prepared-statement-stores-garbage-after-alter-type.py`, and "prepared types" in `TestSessionsKeepTheirOwnState`.
- **Cost.** A round trip for each named Parse, shared among sessions.
- **Also.** Comparing types only after a known schema change was rejected: a statement that waits behind the DDL is parsed after that check.
