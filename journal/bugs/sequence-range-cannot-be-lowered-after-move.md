# Sequence range cannot be lowered after move

- **Found by:** An outside test of moves, run by a model.
- **How it showed:** `ALTER SEQUENCE ... MAXVALUE`, and making an identity column `int`, got `22023` for a value that the sequence never had.
- **Cause:** A store that does not own a sequence keeps it at the end of its range, so that `nextval` fails there. The statement runs in those stores
  too.
- **Fix:** Before such a statement a router takes the placeholders back to the start, under the statement's own lock. They are used up again before
  the commit. For a function's DDL, which a router hears of too late, two event triggers do the same, and take the name from the call stack.
- **A first version** rewound a table's identity for any `ALTER TABLE` with the word `type` in it. An outside test found that a `DO` block that caught its own
  `duplicate_column` then got `0A000`, for having used the sequence. Only a change of the identity column counts now.
- **Strings and nested comments** were read as SQL, which an outside test gave as a lead. A string with `--` in it hid the command after it, which got `22023`. One
  that spelled `ALTER SEQUENCE`, in a command that failed and was caught, gave `0A000`. `cleave.bare_words` now takes both out first. The suspicion's other half, a
  temporary table of the same name, did not show in five forms: the name is looked up in the temporary schema first.
- **Test:** `test/finds/moves/sequence-range-cannot-be-lowered-after-move.py`.
- **Cost:** None.
