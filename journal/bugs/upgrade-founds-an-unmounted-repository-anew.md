# An upgrade founded an unmounted repository anew

- **Found by:** A review of [the earlier fix](unmounted-repository-is-founded-anew.md), by a model.
- **How it showed:** A machine that was upgraded, and came back without its mount, made a stanza under the mount point.
- **Cause:** Earlier releases noted no repositories in the store.
- **Fix:** The node keeps a note too, which counts while the store has none. Its first one comes from the earlier release's archive script, which names the stanza.
- **Test:** `operator/upgrade-founds-an-unmounted-repository-anew.py`.
