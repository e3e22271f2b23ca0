# Letting a team move its own group

## The problem

A command needed the cluster secret, which makes its holder a superuser in every managed store. So only administrators
could move a group, and the audit log knew them by a user name that they chose themselves.

## Options

None was measured; the choice is about what a team must be trusted with.

| Option | Verdict |
| --- | --- |
| A token for each team, derived from the secret | It names no person, and cannot be revoked, since the secret cannot be changed. |
| A PostgreSQL password, sent to a control member over HTTP | Those addresses are not encrypted, and their TLS certificate comes from the secret. |
| SQL such as `CALL cleave.flip('orders')` | It would put orders into the analyzer and into transactions, and need a second form of every command's output. |
| A login to a router that carries the command | Chosen. The router has SCRAM and TLS, teams can reach it already, and `REVOKE` takes the right away. |

The router runs the command line's own code, from a tree that has only the team commands and no `--config`. The first plan
put the command in the start-up message. But a driver answers a failed login by trying again without TLS or at the next
host, which would have repeated a failed order. So the login only marks the connection.

## What external stores showed

Moving the shop between two external stores, with an `ALTER TABLE` after each step, found three faults.

- Both servers' `postgres` had the same password but different salts, and seeding leaves cleave's own user alone. So a
  migration run as `postgres` could not log in to the target. A superuser of that name now uses the store's own password.
- Traffic stopped until the clients timed out. A transaction held a lock on `stock`, the `ALTER` waited for it, and its next
  statement was being described on another connection, behind the `ALTER`. No store saw a cycle. A statement is now
  described inside its transaction once that has begun in the store, and a probe beside it waits 100 ms at most.
- Reading that code showed that describing inside a `REPEATABLE READ` transaction fixed one store's snapshot before the
  cut. A test then read half of a cross-store transaction. The cut now comes first.
