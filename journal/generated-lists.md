# How do the manual's lists of refusals stay complete?

The lists were written by hand, and had drifted. `sql.md` refused sizes in functions while `sessions.md` allowed some, and refusals such as that of `track_counts = off` were on no page.
`hot-rows.md` never said that an update with `RETURNING` is a holder.

About 230 lines raise `0A000`, 69 of them in the stores' SQL, and there are 106 reasons not to batch. Their messages alone would take thousands of words, and are written for one case each.

## The design

**Each refusal names a kind, and a kind is the manual's sentence.** `internal/pg/unsupported` has 85 string constants, in a file for each list.

| Where | How it names its kind |
| --- | --- |
| Go | `unsupported.Drift.Errorf(...)`. A helper with several callers takes the kind from them. |
| SQL, and the few lines of Go that only set the code or choose `strategy.Refused` | A comment: `-- unsupported.Drift` |
| A reason not to batch | It is a constant in `internal/hot/shape/obstacles.go`, in a block whose comment is the sentence. |

`go test ./test/manual -rewrite` writes each list below its `<!--generated:FILE-->` line. Without the flag, in two seconds and with no server, the tests fail if:

- a page is stale, or a list is in no page or in two;
- a line raises `0A000` with no kind, or names one that does not exist;
- nothing raises a kind, so that the manual would refuse what works;
- a reason is written outside `obstacles.go`, or nothing gives one that is there.

We saw them fail for five such changes. No client sees a kind. A comparison of each changed file's string literals, before and after, found no message or hint changed, and the SQL differs only in comments.

## What lost

| Design | Why not |
| --- | --- |
| Print every message | Too long, and `store %s cannot ...` helps nobody to predict. |
| Leave the code alone, and match messages by patterns in a test | A broad pattern takes a new refusal unseen, and whoever writes one is not made to read the sentence. |
| Send the kind to the client, as a hint or a link | It would change what clients get, and take a function in every store. |
| Make `Obstacle` a struct, so that no literal compiles | It would change every test for `""` on a sale's path, for a list's sake. |

## What it does not hold

- **That a sentence is true of each refusal that names it.** That is for review. About 80 statements on a split cluster of PostgreSQL 15 showed seven of the first draft's sentences too wide or too narrow. One gap was old: no page said that `CALL` and `DO` cannot span stores.
- Errors of PostgreSQL's own that a split provokes, such as a `PREPARE` after `NOTIFY`, and refusals with other SQLSTATEs. `sql.md` has those by hand.
- The 60 or so obstacles to running code across stores. They reach a client as one kind, `StoredCode`, and `sql.md` has the main ones by hand.
- What the commands refuse, and `cleave check` blocks.
- Go turns any literal into an `Obstacle`, so that test goes by what reads like a sentence in the two packages that give reasons. Its first pattern went by the first word, and missed "cleave's user is not a superuser".

## What two reviews found in the manual

| Finding | Now |
| --- | --- |
| The guarantees excluded direct clients, yet the README listed their wrong answers as bugs. | Their reads are a known issue on both pages, and their writes are covered. |
| Two pages disagreed on sizes in functions. | One generated sentence has the rule. |
| The README advised on a sale of 5,000 orders a second that had never run. | It gives the measured rates, and says that 5,000 is missed. |
| The glossary lacked mark, gate, ticket and receipt. | It has them. |
| A holder had its row for "Those, and its commit". | Each cell of that table stands by itself. |
| The guarantees, `scale.md` and the README had earlier runs and single sightings. | The guarantees and the README link to the journal for those. `scale.md` links there for earlier versions' runs. |
| Known issues were 69% of the README. | They are a third. Waits and errors have their own page. |
| The three pages for applications were lists of special cases. | Each begins with its rule, and its list is generated. |
| A released store was "a plain database", and an upgrade took "a few seconds". | `deploy.md` says what a released store keeps, and gives 11 s from format 10. |
| `cleave check` was said to block every refusal in the traffic that it had seen. | `sql.md` and `check.md` say that it samples dynamic SQL, and can miss some. |
| What a flip's clients can notice left out `REPEATABLE READ`. | It is listed. |
| `check` estimated 2-10 s for a move that took 50 s. | **Open.** It is a known issue, and `check.md` warns of it. |
| `go install ...@latest` fails, because the module is named `cleave`. | **Open.** `deploy.md` says so first. |
