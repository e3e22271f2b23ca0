# A procedure committed what it had read in the old copy

- **Found by** reading the code, by a model.
- **How it showed.** An audit procedure stored 52 faults that never were, when a group that it only read flipped. Its client got `08007`.
- **Cause.** A flip waits for no reader, and a function's reads are confirmed after its statement. A procedure has committed by then.
- **Fix.** It enters the groups that it reads, as a writer does, and holds their fence's lock on its connection until it ends. So the store keeps it safe from a flip even if its router is lost. With dynamic SQL it enters the moving groups that any function reads. Entering all of them was tried first, and made flips wait for unrelated jobs.
- **Missed at first:** [a table that joins a group meanwhile](procedure-older-than-a-group-reads-its-old-copy.md).
- **Test.** `test/finds/stores/procedure-commits-what-it-read-in-old-copy.py`.
- **Cost.** A flip waits for such a procedure, or gives up. A round trip before it.
