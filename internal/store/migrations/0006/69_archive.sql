CREATE TABLE cleave.restore_points (
    tried    timestamptz NOT NULL DEFAULT '-infinity',
    made     timestamptz,
    failure  text        NOT NULL DEFAULT '',
    restored text        NOT NULL DEFAULT ''
);
INSERT INTO cleave.restore_points DEFAULT VALUES;
