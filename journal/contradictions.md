# Where the documents contradicted each other

A model read the documents of 0.2.0 against each other, and found 24 places. Each is settled in the system if it broke a promise, and otherwise in the text.

| Id | The contradiction | Settled by |
| --- | --- | --- |
| X91, X92, X114 | The rule allows no other answer than one PostgreSQL's, yet pages listed some as harmless. | The guarantees list the differences that are no bugs, each with its reason. Any other is fixed or a known issue. |
| X93 | `check` finds all refusals, or most. | The text. It finds those of the schema and of the traffic that it has seen. |
| X94 | Where P5 ends | The text. P5 covers one lost node, as designed. A process that is cut off from some stores only is no exception. [One case of that](bugs/router-cut-off-from-a-primary-keeps-its-locks.md) is a known issue. |
| X95 | A lost primary stalls writes for 1-2 s, or 5-6 s if it is stuck. | The system: K56. |
| X96 | A flip gives no error, or `40001`. | The system: K64. |
| X97 | A stall in a sale is at most 0.6 s, or was 10.5 s. | The text. The bound is for a sale that the cluster keeps up with. K38 is the rest. |
| X98 | Setting up a move holds no writer, or some. | The system: K45. The changelog of 0.2.0 has the exception. |
| X99 | Unlogged tables survive a clean restart, which is a failover. | The text. |
| X100 | The causes of `40001` were incomplete. | The text. |
| X101 | A direct client cannot break a key, but the replica role switches keys off. | The text. One PostgreSQL does the same. |
| X102 | When the old copy begins to refuse direct queries | The text. |
| X103 | A placeholder cannot be read, but `COPY TO` and `setval` get through. | The system: K1, K2. |
| X104, X105, X107, X108, X109, X111, X112, X113 | A page said "everywhere", "any", "every" or "nothing", and another had an exception. | The text. |
| X106 | Other work goes on while a store is down, but for `REPEATABLE READ` and DDL. | The system for the first, which leaves that store out. The text for DDL. |
| X110 | The alert for long stalls averaged them away. | [The rule](bugs/X110.md) |

## At 43e2907f

A model found twelve more. Those on a missing coordinator, materialized views, direct connections, the causes of `40001`, a flip that gives up and `--router` are settled in the text.

| The contradiction | Settled by |
| --- | --- |
| A read on a standby kept no lock for its transaction. | The system. Only a whole transaction goes there. |
| `lock_timeout`, `pg_settings`, a lost cancel, the time for unlogged tables, and P5 with one node lost | Not settled. They are among the README's known issues. |
| The design allows one difference, and the guarantees list four. | Not settled. Only `xmin` after a flip has [a proof that was checked](second-reading.md). |

## At d156896f

A model found twelve, and 29 places where the manual had become weaker. Where the design makes the promise, the manual makes it again, and what breaks it is a known issue.

| The contradiction | Settled by |
| --- | --- |
| `check` finds what cannot be kept, or misses some. P5 holds with one node lost, or ends on busy machines and slow disks. | The promise stands. The misses are known issues. |
| The design allows one difference, and the guarantees listed four. | One is allowed. The others are things that one PostgreSQL leaves open too, or that describe a server. |
| Notifications come in the order of commits, `23505` comes at the `INSERT`, and a `LOCK` from a row is refused. | The promises stand, with a known issue each. |
| Applications are unmodified, or need a retry loop. | A move alone needs none. A fault does. |
| What a client notices of a flip; the causes of `40001`; when the old copy refuses direct reads; how long a router drains; when a move can be reversed | The text. |
