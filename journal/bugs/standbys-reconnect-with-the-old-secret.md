# Standbys reconnect with the old secret (N53, N89)

- **Found by** an outside record of sale days, run by a model, as stalls of 2.3 and 2.7 s after a primary's clock jumped. Seed 110 showed it again, with its logs.
- **Cause.** A jump forward makes PostgreSQL take both standbys for silent, and end their streams. They come back within 50 ms, unless the secret has been changed since those began: their password file was renewed only after 2 s with no stream.
  Any other break of the streams did the same, however long after `rotate-secret`.
- **Fix.** A standby renews that file as soon as its stream has broken, and then less and less often.
- **Test.** `test/finds/teams/standbys-reconnect-with-the-old-secret.py`. Its writes took 2.23 s before, and 0.51 s after.
- **Cost.** A few more logins to the primary when a stream breaks.
- **Wrong guess.** That the broken streams set off an election.
