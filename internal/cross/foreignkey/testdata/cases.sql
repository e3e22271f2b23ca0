-- One statement a line. Each case starts on empty tables, and ends with a comparison of them all.

-- case: children need parents
INSERT INTO a_plain VALUES (1), (2)
INSERT INTO b_no_action VALUES (1, 1), (2, NULL)
INSERT INTO b_no_action VALUES (3, 2), (4, 7), (5, 8)
INSERT INTO b_no_action VALUES (3, 10000000000)
UPDATE b_no_action SET p = 9 WHERE id = 1
UPDATE b_no_action SET p = 2 WHERE id = 2
INSERT INTO b_no_action VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET p = excluded.p
INSERT INTO b_no_action VALUES (1, 9) ON CONFLICT DO NOTHING

-- case: every action
INSERT INTO a_plain SELECT generate_series(1, 12)
INSERT INTO b_no_action VALUES (1, 2)
INSERT INTO b_restrict VALUES (1, 3)
INSERT INTO b_cascade VALUES (1, 4), (2, 4), (3, 5)
INSERT INTO b_null VALUES (1, 6), (2, 7)
INSERT INTO b_default VALUES (1, 8), (2, 9)
UPDATE a_plain SET note = 'same key', id = id
DELETE FROM a_plain WHERE id = 2
UPDATE a_plain SET id = 20 WHERE id = 2
DELETE FROM a_plain WHERE id = 3
UPDATE a_plain SET id = 30 WHERE id = 3
DELETE FROM a_plain WHERE id IN (4, 6, 8)
UPDATE a_plain SET id = id * 10 WHERE id IN (5, 7, 9)
DELETE FROM a_plain WHERE id = 1

-- case: keys that take each other's place
INSERT INTO a_plain VALUES (3), (2), (1)
INSERT INTO b_cascade VALUES (1, 1), (2, 2), (3, 3)
INSERT INTO b_no_action VALUES (1, 3)
UPDATE a_plain SET id = id + 1
INSERT INTO b_restrict VALUES (1, 3)
UPDATE a_plain SET id = id + 1

-- case: a chain over three stores and back
INSERT INTO a_plain VALUES (1), (2)
INSERT INTO b_cascade VALUES (10, 1), (20, 2)
INSERT INTO c_grandchild VALUES (100, 10), (200, 20)
INSERT INTO a_full_circle VALUES (1, 200)
DELETE FROM a_plain WHERE id = 2
UPDATE b_cascade SET id = 21 WHERE id = 20
DELETE FROM a_plain WHERE id = 1

-- case: the transaction's own parents
BEGIN
INSERT INTO a_plain VALUES (1), (2)
INSERT INTO b_cascade VALUES (1, 1)
DELETE FROM a_plain WHERE id = 1
SAVEPOINT s
INSERT INTO b_cascade VALUES (2, 1)
ROLLBACK TO s
INSERT INTO a_plain VALUES (3)
ROLLBACK TO s
INSERT INTO b_cascade VALUES (3, 3)
ROLLBACK TO s
INSERT INTO b_cascade VALUES (4, 2)
COMMIT

-- case: a parent that was rolled back
BEGIN
SAVEPOINT s
INSERT INTO a_plain VALUES (3)
ROLLBACK TO s
INSERT INTO b_cascade VALUES (3, 3)
ROLLBACK

-- case: deferred
BEGIN
INSERT INTO b_deferred VALUES (1, 1)
INSERT INTO a_plain VALUES (1)
COMMIT
BEGIN
INSERT INTO b_deferred VALUES (2, 2)
COMMIT
INSERT INTO b_deferred VALUES (2, 2)
BEGIN
INSERT INTO b_deferred VALUES (2, 2)
DELETE FROM b_deferred WHERE id = 2
COMMIT
BEGIN
DELETE FROM a_plain
INSERT INTO a_plain VALUES (1)
COMMIT
BEGIN
DELETE FROM a_plain
COMMIT
BEGIN
DELETE FROM a_plain
DELETE FROM b_deferred
COMMIT

-- case: set constraints
BEGIN
SET CONSTRAINTS b_deferrable_p_fkey DEFERRED
INSERT INTO b_deferrable VALUES (1, 1)
SAVEPOINT s
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK TO s
INSERT INTO b_deferrable VALUES (2, 2)
ROLLBACK TO s
INSERT INTO a_plain VALUES (1)
SET CONSTRAINTS public.b_deferrable_p_fkey IMMEDIATE
ROLLBACK TO s
COMMIT
BEGIN
SET CONSTRAINTS ALL DEFERRED
INSERT INTO b_deferrable VALUES (1, 1)
INSERT INTO b_no_action VALUES (1, 1)
ROLLBACK
BEGIN
SET CONSTRAINTS ALL IMMEDIATE
INSERT INTO b_deferred VALUES (1, 1)
ROLLBACK
INSERT INTO b_deferrable VALUES (1, 1)

