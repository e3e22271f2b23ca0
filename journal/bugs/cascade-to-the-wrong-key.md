# Children followed a key that their parent did not get

- **Found by** an outside test of SQL across stores, run by a model, as a lead.
- **How it showed.** A parent moved to a partition whose `BEFORE INSERT` trigger changed its key. Its children went to the key from before that trigger.
- **Cause.** The new key was recorded as the update began.
- **Fix.** The insert's key trigger corrects the record.
- **Test.** A case of `TestSchemaChangesMatchPostgreSQL`.
- **Cost.** None.
