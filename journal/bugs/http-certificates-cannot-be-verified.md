# The `http` certificates could not be verified

- **Found by** the project's own records.
- **How it showed.** The Prometheus example sent its password to whoever answered.
- **Cause.** Each process signed its own.
- **Fix.** An authority that is derived from the secret signs them, for the address's host. `cleave dashboard --authority` prints it. It has a P-256 key, since browsers take no Ed25519.
- **Cost.** Scrapers need the new file after a rotation, as they need the new password.
- **Test.** `TestOutsideLoopbackNothingIsOpen`, which now verifies.
