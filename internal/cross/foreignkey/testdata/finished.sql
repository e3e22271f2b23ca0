-- Cases for stores that keep no copy of each other's tables. They change the schema, so they come last.

-- case: truncate across stores
INSERT INTO a_private VALUES (1)
INSERT INTO b_private VALUES (1, 1, 1)
BEGIN
INSERT INTO a_private VALUES (2)
TRUNCATE a_private, b_private, c_parted RESTART IDENTITY
SAVEPOINT s
INSERT INTO b_private VALUES (2, 2, 2)
ROLLBACK TO s
COMMIT
INSERT INTO a_plain VALUES (1)
INSERT INTO b_cascade VALUES (1, 1)
INSERT INTO c_grandchild VALUES (1, 1)
TRUNCATE b_cascade, c_grandchild
TRUNCATE b_cascade CASCADE

-- case: add a key
INSERT INTO a_plain VALUES (1), (2)
INSERT INTO b_log VALUES (1), (7), (NULL)
ALTER TABLE b_log ADD FOREIGN KEY (id) REFERENCES a_plain
ALTER TABLE b_log ADD CONSTRAINT logged FOREIGN KEY (id) REFERENCES a_plain ON DELETE CASCADE NOT VALID
INSERT INTO b_log VALUES (8)
ALTER TABLE b_log VALIDATE CONSTRAINT logged
DELETE FROM b_log WHERE id = 7
ALTER TABLE b_log VALIDATE CONSTRAINT logged
SELECT convalidated FROM pg_constraint WHERE conname = 'logged'
ALTER TABLE b_log DROP CONSTRAINT logged, ADD CONSTRAINT logged FOREIGN KEY (id) REFERENCES a_plain
SELECT convalidated FROM pg_constraint WHERE conname = 'logged'
DELETE FROM a_plain
ALTER TABLE b_log DROP CONSTRAINT logged
DELETE FROM a_plain

-- case: a new table and a new column
INSERT INTO b_null VALUES (1, NULL), (2, NULL)
CREATE TABLE a_new (p int REFERENCES b_null ON DELETE CASCADE)
INSERT INTO a_new VALUES (1), (2)
INSERT INTO a_new VALUES (3)
DELETE FROM b_null WHERE id = 1
TABLE a_new
DROP TABLE a_new
DELETE FROM b_null
ALTER TABLE b_log ADD COLUMN p int REFERENCES a_plain
INSERT INTO b_log VALUES (1, 1)
ALTER TABLE b_log DROP COLUMN p
INSERT INTO b_log VALUES (1)

-- case: rename and retype
INSERT INTO a_plain VALUES (1), (2)
INSERT INTO b_cascade VALUES (1, 1), (2, 2)
ALTER TABLE b_cascade RENAME p TO parent
ALTER TABLE b_cascade RENAME CONSTRAINT b_cascade_p_fkey TO renamed
ALTER TABLE a_plain RENAME TO a_renamed
INSERT INTO b_cascade VALUES (3, 3)
DELETE FROM a_renamed WHERE id = 1
ALTER TABLE a_renamed RENAME TO a_plain
ALTER TABLE a_plain ALTER id TYPE bigint
ALTER TABLE b_cascade ALTER parent TYPE bigint USING parent + 5
ALTER TABLE b_cascade ALTER parent TYPE bigint
SELECT count(*) FROM pg_constraint WHERE NOT convalidated
INSERT INTO a_plain VALUES (10000000000)
INSERT INTO b_cascade VALUES (3, 10000000000)
INSERT INTO b_cascade VALUES (4, 10000000001)
ALTER TABLE b_cascade ALTER CONSTRAINT renamed DEFERRABLE INITIALLY DEFERRED
ALTER TABLE b_cascade OWNER TO clerk
ALTER TABLE b_cascade ENABLE TRIGGER ALL
BEGIN
INSERT INTO b_cascade VALUES (5, 5)
INSERT INTO a_plain VALUES (5)
COMMIT
DELETE FROM a_plain WHERE id = 2

