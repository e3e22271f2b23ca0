# A trigger's uuidv7 showed ahead of a lower one

- **Found by:** An outside test of these fixes, run by a model.
- **How it showed:** A reader that pages by id missed an event.
- **Cause:** Such an id took no turn when a trigger made it.
- **Fix:** That trigger does not fire in a batch.
- **Cost:** Such a statement runs at once.
- **Test:** `test/finds/hot/triggers-uuidv7-shows-ahead-of-a-lower-one.py`.
