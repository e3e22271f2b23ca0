DROP SEQUENCE cleave.batch;
DROP FUNCTION cleave.begin_batch;

CREATE SEQUENCE cleave.disturbance;
CREATE TABLE cleave.disturbances (
    name   bytea PRIMARY KEY,
    number bigint NOT NULL,
    made   timestamptz NOT NULL DEFAULT now()
);
