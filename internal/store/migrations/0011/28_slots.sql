CREATE TABLE cleave.routed_readers (pid int PRIMARY KEY, began timestamptz NOT NULL);
