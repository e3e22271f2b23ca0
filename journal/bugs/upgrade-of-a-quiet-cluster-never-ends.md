# The upgrade of a quiet cluster never ends

- **Found by:** An outside test of the operator's tools, run by a model.
- **Showed as:** With every process restarted and no client at work, `cleave status` went on saying that an upgrade is under way.
- **Cause:** `rolling.Finisher` starts its 10 s again with each new run of leases, and an idle coordinator begins one every 3 s.
- **Fix:** It starts again only after a new primary, or a gap that is longer than an idle coordinator's.
- **Test:** `test/finds/operator/upgrade-of-a-quiet-cluster-never-ends.py`.
