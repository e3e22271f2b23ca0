# A privileged function that anyone may call did too much

- **Found by** the project's own records.
- **How it showed.** `cleave.begin_rehearsals` ran as cleave's user, with the caller's `search_path`. No misuse was known.
- **Cause.** It read a private sequence.
- **Fix.** It has only its caller's rights, and calls `last_disturbance`. That and `last_lock_note` stay privileged, and each gives one counter.
- **Test.** `TestTheSchemaIsPrivateWhateverTheDefaultPrivileges`.