-- case: composite
INSERT INTO a_pair VALUES ('', 1), ('a,"b".ü', 2), (NULL, 3), ('x', 4)
INSERT INTO b_simple VALUES (1, '', 1), (2, 'a,"b".ü', 2), (3, NULL, 99), (4, 'x', 4)
INSERT INTO b_simple VALUES (5, 'ü', 1)
INSERT INTO b_full VALUES (1, NULL, NULL)
INSERT INTO b_full VALUES (2, 'x', NULL)
BEGIN
SET CONSTRAINTS ALL DEFERRED
INSERT INTO b_full VALUES (2, 'x', NULL)
UPDATE b_full SET t = NULL
COMMIT
DELETE FROM a_pair WHERE id IN (2, 3)
UPDATE a_pair SET "Tenant" = NULL WHERE id = 1
UPDATE a_pair SET "Tenant" = 'far too long for the child' WHERE id = 4

-- case: types whose text depends on settings
SET DateStyle = 'SQL, DMY'
SET TimeZone = 'Asia/Kolkata'
SET extra_float_digits = -5
SET bytea_output = escape
SET IntervalStyle = sql_standard
INSERT INTO a_types VALUES ('2020-02-03 04:05:06.789', 0.1::float8 + 0.2, 1.00, 'glad', 'Ann', '\x00ff', '-1 day -2 hours', 'a')
INSERT INTO b_types VALUES ('2020-02-03 04:05:06.789', 0.1::float8 + 0.2, 1, 'glad', 'ANN', '\x00ff', '-26 hours', 'a ')
INSERT INTO b_types VALUES ('2020-02-03 04:05:06.789', 0.3, 1, 'glad', 'ANN', '\x00ff', '-26 hours', 'a ')
UPDATE a_types SET m = 'sad'
UPDATE a_types SET n = 1.0, name = 'ann'
DELETE FROM a_types
RESET ALL

-- case: partitions
INSERT INTO a_parted VALUES (1), (2), (3), (4)
INSERT INTO b_parted VALUES (1, 1), (2, 2), (3, 3)
INSERT INTO b_parted VALUES (4, 15)
INSERT INTO b_parted_low VALUES (4, 5)
INSERT INTO c_parted VALUES (1, 4)
UPDATE a_parted SET id = 11 WHERE id = 1
UPDATE a_parted SET id = 5 WHERE id = 2
DELETE FROM a_parted_low WHERE id = 3
DELETE FROM a_parted WHERE id = 4
UPDATE a_parted SET id = 14 WHERE id = 4

-- case: privileges and row security
INSERT INTO a_private VALUES (1), (2)
SET ROLE clerk
INSERT INTO b_private VALUES (1, 1, NULL), (2, 2, 2)
INSERT INTO b_private VALUES (3, 3, NULL)
RESET ROLE
UPDATE b_private SET p = NULL WHERE id = 2
SET ROLE clerk
DELETE FROM a_private
RESET ROLE
UPDATE b_private SET q = NULL
SET ROLE clerk
DELETE FROM a_private
RESET ROLE

-- case: writes that a function undoes
INSERT INTO a_plain VALUES (1)
SELECT delete_parent_and_undo(1)
INSERT INTO b_cascade VALUES (1, 1)
BEGIN
SELECT add_parent_and_undo(5)
INSERT INTO b_cascade VALUES (2, 5)
ROLLBACK
SELECT add_child_and_undo(1)

-- case: RESET ALL leaves the router's own settings
BEGIN
RESET ALL
INSERT INTO a_plain VALUES (1)
INSERT INTO b_cascade VALUES (1, 1)
RESET ALL
DELETE FROM a_plain
COMMIT

-- case: a write at commit
INSERT INTO a_plain VALUES (1)
INSERT INTO b_late VALUES (1)
INSERT INTO b_late VALUES (2)
BEGIN
INSERT INTO b_late VALUES (3)
COMMIT

-- case: repeatable read
INSERT INTO a_plain VALUES (1), (2), (3)
INSERT INTO b_no_action VALUES (1, 1), (2, 2)
INSERT INTO b_cascade VALUES (1, 3)
BEGIN ISOLATION LEVEL REPEATABLE READ
INSERT INTO b_no_action VALUES (3, 1)
DELETE FROM b_no_action WHERE p = 1
DELETE FROM a_plain WHERE id IN (1, 3)
SAVEPOINT s
DELETE FROM a_plain WHERE id = 2
ROLLBACK TO s
INSERT INTO b_no_action VALUES (4, 1)
ROLLBACK TO s
COMMIT

-- case: bulk
INSERT INTO a_plain SELECT generate_series(1, 25000)
INSERT INTO b_cascade SELECT i, i FROM generate_series(1, 25001) i
INSERT INTO b_cascade SELECT i, i FROM generate_series(1, 25000) i
DELETE FROM a_plain WHERE id > 3

-- case: truncate
INSERT INTO a_private VALUES (1)
INSERT INTO b_private VALUES (1, 1, 1)
TRUNCATE a_private
BEGIN
INSERT INTO a_private VALUES (2)
INSERT INTO b_private VALUES (2, 2, 2)
TRUNCATE b_private
INSERT INTO b_private VALUES (3, 2, 2)
COMMIT
