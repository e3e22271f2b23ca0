# `set_config` with parameters ended the session

- **Found by:** An outside test of the fixes to SQL and sessions, run by a model.
- **How it showed:** Undoing a function's setting by `set_config($1, $2, $3)` gave `57P02`.
- **Cause:** A fix (e732c257) searched a statement's text for assignments, and knew only a literal `true` or `false`.
- **Fix:** It goes by tokens, and reads parameters, casts and every spelling of a boolean. A call in a bare select list counts as sure.
- **Not chosen:** The parser, which takes no piece of dynamic SQL.
- **Left:** A third argument that is computed still leaves the doubt that the manual describes.
- **Test:** `sql/set-config-with-parameters-ends-the-session.py` and `TestAssignmentsAreCommandsAndCalls`.
- **Cost:** None.
