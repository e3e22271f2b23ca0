# A child outlived a parent whose commit had been signalled, in an external store

See [the same bug for a read](killed-backends-commit-is-read-then-lost.md). The test is `test/finds/stores/child-of-a-signalled-commit-in-an-external-store.py`.
