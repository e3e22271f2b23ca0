# A superuser's setting failed in a second store

- **Found by** an outside test, run by a model.
- **How it showed.** After a function had changed any setting, the transaction got `42501` in its next store.
- **Cause.** All settings that were read back were repeated there under the present role, changed or not.
- **Fix.** One that already has its value is left alone.
- **Cost.** A function that leaves such a setting changed for the rest of its transaction still gets `42501` in another store.
- **Test.** `sql/superusers-setting-fails-in-a-second-store.py`.
