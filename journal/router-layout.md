# How is the router divided, so that several people can change it at once?

At ba62834 the router's root package had 114 files and 18,300 lines. Its mechanisms were separate types, but all embedded one
`sessionState`, which embedded the whole `Router`. Nearly half of the late wrong answers came from that package.

[An earlier attempt](transaction.md) stopped short of packages, and guessed that "each would need an interface about as wide as
the other type". To test that, a throw-away tool assigned each file to a would-be package, and listed every use that went against the order of
those. It found 55 methods on the wrong side of their type, and about 200 names that were used upwards. Most of those were fields in the wrong
place, and not calls: the router's process-wide tables, one `notes` record for all mechanisms, and a request that carried the hot-row path's findings.

## Options

| Option | Verdict |
| --- | --- |
| Mechanisms that never import each other, called through one interface with `Observe`, `Savepoint`, `RollbackTo`, `BeforeCommit` and `End` | Rejected. Deferral makes about 20 different calls on the clock, the sequences, the keys and the settings, each at a moment of its own. They would have become interfaces with one implementation, and a reader could no longer jump to the code. |
| Mechanisms in layers, each with private state, and an interface only for a call upwards | Chosen. |
| Deferral under `internal/hot` | Rejected. It works on the router's request and transaction, and `hot` is below the router. |
| Pinned connections and cursors as a mechanism | Not done. Routing reads them for every statement, so they stay in `state`, where the pins' fields are private. |
| Moving each mechanism by hand, after its bugs were fixed | Rejected. Six people were changing those files. The fields were first moved inside the one package, and the tool then moved the files and capitalised the names. When a fix landed in between, running both steps again was quicker than merging its eight conflicts. |

The guess about wide interfaces was wrong:

| Calls upwards, when the split was made | Methods |
| --- | --- |
| `clock` to deferral | 2 |
| `sequences` to deferral; to the executor | 2; 1 |
| `keys` to the executor | 2 |
| `deferral` to the executor | 1 |
| `ddl` to the executor | 6 |
| `exec` to the front, with the client's pipelined followers | 9 |

`state.Part` kept two methods, since only a transaction's end and a lost connection concern every mechanism.

## One plan for each shape

Every statement used to call 28 steps, each of which looked for its own case, and five hooks for hot rows. The steps are now a table, with the
shapes that each concerns. The set is kept with the shape's analysis, so it lasts as long as the catalog and the `search_path`.

Five steps depend on the session's temporary objects or its own schema changes, which no shape shows. They run only while it has some.
A step that rewrites a statement gives it another analysis, so the set is looked up again after each.

## One loop

[Programs](programs.md) have since replaced this.

A statement could run again in five places: a loop for flips and failovers, one for marks that had changed, one for a lone statement's lost commit, one for
a migration, and a recursion for an outdated join. Each try now undoes what it must, and returns an `AgainError`. `Executor.Retry` takes back the
output, waits, and plans the statement again.

| Option | Verdict |
| --- | --- |
| Every try begins with the statement as it was sent | Rejected. It would evaluate `EXECUTE`'s arguments twice at each flip, and give back a holder's place in its row's queue. The error says which kind of try is next. |
| One call of the loop, around the commit too | Rejected for the same reason. A statement that is a whole transaction enters the loop twice: once for the transaction, and once for itself. |

A store's connection is now given back before the pause, and not after it. The tries of a statement that locks parents, which wait for
children in between, stay in `exec/keys_locks.go`, since they keep savepoints and locks from one try to the next.

## How the traffic was compared

`TestStoresGetTheRecordedTraffic` puts a tap between a router and two external stores, and prints each round trip on the client's connections.
PostgreSQL's statement log was the other choice. It needs no tap, but does not show where a pipeline ends.

Its 28 scenarios gave the same traffic before the split, at c60bdca, and after the split and the table of steps. One differed from its recording in both
builds alike. It had been recorded while the router still guessed that a new kind of transaction needs the first store's time.

It plays one client, so it has no batch, flip or failover. The router's 209 other tests passed after the split, unchanged.

A second reader found one difference. The hot-row path kept a pointer to the present statement, so an idle session held its last one in memory.

## What is left

`state` exports about 250 names, half of them fields. That is what all the mechanisms really share, but any of them can write there.
