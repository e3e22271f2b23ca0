# `reconcile` forgave real differences

- **Found by** an outside test of the operator's tools, run by a model.
- **How it showed.** Six answers changed at a flip that `reconcile` had allowed.
- **Cause.** The comparison covered a short list of facts.
- **Fix.** It now covers every privilege with its grantor and grant option, owners, rules, views' options, inheritance, partition keys, functions' properties, types, operators, casts, and the operators that each definition uses.
- **Test.** `test/finds/operator/reconcile-forgives-real-differences.py`, which fails at 4c74281.
- **Cost.** A comparison reads more of the catalog.
- **What failed.** Versions of extensions are not compared: a seeded store gets the default version, whatever the first has.
