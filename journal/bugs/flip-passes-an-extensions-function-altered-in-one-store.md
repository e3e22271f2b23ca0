# A flip passed an extension's function that one store had altered

- **Found by:** An outside test of this release's fixes, run by a model.
- **How it showed:** `reconcile` said that the schemas agreed, and a flip then changed the answers.
- **Cause:** [A fix](move-undoes-a-change-to-an-extensions-function.md) copied those functions, and did not compare them.
- **Fix:** A full comparison has them, within one major version.
- **Test:** `moves/flip-passes-an-extensions-function-altered-in-one-store.py`.
- **Cost:** None.
