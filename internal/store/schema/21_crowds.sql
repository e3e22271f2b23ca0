-- Only routers of format 11 use this, during an upgrade.
CREATE TABLE cleave.crowds (group_id int PRIMARY KEY, seen timestamptz NOT NULL);
