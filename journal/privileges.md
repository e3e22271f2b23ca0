# How much privilege cleave needs

## The problem

At first cleave's user had to be a superuser from the moment that a router started. So a team could not even find out what
a split would cut through without the database administrator's highest right.

## What PostgreSQL refuses

A role with `CREATEROLE`, `CREATEDB`, `REPLICATION` and `BYPASSRLS`, a member of the tables' owner and of
`pg_read_all_data`, `pg_write_all_data`, `pg_monitor` and `pg_signal_backend`, tried each step of a move. PostgreSQL 15 and 18
answered alike.

| Step | Result |
| --- | --- |
| `CREATE EVENT TRIGGER` | Refused |
| Disable a foreign key's triggers on its own table | Refused |
| `COMMIT PREPARED` of the owner's transaction | Refused, although it is a member. Allowed after `SET ROLE`. |
| The same in a superuser's `SECURITY DEFINER` function | Refused: no function can run it |
| `CREATE ROLE ... SUPERUSER` | Refused |
| `UPDATE pg_index` | Refused |

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| A role that owns the tables | It fails at the first two steps. |
| A superuser installs cleave's functions once, as `SECURITY DEFINER` | Those functions would have to run any DDL (seeding), set any role's password and write the catalogs, so their caller is a superuser by another name. And a coordinator must be able to become every role that prepares a transaction, `postgres` included, or a lost router's locks stay for ever. It would look safer and not be. |
| Keep foreign keys and capture some other way | Dropping a key changes the schema that migrations see. Capture without event triggers misses a table rewrite. Both weaken a promise. |
| No superuser until the first move | Chosen. One store needs no prepared transaction, no capture and no stand-in. `check` names the one statement that a move needs, and it takes effect without a restart. |

## Noticing DDL without event triggers

Coordinators sum a hash of the `xmin` of the application's catalog rows, and raise the catalog's version when the sum
changes. `pg_class` is hashed by content, because `TRUNCATE` writes a new row there. Three warm calls each, with 21 columns
a table, on a busy shared machine:

| Tables | PostgreSQL 15 | PostgreSQL 18 |
| --- | --- | --- |
| 20 | 2.4-2.7 ms | 0.6-0.9 ms |
| 420 | 13-16 ms | 9-11 ms |
| 5,000 | 133-148 ms | 63-77 ms |

The poller rests 50 times as long as it worked, and 5 s at most. A late catalog cannot misroute a statement while there is
one store. It could make a router defer an update of a table that has just got a trigger, so nothing is deferred in this state.

## Wrong guesses

- "Event triggers have no substitute, so granting the rest gains nothing." That is true of moves only, and most of an
  operator's time passes before the first move.
- Event triggers were not the only obstacle to installing the schema. A function's `SET cleave.relay = on` clause takes a
  superuser too, although any role may set the same name with `set_config`.
