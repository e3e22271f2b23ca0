DROP FUNCTION IF EXISTS cleave.fire_deferred_triggers();
CREATE UNLOGGED TABLE cleave.rounds (heads boolean NOT NULL) WITH (vacuum_truncate = false);