-- case: partitions come and go
SET ROLE owner
CREATE TABLE a_parted_top PARTITION OF a_parted FOR VALUES FROM (99) TO (200)
CREATE TABLE b_parted_top PARTITION OF b_parted FOR VALUES FROM (99) TO (200)
RESET ROLE
INSERT INTO a_parted VALUES (100), (101)
INSERT INTO b_parted VALUES (1, 100), (2, 101)
INSERT INTO b_parted VALUES (3, 102)
DELETE FROM a_parted WHERE id = 100

-- case: a migration in one transaction
INSERT INTO a_plain VALUES (1), (2)
INSERT INTO b_null VALUES (1, 1)
BEGIN
SET CONSTRAINTS ALL IMMEDIATE
ALTER TABLE b_null DROP CONSTRAINT b_null_p_fkey
ALTER TABLE b_null ALTER p TYPE bigint
ALTER TABLE b_null ADD CONSTRAINT again FOREIGN KEY (p) REFERENCES a_plain ON DELETE SET NULL NOT VALID
ALTER TABLE b_null VALIDATE CONSTRAINT again
CREATE TABLE a_seeded (p int REFERENCES b_null ON DELETE CASCADE)
INSERT INTO b_null VALUES (2, 2)
INSERT INTO a_seeded VALUES (1), (2)
SAVEPOINT s
INSERT INTO a_seeded VALUES (3)
ROLLBACK TO s
DELETE FROM a_plain WHERE id = 1
DELETE FROM b_null WHERE id = 2
COMMIT
TABLE a_seeded
ALTER TABLE b_null DROP CONSTRAINT again, ALTER p TYPE int, ADD FOREIGN KEY (p) REFERENCES a_plain
INSERT INTO b_null VALUES (3, 3)

-- case: a table with a check pending takes no DDL
INSERT INTO a_plain VALUES (1)
INSERT INTO b_deferred VALUES (1, 1)
BEGIN
SAVEPOINT s
INSERT INTO b_deferred VALUES (2, 2)
CREATE INDEX ON b_deferred (p)
ROLLBACK TO s
INSERT INTO b_deferred VALUES (2, 2)
TRUNCATE b_deferred
ROLLBACK TO s
DELETE FROM a_plain
ALTER TABLE b_deferred DROP CONSTRAINT b_deferred_p_fkey
ROLLBACK

-- case: a transaction goes by its own changes to a key, and by their undoing
INSERT INTO a_plain VALUES (1)
INSERT INTO b_no_action VALUES (1, 1)
BEGIN
SAVEPOINT s
ALTER TABLE b_no_action RENAME p TO q
INSERT INTO b_no_action VALUES (2, 2)
ROLLBACK TO s
ALTER TABLE b_no_action DROP CONSTRAINT b_no_action_p_fkey, ADD FOREIGN KEY (p) REFERENCES a_plain ON DELETE CASCADE
ROLLBACK TO s
DELETE FROM a_plain
ROLLBACK

-- case: a parent that went unnoticed is not remembered
BEGIN
INSERT INTO a_plain VALUES (1)
SET LOCAL session_replication_role = replica
DELETE FROM a_plain
SET LOCAL session_replication_role = origin
INSERT INTO b_no_action VALUES (1, 1)
ROLLBACK

-- case: children follow the key that the new partition's trigger gives their parent
INSERT INTO a_parted VALUES (1)
INSERT INTO b_parted VALUES (1, 1)
CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := NEW.id + 1; RETURN NEW; END'
CREATE TRIGGER bump BEFORE INSERT ON a_parted_high FOR EACH ROW EXECUTE FUNCTION bump()
INSERT INTO a_parted VALUES (19)
UPDATE a_parted SET id = 20 WHERE id = 1
DROP TRIGGER bump ON a_parted_high

-- case: the old orphans of a key that is not valid do not keep a partition attached
CREATE TABLE a_parted_last PARTITION OF a_parted FOR VALUES FROM (500) TO (600)
INSERT INTO b_log VALUES (777)
ALTER TABLE b_log ADD CONSTRAINT lax FOREIGN KEY (id) REFERENCES a_parted NOT VALID
ALTER TABLE a_parted DETACH PARTITION a_parted_last
ALTER TABLE b_log DROP CONSTRAINT lax
