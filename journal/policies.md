# How is an insert under row security batched?

**Problem.** Such an insert ran at once, in a [branch](branches.md) or as a holder. A policy on the orders' table took a split from 1,836 orders/s to 516 on eight cores.
An [earlier design](habits.md) batched it, and [was withdrawn](resolved.md#what-left-the-product) because it looked behind the policies as a superuser, and because its own imitation of them decided what was stored.

## Design

| Question | Answer |
| --- | --- |
| Who enforces the policy? | PostgreSQL, in the batch's `INSERT`, with the client's role and the settings that the policies read. Members share a batch only if they have one login and role. Their tenants may differ. |
| Where does its error come? | At the statement. The rehearsal evaluates the policies too, and on any doubt the statement runs at once. |
| Is a key free, if a hidden row could have it? | PostgreSQL counts an index's searches and the entries that they read, before a policy drops any. One search of the key's own index that read no entry is proof. Anything else runs at once. |

The proof needs the new row to pass the policies for `SELECT` too, since the planner may narrow the search by those. A table that its writers cannot read is therefore not batched.
Nor is a policy with a subquery, a function of the application or the time, an update, or a read of the transaction's own row. Such an insert takes no [echo](rehearsals.md#echoes).

## Figures

`blind-guarded` with a tenant's policy on the orders' table, and 256 clients on four cores, with stores of one node in memory: 2,197 and 2,690 orders/s in two runs of 4 s, the first of them cold.
With other work on those cores it was 1,585 and 1,733, against 528 before this change (309 with 24 clients). Those were not alternated.

## Wrong guesses

- That the rehearsal could take a `SET LOCAL` value as a parameter, as it does for a default. PostgreSQL applies the policies to the rehearsal's own looks at the table, with the connection's value.
  Under another tenant's, the proof would have been false. So each tenant's rehearsals have their own pipelines.
- That the planner would search the primary key for an id. With `tenant = ...` from the policy it took the index on the tenant, and no order was deferred. Rehearsals by key now forbid a sort.
