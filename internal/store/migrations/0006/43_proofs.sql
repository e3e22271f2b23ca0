ALTER TABLE cleave.doubts ADD pressing boolean NOT NULL DEFAULT true, ADD of_rows boolean NOT NULL DEFAULT true;
CREATE TABLE cleave.sweeps (relation oid PRIMARY KEY, basis text NOT NULL, pages bigint[] NOT NULL, rows bigint NOT NULL);
CREATE TABLE cleave.whole_indexes (indexrelid oid PRIMARY KEY, indrelid oid NOT NULL, written xid NOT NULL, verification text);
