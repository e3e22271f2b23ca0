CREATE TABLE cleave.imminent (group_id int PRIMARY KEY, epoch bigint NOT NULL, at timestamptz NOT NULL);
CREATE SEQUENCE cleave.any_fenced MINVALUE 0;
SELECT setval('cleave.any_fenced', EXISTS (SELECT FROM cleave.authority WHERE state IN ('fenced', 'handed'))::int);
DROP FUNCTION IF EXISTS cleave.guard_nextval(boolean);
