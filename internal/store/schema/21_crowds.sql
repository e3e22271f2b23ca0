-- When a router last saw a moving group's writers crowd a hot row. See view/crowd.go.
CREATE TABLE cleave.crowds (group_id int PRIMARY KEY, seen timestamptz NOT NULL);
