# A point whose stanza was deleted was listed

- **Found by:** A reading of the code, by a model.
- **How it showed:** A store came into use and was taken out, and its stanza was deleted. `restore-point list` still showed the points of that time. A restore refused them.
- **Cause:** The list reads few points, and judges those between two alike ones by them. It could not see that one between had another store.
- **Fix:** A point's file name has a hash of its stanzas. Points that an earlier format wrote have none, and are judged as before.
- **What failed:** The first test restarted the cluster, and the new timeline hid the bug.
- **Test:** `operator/point-of-a-deleted-stanza-is-listed.py`.
- **Cost:** None.
