# An unmounted repository was founded anew

- **Found by:** An outside test, by a model.
- **How it showed:** Points were confirmed in an empty mount point, and were gone once it was mounted.
- **Cause:** A missing stanza was always taken for a new archive.
- **Fix:** The store notes which repositories have had its stanza, and only an operator makes it there again. A file on the node would not do: a replaced machine has neither that nor, perhaps, the mount.
- **Test:** `operator/unmounted-repository-is-founded-anew.py`.
