-- How restore points are doing. The first store keeps the count for all.
CREATE TABLE cleave.restore_points (
    tried    timestamptz NOT NULL DEFAULT '-infinity', -- whoever raises it takes the next
    made     timestamptz,                              -- the moment of the last that can be restored
    failure  text        NOT NULL DEFAULT '',          -- of the last try
    restored text        NOT NULL DEFAULT ''           -- the restore that this store comes from
);
INSERT INTO cleave.restore_points DEFAULT VALUES;
