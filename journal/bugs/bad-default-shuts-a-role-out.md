# A bad default for `cleave.standby` shut its role out

- **Found by** following the manual with bad input.
- **How it showed.** `ALTER ROLE app SET cleave.standby = 'perhaps'` succeeded, and every later login of that role through a router failed, so it could not be taken back there.
- **Fix.** The statement gets `22023`. One that is made past the routers must be undone there.
- **Test.** `test/finds/teams/reads-on-standbys.py`.
