CREATE UNLOGGED TABLE cleave.waits (
    router text PRIMARY KEY,
    report bytea NOT NULL,
    at     timestamptz NOT NULL DEFAULT clock_timestamp()
);
