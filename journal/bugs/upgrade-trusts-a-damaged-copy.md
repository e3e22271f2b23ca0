# An upgrade left earlier damage alone

- **Found by** a test written for the upgrade.
- **How it showed.** A copy that had lost a row under format 3 was not verified again, and `status --check` passed. The `cleave.now()` that format 2 had [put in the first store](backup-does-not-restore-after-function-makes-table.md) stayed, so backups still did not restore.
- **Cause.** The number that outdates a verdict was raised by hand, and no migration looked for those definitions.
- **Fix.** That number is now the store's format, and each upgrade puts every captured table in doubt. The upgrade to format 4 defines the first store's defaults, checks, policies, views and functions again without cleave's clock. One that cannot be is named in a warning in the store's log.
- **Test.** `TestDamageOfAReleaseIsFoundOrMended`, from formats 2 and 3.
- **Cost.** Each open move is verified once after each upgrade.
