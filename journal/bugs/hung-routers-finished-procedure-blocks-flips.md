# A hung router's finished procedure blocked flips

- **Found by** an outside test of [a fix](procedure-commits-what-it-read-in-old-copy.md), run by a model.
- **How it showed.** The flip backed off until it gave up.
- **Cause.** A procedure that commits holds its groups' fences on its connection, and only its router gives them back. Coordinators ended only a lost router's open transactions.
- **Fix.** They also end its idle backends that hold a fence's lock, once someone waits for one.
- **Test.** `test/finds/moves/hung-routers-finished-procedure-blocks-flips.py`.
- **Cost.** None.
