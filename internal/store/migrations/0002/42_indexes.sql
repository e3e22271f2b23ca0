CREATE TABLE cleave.suspended (indexrelid oid PRIMARY KEY, indrelid oid NOT NULL);
INSERT INTO cleave.suspended
SELECT indexrelid, indrelid FROM pg_index JOIN cleave.loads ON relation = indrelid WHERE NOT indisready AND indislive;
