# A DO block that caught its own error was refused on a moved table

- **Found by:** An outside test of this release's fixes, run by a model. No release had it.
- **The rest** is in [sequence-range-cannot-be-lowered-after-move](sequence-range-cannot-be-lowered-after-move.md).
