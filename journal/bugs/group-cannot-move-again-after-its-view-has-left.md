# A group could not move again once its view had left

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** Every move said that the schemas had drifted apart.
- **Cause:** The target of an aborted move kept the view on its record of the group.
- **Fix:** A store that neither owns nor follows a group takes the first store's list of its views.
- **Test:** `test/finds/moves/group-cannot-move-again-after-its-view-has-left.py`.
