# Four rare forms were not followed

- **Found by:** Leads from an outside test of clients and SQL, run by a model, and then reproduced.
- **How it showed:** `o.count` for `count(o)` gave 1 for 200 in a join. `brin_summarize_new_values` worked on a placeholder. A setting made by a temporary view, a temporary table's trigger or `query_to_xml` was missed in other stores.
- **Cause:** No analysis knew of them.
- **Fix:** The aggregate, and such a view or trigger, are refused. A function on a relation's pages goes to the owner of one that it names. Settings are read back after `query_to_xml`.
- **Test:** `test/finds/sql/rare-forms-are-followed-or-refused.py`.
- **Cost:** A round trip after `query_to_xml` and its kin.
