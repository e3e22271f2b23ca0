-- Each line is a session's letter and a statement. A statement that waits is finished by a later line.
-- Parents 1, 2 and 3 exist when each case starts.

-- case: a child holds off the delete of its parent, and of no other
A BEGIN
A INSERT INTO b_no_action VALUES (1, 1)
B DELETE FROM a_plain WHERE id = 2
B UPDATE a_plain SET note = 'not the key'
B DELETE FROM a_plain WHERE id = 1
A COMMIT

-- case: a child that rolls back lets the delete through
A BEGIN
A SAVEPOINT s
A INSERT INTO b_restrict VALUES (1, 1)
B DELETE FROM a_plain WHERE id = 1
A ROLLBACK TO s
A INSERT INTO b_restrict VALUES (1, 1)
A ROLLBACK

-- case: a delete holds off the children of its parent, and of no other
A BEGIN
A DELETE FROM a_plain WHERE id = 1
B INSERT INTO b_no_action VALUES (2, 2)
B INSERT INTO b_no_action VALUES (1, 1)
A COMMIT

-- case: a delete that rolls back lets the child through
A BEGIN
A DELETE FROM a_plain WHERE id = 1
B INSERT INTO b_no_action VALUES (1, 1)
A ROLLBACK

-- case: a cascade takes the child that it waited for
A BEGIN
A INSERT INTO b_cascade VALUES (1, 1)
A INSERT INTO c_grandchild VALUES (1, 1)
B DELETE FROM a_plain WHERE id = 1
A COMMIT

-- case: an update of the key takes it too
A BEGIN
A INSERT INTO b_cascade VALUES (1, 1)
B UPDATE a_plain SET id = 9 WHERE id = 1
A COMMIT

-- case: a parent that is not committed does not count
A BEGIN
A INSERT INTO a_plain VALUES (4)
B INSERT INTO b_no_action VALUES (1, 4)
A COMMIT

-- case: a delete waits for the delete of the last child
A INSERT INTO b_no_action VALUES (1, 1)
A BEGIN
A DELETE FROM b_no_action
B DELETE FROM a_plain WHERE id = 1
A COMMIT

-- case: a lock that a function gave back is not relied on
A BEGIN
A SELECT add_child_and_undo(1)
B DELETE FROM a_plain WHERE id = 1
A INSERT INTO b_no_action VALUES (1, 1)
A ROLLBACK

-- case: repeatable read sees a new child
A BEGIN ISOLATION LEVEL REPEATABLE READ
A SELECT count(*) FROM a_plain
B INSERT INTO b_no_action VALUES (1, 1)
A DELETE FROM a_plain WHERE id = 1
A ROLLBACK

-- case: repeatable read cannot cascade to a new child
A BEGIN ISOLATION LEVEL REPEATABLE READ
A SELECT count(*) FROM a_plain
B INSERT INTO b_cascade VALUES (1, 1)
A DELETE FROM a_plain WHERE id = 1
A ROLLBACK

-- case: repeatable read sees that a parent has gone, and not that one has come
A BEGIN ISOLATION LEVEL REPEATABLE READ
A SELECT count(*) FROM a_plain
B DELETE FROM a_plain WHERE id = 1
B INSERT INTO a_plain VALUES (4)
A SAVEPOINT s
A INSERT INTO b_no_action VALUES (1, 4)
A ROLLBACK TO s
A INSERT INTO b_no_action VALUES (1, 1)
A ROLLBACK

-- case: a bulk writer holds off a delete
A INSERT INTO a_plain SELECT generate_series(4, 3000)
A BEGIN
A INSERT INTO b_cascade SELECT i, i FROM generate_series(1, 3000) i
B DELETE FROM a_plain WHERE id = 3000
A COMMIT

-- case: a bulk delete holds off a child
A INSERT INTO a_plain SELECT generate_series(4, 9000)
A BEGIN
A DELETE FROM a_plain
B INSERT INTO b_cascade VALUES (1, 9000)
A COMMIT

-- case: FOR UPDATE holds off the children of its parent, and of no other
A BEGIN
A SELECT id FROM a_plain WHERE id = 1 FOR UPDATE
B INSERT INTO b_cascade VALUES (2, 2)
B INSERT INTO b_cascade VALUES (1, 1)
A COMMIT

-- case: weaker locks hold off none
A BEGIN
A SELECT id FROM a_plain FOR NO KEY UPDATE
A LOCK a_plain IN SHARE MODE
B INSERT INTO b_cascade VALUES (1, 1)
A COMMIT

