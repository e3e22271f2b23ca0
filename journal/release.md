# A team leaves with its store

A group with no crossings could be used directly, but its migrations still went through the routers, and needed every other store to be up.

| Option | Verdict |
| --- | --- |
| Dump the group into a new database | It stops the team's writers for as long as the copy takes. |
| Take the store off the roll, and leave both sides' placeholders | Unguarded they would answer "no rows", and guarded they would keep cleave in the store for ever. |
| **Drop the placeholders on both sides, and then remove cleave from the store** | Chosen. The group's rows are never touched. |

`DROP ... CASCADE` could take a column, a default or a key with it, so each drop compares what the other tables consist of before and after. Every store's transaction is tried and rolled back before any commits.
The first version set the group's epoch in that trial. An epoch is a sequence, which no rollback undoes, so it opened the first store's empty placeholder. The test's second run of the command found that.
