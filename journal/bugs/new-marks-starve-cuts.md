# New marks starve cuts, and wait for each other

- **Found by** an outside mix over 420 tables, run by a model: with no fault, 1% of the writes waited over 2 s. Its program was not kept, so these are the causes that [a mix like it](../mixed-traffic.md) showed.
- **How it showed.** The first query of a `REPEATABLE READ` transaction took up to 9.5 s. Half of a router's cuts were not confirmed, and those had kept the gates closed for 23 s of 160.
- **Cause.** A cut was void if a store's version had changed since its plan, since a new mark may name a decider whose gate is open. Transfers among hundreds of tables make new marks all the time, and each flip calls for a new set.
  So the cuts were taken again and again, and closed every gate for half of the time. A router also made its marks one at a time, each with a replicated write and a word from every router, while the commits behind kept their row locks.
- **Fix.** A cut holds if every version since its plan has only made marks, and none of those calls for another gate. The marks that gather during one round are made together in the next.
- **Tests.** `TestCutOutlastsMarksThatCallForNoOtherGate` and `TestMarksThatGatherDuringARoundShareTheNext`.
- **Cost.** A cut's last query also reads the marks.
