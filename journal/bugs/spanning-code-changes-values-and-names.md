# Code that spans stores changed values and names

- **Found by:** Comparing hand-written functions and triggers with one PostgreSQL. No release had it.
- **Cause:** A value passes between a copy and its calls as text and a type's name, and a variable becomes a parameter. A handler for `OTHERS` turned several of the resulting errors into answers.
- **Test:** `test/finds/sql/spanning-code-changes-values-and-names.py`, `spanning-code-of-other-kinds-differs.py`, `spanning-record-loses-a-casts-domain.py` and `spanning-code-serves-an-ambiguous-name.py`.

| How it showed | Now |
| --- | --- |
| An insert's `OLD.x` failed a `NOT NULL` domain. | Passed as a null that meets no check |
| A record's fields lost their lengths, and some their names. | Kept |
| A handler caught the failed conversion of a `RETURN`'s value. | Converted after the outermost block |
| `f.x` was not found if an inner variable hid `x`. | Found |
| `row_to_json(NEW.*)` was refused, and `check` let it pass. | Served |
| A `%TYPE` or a row's field lost its collation. | Refused |
| An argument was cut to its domain's length, with no error. | Refused |
| A row that broke a domain's `NOT VALID` constraint could not be deleted. | Refused |
| A record's field had its domain's base type. | Kept: a store describes an array of each column, whose type does show the domain |
| A variable with the name of a system, `ON CONFLICT` or `OUT` column was served. | `42702`: until a call has once succeeded, PL/pgSQL resolves its names, in a query that fails before it is planned |
| `RETURN` converted the columns of a row of another type. | `42804`, or refused if their lengths may differ |
| `ORDER BY sum` sorted by a variable of that name. | Refused |
| A block's label did not reach a variable whose default is a call. | Refused |
| A loop's query failed at a row that PostgreSQL reads only later, or never. | Refused when it fails, which `check` cannot foresee |
