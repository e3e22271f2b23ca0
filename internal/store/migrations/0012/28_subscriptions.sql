CREATE TABLE cleave.left_subscriptions (group_id int, slot name, connection text NOT NULL, applied pg_lsn NOT NULL, PRIMARY KEY (group_id, slot));
