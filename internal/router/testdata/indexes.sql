CREATE VIEW shown AS SELECT relname, indisvalid FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = 'there'::regclass ORDER BY 1
CREATE UNIQUE INDEX CONCURRENTLY one_each ON there (here_id)
TABLE shown
CREATE UNIQUE INDEX CONCURRENTLY one_each ON there (here_id)
CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS one_each ON there (here_id)
TABLE shown
REINDEX INDEX one_each
REINDEX TABLE there
REINDEX INDEX CONCURRENTLY one_each
TABLE shown
DROP INDEX CONCURRENTLY one_each_ccnew
CREATE INDEX CONCURRENTLY ON there ((1 / (here_id - 7)))
TABLE shown
DROP INDEX there_expr_idx
UPDATE there SET here_id = -id WHERE here_id = 7
REINDEX INDEX one_each
TABLE shown
UPDATE there SET here_id = 7 WHERE id < 3
DROP INDEX CONCURRENTLY one_each
UPDATE there SET here_id = 7 WHERE id < 3
DROP VIEW shown
