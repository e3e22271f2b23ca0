# What can a role's input do to cleave?

Two messages from any role ended a router, and a third passed the guard of cleave's settings. This entry is about the kinds behind those.

## Panics

| Option | Outcome |
| --- | --- |
| Recover on all 340 goroutines | Rejected. The queue of hot rows, a batch and a commit change shared state step by step. A batch that failed after its decision would run again. Their process's end is a fault that the protocols already survive. |
| Give a helper goroutine's panic to its session as an error | Rejected. The session would go on, with a pipeline half queued. |
| **Contain the jobs that read clients' input, and end the session** | Chosen. |

Package `contain` runs a session, its `COPY` and its feed, the work ahead of a flip that reads definitions, and a coordinator's handlers. A panic in a part of a session's join, check or DDL is raised again in the session.
The session then closes its connections, leaves its statement's stages, and rolls back. If the rollback panics too, each part of the session is ended by itself, since a flip would wait for it for good.

That first left out commits, cuts and timers, whose panic [still ended the router](bugs/panic-in-a-commit-ends-the-router.md). Each of those has a failure that it already survives, and a panic now counts as that one.

| A panic in | Counts as |
| --- | --- |
| A commit | An unknown outcome. The client loses its connection or gets `08007`, and a coordinator settles what is prepared, as it does for a router that has died. |
| A cut, or a shared round of barriers, marks or probes | That round's error. A gate opens by itself. |
| The passing on of notifications | A gap, which ends the listeners. |
| A loop that watches or loads | Its start. |

The goroutines that follow the stores' leases, keep the pools and carry calls are left as they were. They read no client's input, and a router cannot serve without their state.

Go cannot recover from a stack overflow. The cycles in the call graph were listed by a program, and those over the schema or over strings were read. Most are bounded by the parser's limit, or mark what they have seen. [The rest](bugs/deep-nesting-ends-the-router.md) now have bounds.
`TestRandomMessagesEndNoSession` draws conversations from statements and names that meet. 3,000 of them found no panic.

## Forged settings

PostgreSQL lets any role set a custom setting, and `REVOKE` does not reach one that no library defines. So a router's guard can only catch mistakes, and the stores must not trust a value.
`access/forged-settings-give-a-role-nothing.py` finds the 55 names in the stores' code, and forges them in 64 ways. No forgery used an old copy, broke a key or changed another team's table, and none reached a connection's next session.
Those that grant something are signed, or are checked against the session's user.

The first run found nothing, and the guess that this settled it was wrong. Reading showed that the capture trusted `cleave.relay` in the replica role, which the script had not tried. [That lost a write](bugs/forged-relay-hides-a-write-from-a-move.md).

By reading, some settings still let a session spoil its own answers. `cleave.uses`, `cleave.reads` and `cleave.procedure` switch off checks of its own reads. `cleave.steady` skips the check that a policy's table did not change between a join's snapshots.
A signature would not help there, since the session could read it in one statement and use it in the next. None of these was tried in a race.

## setval

`pg_write_all_data` may update every sequence, and the fence is made of sequences. `setval` has a body that asks a guard, and the body needs a helper that everyone may call.

| Option | Outcome |
| --- | --- |
| The body calls `setval` itself, and the helper is private | Failed. Compiled code calls the body again. With `jit_above_cost = 0` a test ran for 249 s, and got `54001`. |
| The helper is `SECURITY DEFINER` | It could not check its caller's privilege. |
| **The helper's argument is a domain, whose check is the guard** | Chosen. It runs as the caller, however the helper is reached. |

The planner puts no body into itself, and simplifies a call's arguments a second time within its body. So a recursive SQL function in an argument brought a bare `setval` there, under every option.
A planner support function now refuses a call in that place. An aggregate on `setval` is refused when it is made.

An outside test then passed the domain in three ways: a snapshot older than the sequence, an OID stored before its sequence was made, and `ALTER TYPE` under a view's constant.
So the guard asks the catalog's caches, which no snapshot hides, refuses an OID that names nothing, and nobody has `USAGE` on the domain.

An aggregate that is older than the guard blocks a move. The fast path in text is guarded from the first move, or from the start or the next group if the role has a member.
Left: a role that joins it later can stop writes until then. No second copy exists yet, so it can lose none.

## Roles that change names

Nothing fires for a direct change to roles, and a connection takes a role by name.

| Option | Verdict |
| --- | --- |
| Ask the first store in every transaction | Every store's work would depend on it. |
| A digest of the roles in its lease | It shortens the 5 s, and does not end them. |
| **Ask when a statement takes a role, and have each connection compare the OID** | Chosen. A later store is asked once for each version of the role's row. |

The first version let a role pass if a store's lease had lapsed, or it took 2 s. The test failed at once on starved cores. It now waits until the store counts as down.
Left: `SET LOCAL ROLE` in a store that comes back within that very transaction, and code that takes a role and uses it in one statement. Either still needs membership of the role that it gets.

## Cleave's locks

A role with no privilege held the gate, the lock of DDL and a group's fence, through a router. Reads across stores, DDL and that group's writes waited until its session ended.

| Option | Verdict |
| --- | --- |
| Secret keys | Every role reads them in `pg_locks`. |
| Revoke the advisory functions, or refuse cleave's keys | Applications need the functions, and a key can be computed. |
| Locks on private tables | `PREPARE` and `CREATE RULE` lock a table before they check a privilege. |
| End such a session | It connects again, or takes the lock shared, as every writer does. |

The third is also how that role stalls any table of one PostgreSQL, which the test shows beside each case. So cleave gives it nothing new, and no fix exists above PostgreSQL. `status` names the session.

## Still open

- **Without a superuser, a direct client's DDL passes a group's role.** Only an event trigger runs before its commit, and only a superuser may make one.
