CREATE TABLE cleave.bounds (
    sequence oid PRIMARY KEY,
    file     oid    NOT NULL,
    setval   bigint NOT NULL,
    bound    bigint NOT NULL,
    run      timestamptz NOT NULL DEFAULT pg_postmaster_start_time()
);
DROP FUNCTION IF EXISTS cleave.draw_ceiling(text, text), cleave.draw_ceiling(text, text, text);
