# A role that may not call setval could call its twin

- **Found by:** An outside test of this release's fixes, run by a model. No release had it.
- **The same** held for `pg_terminate_backend`: see [directly-signalled-commit-is-read-then-lost](directly-signalled-commit-is-read-then-lost.md).
- **The rest** is in [direct-setval-in-old-store-is-lost](direct-setval-in-old-store-is-lost.md).
