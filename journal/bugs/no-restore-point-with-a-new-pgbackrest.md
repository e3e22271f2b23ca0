# No restore point could be taken on PostgreSQL 18

- **Found by** following the manual with listmonk 6.2, PostgreSQL 18 and pgBackRest 2.60.
- **How it showed.** `invalid command 'repo-put'`, in every attempt and in `cleave status`.
- **Fix.** [Points use only public commands](../recovery.md#where-points-are-kept).
- **Test.** The restore scripts in `test/finds/teams` cover it with 2.45. With 2.60, listmonk's database was restored once, to before a delete.
