CREATE TABLE cleave.crowds (group_id int PRIMARY KEY, seen timestamptz NOT NULL);
