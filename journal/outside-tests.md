# What each pass of outside tests found

Every test was run by a model that had written none of the code, for up to an hour. Each find has a script in `test/finds` and an entry in `bugs`.
The severities are the testers' own: A loses or changes confirmed data; B is an orphan, a torn read or a backup that does not restore; C is a hole in access;
D stops the sale; E is another wrong answer; F another guard; G a crash, hang or stall; H another broken promise.

| Pass | Code | Parts | A | B | C | D | E | F | G | H | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4c74281 | Ten | 33 | 22 | 16 | 6 | 49 | 8 | 20 | 31 | 185 |
| 2 | 4c74281 | The core, drivers, and the operator's tools | 12 | 10 | 2 | 0 | 8 | 0 | 3 | 12 | 47 |
| 3 | 7fbbefd | The fixes, in two groups | 0 | 0 | 0 | 0 | 3 | 0 | 0 | 9 | 12 |

Pass 2 tried the ground that pass 1 had left. Pass 3 had half an hour on an overloaded machine, and tried no fault, no upgrade and none of the fixes of nodes. Ten of its finds were caused by the fixes.