-- case: FOR UPDATE with a limit holds off only the children of the rows that it has locked
A BEGIN
A SELECT id FROM a_plain WHERE note IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
B INSERT INTO b_cascade VALUES (2, 2)
B INSERT INTO b_cascade VALUES (1, 1)
A ROLLBACK

-- case: so does FOR UPDATE in a function
A BEGIN
A SELECT lock_parent(1)
B INSERT INTO b_cascade VALUES (2, 2)
B INSERT INTO b_cascade VALUES (1, 1)
A COMMIT

-- case: also once it has updated the row, and whatever weaker locks it has
A BEGIN
A SELECT id FROM a_plain WHERE id = 2 FOR SHARE
A UPDATE a_plain SET note = 'x' WHERE id = 3
A UPDATE a_plain SET note = 'x' WHERE id IN (SELECT id FROM a_plain WHERE id = 1 FOR UPDATE)
B INSERT INTO b_cascade VALUES (2, 2), (3, 3)
B INSERT INTO b_cascade VALUES (1, 1)
A COMMIT

-- case: in dynamic SQL
A BEGIN
A SELECT lock_any('a_plain', 1)
B INSERT INTO b_cascade VALUES (2, 2)
B INSERT INTO b_cascade VALUES (1, 1)
A COMMIT

-- case: and in a cursor
A BEGIN
A DECLARE c CURSOR FOR SELECT id FROM a_plain WHERE id = 1 FOR UPDATE
A FETCH c
B INSERT INTO b_cascade VALUES (2, 2)
B INSERT INTO b_cascade VALUES (1, 1)
A COMMIT

-- case: LOCK holds off all children
A BEGIN
A LOCK a_plain IN EXCLUSIVE MODE
B INSERT INTO b_cascade VALUES (1, 1)
A COMMIT

-- case: FOR UPDATE waits for a child, whose writer goes on to update the parent
A BEGIN
A INSERT INTO b_cascade VALUES (1, 1)
B BEGIN
B SELECT id FROM a_plain WHERE id = 2 FOR UPDATE
B SAVEPOINT s
B SELECT id FROM a_plain WHERE id = 1 FOR UPDATE NOWAIT
B ROLLBACK TO s
B SELECT id, note FROM a_plain WHERE id = 1 FOR UPDATE
A UPDATE a_plain SET note = 'one child' WHERE id = 1
A COMMIT
B SELECT count(*) FROM b_cascade
B COMMIT

-- case: a statement that is a whole transaction meets a child too
A BEGIN
A INSERT INTO b_cascade VALUES (1, 1)
B SELECT id FROM a_plain WHERE id = 1 FOR UPDATE NOWAIT
B UPDATE a_plain SET note = 'closed' WHERE id IN (SELECT id FROM a_plain WHERE id = 1 AND note IS NULL FOR UPDATE)
A COMMIT

-- case: LOCK ahead of a snapshot meets children, and leaves the snapshot for later
A BEGIN
A INSERT INTO b_cascade VALUES (1, 1)
B BEGIN ISOLATION LEVEL REPEATABLE READ
B LOCK a_plain IN EXCLUSIVE MODE NOWAIT
B ROLLBACK
A COMMIT
B BEGIN ISOLATION LEVEL REPEATABLE READ
B LOCK a_plain IN EXCLUSIVE MODE
A DELETE FROM b_cascade
B SELECT count(*) FROM b_cascade
A INSERT INTO b_cascade VALUES (2, 2)
B COMMIT

-- case: those who lock different parents and write many children do not meet
A INSERT INTO a_plain SELECT generate_series(220, 379)
A BEGIN
B BEGIN
A SELECT count(*) FROM (SELECT FROM a_plain WHERE id = 1 OR id BETWEEN 220 AND 299 FOR UPDATE) p
B SELECT count(*) FROM (SELECT FROM a_plain WHERE id = 2 OR id >= 300 FOR UPDATE) p
A INSERT INTO b_cascade SELECT i, 1 FROM generate_series(1000, 3000) i
B INSERT INTO b_cascade SELECT i, 2 FROM generate_series(4000, 6000) i
A INSERT INTO b_cascade SELECT i, i FROM generate_series(220, 299) i
B INSERT INTO b_cascade SELECT i, i FROM generate_series(300, 379) i
A COMMIT
B COMMIT
